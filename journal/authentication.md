# Authenticating datagrams

A burst is about 1,300 datagrams, so the tag is on the critical path. libsodium's `crypto_auth` is
HMAC-SHA-512, which hashes several extra blocks per message, and was not tried. The first version used
keyed BLAKE2b, which was 7% of the voters' and the sink's samples in a burst profile.
XChaCha20-Poly1305 with the datagram as associated data replaced it, in the same step as other
changes ([burst latency](burst-latency.md)); its gain alone was not measured. Its 24-byte nonce is
the start of the header, which never repeats.

A counter window stops replays only until the receiver restarts. Timestamps would fix that, but
nodes have no common time before they can talk. So a datagram names the receiver's incarnation, and
a receiver that sees another answers with a greeting. That loses the first message between any two
processes, which would have been the first push from a player's new voter, exactly at a failover.
The transport therefore keeps its last messages to each peer and repeats them on a greeting.

The key is derived from the cluster key and the rig's shape, so machines with different
configurations cannot talk rather than misread each other's node ids.

Repeating on every greeting was a mistake. With two processes at one address, each repetition made the
other process greet, in an endless loop. The test of that fault saw late ticks in 2 of 3 runs. The
simulator does not run the transport. Messages are now repeated once.
