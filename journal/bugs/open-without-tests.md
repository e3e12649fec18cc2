# Leads that are not confirmed

Each was seen rarely or only read, and has no test. Confirmed bugs are in the README's known issues.

| Lead | State |
| --- | --- |
| At a load average of 23 to 40 on 8 cores, five test runs had a blank tick without a takeover. | Not diagnosed. In one, a new player was blank until its media thread, which has no real-time priority, had run. 168 restarts at a load of 25 showed no priority inversion. |
| The sink's own status has no alarm while it receives no large datagrams. | Seen once. It is not `ready`, and the voters raise an alarm. |
| While voters wait for the sink's unreadable log, the alarm advises `cuelock recover`. | Seen once. Restarting the sink loses nothing; a forced recovery can. |
| A voter whose manifest read hung did not exit within 5 s of SIGTERM. | Seen once. |
| A false `cue_missed` after several restarts, and one lost fader value under overlapping faults. | Each seen once, in a tester's random record. |
| `show export` asks no other voter while the leader's disk hangs. | Read. |
| A cue before the day's first start of a performance may make `verify --strict` count the night as an outage. | Read. |
| A command behind a GO that is refused without selecting a cue still runs. | Read. No cue is skipped, and the manual says so. |
| `go_refused` stayed raised, as "unconfirmed", after a stalled voter had dropped the backup's copy of a GO that fired. | 3 of 10 trials on a loaded host, and 0 of 20 on a quiet one. |
| Seeds 60001384, 60017422, 60052533 and 60091444 fail, of 60000001 to 60100000. | Their traces were not read. The messages are those of [a replaced sink's mute](replaced-sink-mutes-successor.md) and of [a missed timecode cue](load-within-clock-skip-loses-cue.md). |
