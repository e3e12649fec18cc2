# A GO that was lost in a stall raised no alarm

**Found by.** An independent model tester of the clients.

**Symptom.** A GO ran through the leader while a follower stalled. A later GO to that follower did not fire, and no
voter had `go_refused`.

**Cause.** The lost GO was dated 2 s back to make it time out, so the earlier one counted as later and cleared the
alarm.

**Fix.** Only a GO after the latest possible arrival clears it. So does the GO that it copies in its console group; at first
[any GO counted as that](unrelated-go-clears-grouped-alarm.md).

**Cost.** A GO during the stall that really was later leaves the alarm until the next one.

**Test.** `test_earlier_go_does_not_clear_the_alarm_of_a_stalled_one`
