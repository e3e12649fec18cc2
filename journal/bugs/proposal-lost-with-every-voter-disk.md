# A proposal was lost with every voter's disk (open)

**Found by** a simulated cold start during cues. Every voter lost its disk and the witness its marker, while the arbiter kept running with a proposal that was not yet latched.

**Cause.** The voters copy only released entries from the sinks. The sealed arbiter's proposal must become the next round's release, but the log no longer has it.
The leader opens no round, and the arbiter stays in doubt.

**Workaround.** Reboot the arbiter's host. Both roles have then lost their markers, and the round needs no proposal.

**Possible fix, not built.** The voters could copy the entries up to a sealed arbiter's proposal, which are committed.

**Test.** `KnownBugLostProposalTest`.
