# The restart check required a picture from a release that no running node had

Fixed. **Found by** the simulator, in seed 30045940: a restarted sink with its marker presented nothing within 250 ms. The error was in the checker.

**Symptom.** The sink released entry 100, which one player of the surface held. 6 ms later that player, the sink and the three running voters were killed, and
the sink's disk was erased. The standby and the two voters that then started had the log up to entry 98.

**Cause.** `TimingChecker` took any player without a fault for a source of the log. But a release needs only one player per surface, and a sink that
presented an earlier one would show wrong frames.

**Fix.** A player is no source if it has answered a fetch without the release, and neither the sink's disk nor a running voter has that entry.

**Tests.** `UnavailableReleaseTest`, which also shows that the check applies while a voter has the entry.
