# The console's mute for a panic undid a later restore

**Found by** an independent model tester of the clients.

**Symptom.** Without a quorum, the page mutes 300 ms after a panic. That mute replaced a restore that another client had been acknowledged in between.

**Cause.** The mute counted from its timer, and the manual says from the key press.

**Fix.** A command has two times: its order counts from the key press, and its timeouts from its start.

**Wrong guess.** The first version moved the one start time back. That also shortened the deadline, so a page whose timer ran a second late would never have muted.

**Cost.** None.

**Test.** `test_mute_of_a_panic_counts_from_the_key_press`, which failed without the fix. The tester's script missed its window on the fixed build, so it confirms nothing.
