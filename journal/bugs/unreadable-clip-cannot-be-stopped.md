# A cue could not stop the clip that made its surface dark (partly open)

**Found by** an independent model tester of the core. With a clip damaged in every copy, a `stop` action on its layer was
refused as `surface_dark`. The transport's Stop worked, but emptied every surface.

**Cause.** The leader did not distinguish players that cannot render from players that are gone.

**Fix.** A request with only `stop` actions skips a dark surface if one of its players reports damaged media. The reply names it in
`skipped_surfaces`. On real processes, with both copies damaged, the stop was acknowledged and the surface came back.

**Rejected.** Skipping every dark surface would acknowledge cues that are documented as refused. The sink cannot count the players that
hold the log but cannot render: they send it no records, and only a media report every 500 ms.

**Cost.** The refusal continues until that report has reached the leader. The stop is acknowledged without that surface's confirmation.

**Open.** A read that hangs reports no damage, so the stop is refused until it ends. Disable the surface, send the cue, and enable the
surface again.

**Tests.** `BlockedCueTest.CueStopsTheDamagedClipThatMakesItsSurfaceDark`, seen to fail without the fix.
`KnownBugBlockedCueTest.CueStopsTheClipThatMakesItsSurfaceDark` is an expected failure for the hung read.
