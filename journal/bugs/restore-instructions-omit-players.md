# The instructions for a restore from backups left the stage dark

**Found by** an independent model tester of the operator's tools. A rewrite of the manual had dropped "Restart the players too".

**Cause.** Running players hold a release of a later term than the restored voters elect.

**Fix.** The step is back in `docs/operating/failures.md`. The program is unchanged, so there is no new test.
