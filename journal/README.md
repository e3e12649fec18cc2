# Journal

One page per design decision, with its options, numbers and mistakes. The [docs](../README.md#documentation)
describe what is built. Rejected designs are in [experiments/](experiments/), as patches.

| Area | Decisions |
| --- | --- |
| Protocol | [Who decides that a cue is held](cue-path.md); [Release by the sink, or acting on commit alone](release-or-commit.md); [A standby that always sends, or a timeout and a logged lease](standby-takeover.md); [The sink keeps the show clock](show-clock.md); [Local time that no time service adjusts](time-services.md); [The show time after a restart of the whole rig](rig-restart-time.md); [Mute and drain as versioned registers](output-registers.md); [Surfaces that cannot hold or show a cue](failed-surfaces.md); [The recovery of the sink](sink-recovery.md); [Building sink pairs](sink-pairs.md); [Snapshots for players, whole logs for voters](snapshots.md); [Authenticating datagrams](authentication.md); [Excluding and readmitting sinks](sink-exclusion.md) |
| Speed | [Measuring the cue path as on separate machines](slow-network.md); [A cue path with bounded messages](bounded-cue-path.md); [Compressing a burst's messages](message-bundles.md); [The tour rig](tour-rig.md); [The packets of a sink](sink-packets.md); [Paced releases](paced-releases.md); [What stands in the way of the targets](obstacles.md); [Getting a burst of 200 cues inside the lead](burst-latency.md); [Taking the cue path towards its roofline](cue-path-latency.md); [Sending a player only its own actions](projected-feed.md); [Replacing a silent leader](leader-failure.md); [A lead of two frames](two-frame-lead.md); [Behaviour past the limit](overload.md); [The cost of a fader move](fader-cost.md); [Heavy traffic](heavy-traffic.md); [HTTP input path](http-input-path.md); [Control threads](control-threads.md); [When the leader's links fail](leader-links.md) |
| Show control | [Where cue lists are evaluated](cue-lists.md); [Reading show files and cue sheets](show-file.md); [Console protocols](console-protocols.md); [Desks that send to one address](desks.md); [Following one console of a group](console-groups.md); [The order and age of console input](input-order.md); [Timecode chase](timecode-chase.md); [Timecode in a new era](timecode-eras.md); [Request ids across performances](request-id-reuse.md); [Faders, grouped GOs and the start of a performance](silent-losses.md); [Operator console](operator-console.md); [One night's report on a tour](tour-reports.md); [Masters, crossfades, canvases, DMX and editing](video-operation.md) |
| Storage and media | [Preallocating the cue log](log-preallocation.md); [Log segments and compaction](log-segments.md); [Moving the history out of memory](spill-file.md); [Stored snapshots](stored-snapshots.md); [Frame log](frame-log.md); [Media cache misses](media-cache.md); [Media verification and repair](media-verification.md); [Media versions](media-versions.md); [Pushing media to the rig](media-push.md); [Audit of the limits](limit-audit.md); [Limits that the manual admitted](documented-limits.md) |
| Deployment | [Changing a running rig](rig-changes.md); [Operating a fleet from one machine](fleet.md); [Sink pairs as the default](default-pairs.md); [Two networks](two-networks.md); [Replacing a host during a show](host-replacement.md); [Reaching every host for preflight and collect](maintenance-port.md); [Benchmarking a running rig](running-rig-benchmark.md); [A benchmark that lasts half an hour](long-run.md); [Host names](host-names.md); [Host settings](host-settings.md) |
| Testing | [What the simulator found](simulator-findings.md); [Simulating sink pairs](sink-pair-simulation.md); [Does the simulator catch protocol bugs?](mutation-check.md); [Model checking the protocols](model-checking.md); [A model of releases that skip holds](release-holds-model.md); [A model of sink pairs](sink-pairs-model.md); [The clock and the registers of sink pairs](sink-pair-clock.md); [Operating and measuring sink pairs](sink-pair-tools.md); [Verifier](verifier.md); [The independent promise check](promise-check.md); [The display of a sink pair](sink-pair-display.md); [Reports of missed cues](missed-cue-reports.md); [Tests on separate machines](separate-machines.md); [Load generation and host stalls](load-generation.md); [A fair etcd baseline](etcd-baseline.md); [The figures of one commit](release-figures.md); [Figures of earlier commits](earlier-figures.md); [A whole night](whole-night.md); [Time of the tests](build-time.md); [Checking a release on a clean Debian 12](release-check.md); [Sporadic test failures](sporadic-test-failures.md); [A virtual clock for the system tests](virtual-clock.md) |

[bugs/](bugs/) has the bugs, fixed and open.
