# Any GO in a stall cleared the alarm of a grouped console's lost GO

**Found by** an independent model tester of the clients, in 4 of 4 runs. It was a regression of [an unreleased fix](stalled-go-raises-no-alarm.md).

**Symptom.** An ungrouped console fired a GO on another list, 1.2 s before a grouped console's GO was lost in a stalled voter. No voter had `go_refused`.

**Cause.** For a grouped console, any GO from 500 ms before its backdated arrival counted as the other console's.

**Fix.** Only [a GO that it would have matched](copied-go-raises-false-alarm.md) counts, or a later one, as for any console.

**Cost.** A grouped console that sends one GO to two voters gets the alarm if one of them drops it, as an ungrouped console does.

**Test.** `GroupedGoAlarmTest.OnlyTheGroupsEarlierGoClearsTheAlarmOfAVoterThatCatchesUp`
