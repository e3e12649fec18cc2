# The check of duplicates confirmed a request's copies too late

**Found by** the simulator (seed 50047663), and diagnosed by an independent model reviewer. The product was right.

**Symptom.** After a backup console's `[go, stop_cue]`, whose second operation was a copy, the check rejected a correct `duplicate_go`.

**Cause.** The product counts the copies of a request before its new operations. The check went through them in order.

**Fix.** The check uses the same order. It is still an exact model.

**Test.** The seed is in `FormerlyFailingSeeds`, and failed without the fix.
