# Checking a release on a clean Debian 12

The tests run on a machine that already has many packages, replace `systemctl` with a script, and open recorded files instead of running earlier
programs. Release 0.3.0 was therefore also checked by hand, in a `debootstrap --variant=minbase` system and in twelve `systemd-nspawn` containers
with systemd 252 and OpenSSH.

| Check | Result |
| --- | --- |
| `scripts/demo`, `scripts/package`, and a part of each stage of `scripts/test` | Passed; no package was missing. |
| The packages of 1f91369, 91e9335 and 2d9753a, installed by their manual, with staged media, a running performance and a player on a spare; then the upgrade and the second sink | The show, the playhead, the token and the replacement remained. Retries got their earlier answers, and the earlier recordings verified. |
| The same for a cluster from `init`, with `cluster.toml` edited by hand | Passed. |
| The playbook: install, upgrade, start, a host that leaves the rig, remove, install again, erase | `remove` left the unit file loaded. The package now reloads systemd after its removal. |
| A killed sink, `restart --all`, `shutdown --all` | systemd restarted the first, and left the nodes stopped after the last. |

The containers could not raise `RLIMIT_RTPRIO` or change kernel settings, so the unit's `LimitRTPRIO` and `40-cuelock.conf` remain unchecked under systemd.
While the containers shared a disk with package installations, cues were deferred by up to 31 frames and one was `too_late`. On a tmpfs, none was deferred.
