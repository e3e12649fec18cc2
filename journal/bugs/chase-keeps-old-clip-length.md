# Timecode follows used old clip lengths after an activation

**Found.** By an independent model tester of the cue lists, on real processes. A follow came after the old
length, and in a long list 25 of 300 cues ran twice.

**Cause.** Armed steps kept the old offsets, while later pages used the new ones.

**Fix.** An anchor names its media version, and an activation replaces the chains that have not been
triggered. Pages carry [whole chains](triggered-chain-is-flattened.md), so none mixes two versions.

**Test.** `FollowUsesTheClipLengthAtItsTrigger` in `tests/unit/sim/timecode/chase_interruption_test.cpp`, seen to fail
without the fix.
