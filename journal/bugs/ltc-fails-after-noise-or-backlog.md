# LTC was lost for good after noise, and a backlog repeated a cue

**Noise.** After 0.25 s at -50 dBFS, libltc's estimate of the bit length never returned to that of a signal. The decoder is now replaced
after 100 ms without a frame. That loses at most 4 frames after noise.

**Backlog.** A writer stalled for 300 ms and sent its backlog in small writes. Each read was dated as the present, which looked like a jump
back, and cues 1 to 4 fired as 1, 2, 2, 3, 4. `CaptureClock` had recognized a backlog only by a read of 32 KiB. It now ignores the size, and
uses any new origin only after 100 ms in which it has moved back by at most 5 ms.

**Cost.** A new stream, or one whose writer has paused, is chased 100 ms later. A backlog that is sent less than 5% faster than real time
still counts as a jump.

**Test.** `Ltc.FindsTheSignalAfterNoise`, `CaptureClockTest.*`, `test_an_ltc_backlog_in_small_writes_repeats_no_cue`
