# Local time that no time service adjusts

## Problem

Local time was `CLOCK_MONOTONIC`, on the assumption that NTP affects only the wall clock. It never
steps, but it is slewed, and chrony's default limit is 83,333 ppm. An emulated slew of that size on
the sink gained 60 ticks in 12 s, stepped the players' clocks 2,358 times and blanked a tick.

## Decision

Local time is `CLOCK_MONOTONIC_RAW`. The frame rate is then as accurate as the sink's crystal, with no
correction by NTP; the chase already trims drift against timecode. The kernel offers that clock for
nothing but reading, which left three conversions.

| Use | Rejected | Chosen |
| --- | --- | --- |
| Timeouts run on `CLOCK_MONOTONIC` | Always waiting 90% of the rest: several wake-ups per wait, and wake-ups are the main cost of a node | Shorten the timeout by the measured rate, and never lengthen it. The wait in which a slew begins, and the next, can be up to 11% too long. |
| Receive timestamps are on `CLOCK_REALTIME` | Their age, as before: 8.3% of a deferred probe's tick is 1.4 ms, against a bound of tens of microseconds | Interpolate between recent readings of all three clocks, which also shows the steps. |
| Frame logs and client histories are compared with other programs' `CLOCK_MONOTONIC` | Raw times: the two clocks of the development host were 0.33 s apart | They stay on `CLOCK_MONOTONIC`, as do the benchmarks and the stall probe. |

Between two readings the slew can change, so the interpolation has a range. It takes the latest time:
a late arrival only widens a clock sample's bound, while an early one makes the bound false.

Ticks are therefore no longer equidistant in `presented_at_ns`. The development host's clocks differed
by 3 ppm, which would reach the system tests' limit of 1 ms in six minutes, so they now sample that offset.

`tests/system/deployment/test_time_service.py` emulates the service with a preloaded library, because a test
must not change the host's clock.
