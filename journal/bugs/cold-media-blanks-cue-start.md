# Uncached media flashed black after a cue's first frame (partly open)

Fixed, except for immediate cues on a very slow disk. Found by an independent model tester of the core.

**Symptom.** With 12 ms per read, a 3-layer cue that was acknowledged 1 s ahead showed its first frame, then 1 or 2 blank ticks.

**Cause.** Only the first frame was preloaded. The prefetch began when that frame was rendered.

**Fix.** Once the first frames are loaded, a player loads the next 7 of each layer, one at a time and within its limit of 64 preloaded
frames. If the first frames took over two frame periods, the hold waits for these too, up to 80 ms in all. In a simulated sweep of
immediate cues at 60 fps, the first blank then came at 88 ms per load, not 40 ms.

**Failed attempt.** With a threshold of one period, loads of 20 to 32 ms deferred cues by 3 to 7 frames, where they had been deferred by
at most 3 and had not blanked.

**Cost.** A new cue's first frame may wait for one more read. With loads of 40 to 64 ms, an immediate cue starts 7 frames late, not 1 to 3.

**Open.** If the first frames take about 85 ms or more, an immediate cue can still blank. A longer wait would reach the 100 ms after which the sink
declares the surface dark and cues are refused.

**Tests.** `ScheduledCueHasItsFirstFramesLoadedFromASlowDisk`, `ImmediateCueWaitsForItsFirstFramesFromASlowDisk`, and
`KnownBugSlowPlayerTest` for the rest.
