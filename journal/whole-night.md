# A whole night

The 32-core virtual machine had 24 GB of free disk, so the 40 GB of media went into memory. The run therefore
says nothing about disk contention; `media_recovery` does.

| Attempt | Result |
| --- | --- |
| 1 | Aborted after 2.5 minutes: `nft` was missing. Scenarios now check for it at the start. |
| 2 | Aborted after 7 minutes with 56 blank ticks: a cue that the script needs was `unconfirmed`. The script now fires it again. The kernel reported 690 s of steal time, so the machine was replaced. |
| 3 | Complete, with 432 s of host stalls. It had 12 takeover events in its first 10 minutes and 21,676 takeovers in all, as steal time grew to 5,340 s. |

Unexplained: 1,120 of the 3,418 defective ticks fell in cuts of a minority, which are a small part of the
time. All were in measured stalls, so the cut or the load that follows it may cause stalls.

Voters and the sink grew by about 15 MiB, which led to the [spill file](spill-file.md).

A fourth run used 8 cores and a real disk, because that host had far less steal time. It had 101 defective ticks
against 3,418, and none fell in a cut. So a quiet host matters more than cores, and the cuts do not cause stalls by themselves.

Another run was lost when its machine was shut down. [The published run](earlier-figures.md#a-whole-night) repeats the fourth on the
finished code.

## An interval of stalls

186 of its 190 defective ticks, and all 6 elections without a fault, fell within 25 s. That interval began 0.6 s after a
primary was killed and restarted, so the restart was the first suspect.

| Suspect | Evidence against it |
| --- | --- |
| The restarted player verified its media | Its log shows 0 bytes verified, and it caught up in 10 ms. |
| Restarts cause stalls | Summed over all cores, the 26 s after each of the other 25 kills had 5 to 170 ms of stalls. This one had 30 s. |
| Real-time throttling | That stalls a core for 50 ms once per second. These were about 300 stalls per second, of at most 36 ms. |

The stall monitor preempts every node, and the kernel counted 2.6 s of steal time per minute in the first 78 minutes, which
include the interval, against 1.1 s afterwards. So another tenant of the host is the likely cause. It is not proven, because steal
time was sampled only twice.
