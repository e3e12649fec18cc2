# A cue path with bounded messages

## Questions for separate machines

1. Does the new cue path keep the brief's load on time, and without a blank, with one virtual machine per node?
2. What is the bottleneck there now? The emulator lacks the machines' long tail and independent stalls.
