# Offline OSC subscribers cost another console its replies

**Symptom.** With 12 subscribers offline, 30% of the replies to another console were dropped.

**Cause.** A datagram that waits for ARP counts against its socket's send buffer, which had the default size.

**Fix.** Control sockets get the buffer of the cluster's sockets. The package sets `net.core.wmem_max`, and preflight checks it.

**Rejected.** One socket per subscriber changes the source port, which a connected client discards. Pausing feedback while the buffer is half
full would stop it for the working subscribers too.

**Test.** `test_offline_subscribers_cost_no_reply`
