# `verify --strict` took each overnight shutdown for an outage
Fixed before its release. **Found by** an independent model tester of the operator's tools, in 2 of 2 runs. A regression of [the check for outages](strict-passes-sink-outage.md).

**Symptom.** From the second night on, a faultless recording was incomplete and failed `--strict`.

**Cause.** Operators start a performance each night and never end one, so the shutdown lies inside the previous performance.

**Fix.** Without a `performance end`, an outage counts only if a later request belongs to that performance. Once the next has started, the sink must also have
returned unmuted, unlike after a restart of the rig.

**Failed attempt.** Requiring that in the running performance too [passed a crash of the whole rig](strict-passes-rig-outage.md).

**Cost.** Without a `performance end`, an outage after the last request passes, as does a crash of the whole rig in a past performance.

**Tests.** `InterruptedPerformance.PassesIfOnlyTheNextStartFollows` and `PassesIfTheRigRestartsBeforeTheNextStart`.
