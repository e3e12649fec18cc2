# Tests on separate machines

## Question

One host cannot answer three questions:

1. Does an acknowledged cue survive a power loss that really drops unsynced writes on every voter? A
   killed process leaves the page cache intact.
2. What happens when a real `fdatasync` takes about 100 ms?
3. Does the relocatable archive run, and do the clocks lock, across separate kernels at MTU 1500?

Two machines suffice: one for the five voters, which loses power, and one for the sink, the players
and the client.
