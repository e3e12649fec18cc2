# Operating a fleet from one machine

**Problem.** By the manual, an installation on 102 hosts took five commands per host, and an upgrade 206 to 410 in all. There was no backup
command, no way to stop the rig, and each log had to be read on its host.

## Installation

| Option | Result |
| --- | --- |
| Send packages through the maintenance port | Rejected. It cannot do the first installation, and the maintenance key would become root on every host. |
| Ansible's `copy`, `apt` and `systemd` modules | Not built. `copy` takes several SSH round trips per file, and a player's directory has over 20 files. `apt` needs `python3-apt`, which an offline rig may lack. |
| One archive per host, and `apt-get` and `systemctl` as commands | Chosen. It needs only ansible-core. Nine tasks install 11 hosts in 25 s, on six cores of a busy machine. |

The playbook is static, and the inventory has everything that depends on the rig. Three rules keep a repeated run safe:

- A host with another `cluster_id` stops the run before any host changes. Forgetting `--keys-from` would otherwise replace every key.
- Directories in `data` and `media` that the host has are not sent.
- A voter's initial log is deleted from the generated directory once it is installed. A reinstalled host then starts with an empty disk, and not an old one.

The tests use real SSH, APT and Ansible between network namespaces. `systemctl` is a stand-in that reads the unit file, so
`RestartPreventExitStatus` has not been tested with systemd.

## Backup

| Option | Result |
| --- | --- |
| Copy the voters' disks, and put them back | Rejected. It rewinds terms and host assignments, which has [lost cues](bugs/cold-election-reuses-restored-term.md) and [darkened the stage](bugs/restore-leaves-later-assignments.md). Stopped nodes also have no maintenance port to restore through. |
| Save the show and the media, and restore them as logged requests | Chosen. It needs no protocol, works on a running cluster, and also moves a show to a new one. |

A backup is the directory of `collect` with its own media, so it has no format of its own, and `verify` and `report` read it. A restore is a
`media push` whose assets come from that directory, so asset indexes are allocated as for any push. It does not restore playheads, layers or history.

## Logs

The node's user cannot read the journal, and the group that permits it would expose every service's log. A buffer in memory loses the lines before
a crash, which are the ones that matter. So the logger also writes two rotating files of 512 KiB, on its own thread.

## Shutdown

The unit has `Restart=always`. `Restart=on-failure` would have let a node exit with 0, but a stray SIGTERM would then end it for the night. A node therefore
exits with 3, which the unit exempts. The hosts are not powered off: that needs a privilege which the nodes should not have.
