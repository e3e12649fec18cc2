# The chain check required a chain whose trigger had passed when its load took effect

**Found.** By the simulator, in seeds 20014636, 20038000, 20045450, 20054093, 20059759 and 20079187: "a running chain lost cue".
The error was in the checker.

**Symptom.** In each seed, a load's update takes effect 3 to 15 frames after its `first_offset`, a step of the old show runs in
between, and the predecessor of the reported cue runs after the update. In seed 20038000, `first_offset` is frame 400, cue 22 runs in 407,
the update and cue 15 in 408. The reported cue 16 had run in frame 84, so it was not armed.

**Cause.** A chain of the new show whose trigger is at or before the last trigger that ran is before the position. As
[intended](load-repeats-pending-follow.md), it gains only the cues that were armed. `ChainChecker` exempted such a chain only if its trigger was
before `first_offset`. The trace has no trigger offsets, so this is inferred from the frames and from `replace_steps`.

**Failed attempt.** Exempting every chain whose trigger is not after the last one that ran was undone: an independent review found
that nothing then checked such a chain.

**Fix.** The checker tracks the armed steps. The chain of a passed trigger must run its armed cues, and no others. All six seeds pass.

**Test.** `ChainCheckerTest`, with one correct order of cues and three wrong ones.
