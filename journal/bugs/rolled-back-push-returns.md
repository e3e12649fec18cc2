# A version that was rolled back twice is the base of the next push (open)

**Found by** reading `media push`, and confirmed on a local cluster.

**Symptom.** Push a clip, activate it and roll back. Push the same clip, activate it and roll back again. The next push contains that clip,
and prints the rolled-back version as its base.

**Cause.** A push record has the active and previous versions of its time, and waits for its activation while they are unchanged. The second
rollback restores that pair. The cluster's status has no count of activations, which would tell the two states apart.

**Rejected.** Never building on the previous version would drop a clip that was pushed again after a rollback and is not active yet.

**Test.** The expected failure `test_version_that_was_rolled_back_twice_is_not_the_next_base`.
