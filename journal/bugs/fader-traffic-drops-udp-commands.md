# Fader traffic made a stalled voter drop UDP commands

**Found by** an independent model tester of the clients.

**Symptom.** With 16 OSC faders at 44 Hz, a voter stall of 400 ms dropped a UDP panic, mute or GO without an alarm, in 13 of 13 runs.

**Cause.** The sockets of the control inputs had Linux's default buffer, which holds about 250 datagrams. The kernel drops the newest.

**Fix.** The OSC, MSC and Art-Net sockets get the 8 MiB of the cluster's socket, through one function. The tester's script then held for
stalls of up to 3 s, its longest. A second tester showed that the deeper backlog was [sorted only in part](deep-datagram-backlog-reordered.md).

**Cost.** Kernel memory while a voter stalls. The buffer is still finite, and `net.core.rmem_max` limits it without `CAP_NET_ADMIN`.

**Test.** `test_mute_behind_the_fader_values_of_a_stall_acts`, which failed without the fix.
