# An auto-follow watched a clip that its cue had replaced

**Found.** By an independent model tester of the cue lists, on real processes. The follow fired after the loop
that the cue put on the first surface.

**Cause.** The followed surface was the first of the play action, whatever later actions did there.

**Fix.** Only surfaces on which the cue leaves the clip playing count. The choice is logged, so old entries
are unchanged.

**Test.** `AutoFollowIgnoresASurfaceOnWhichItsCueReplacesTheClip` in
`tests/unit/sim/timecode/chase_interruption_test.cpp`, seen to fail without the fix.
