# Preflight passed an outdated `frame_log_budget_mb` or `decode_us`

**Found by** an independent model tester of the operator's tools. After the budget was raised, a sink that had not been
restarted kept deleting frame logs at the old one.

**Cause.** The hash of the settings omitted both.

**Fix.** It includes them.

**Cost.** Both must be equal on every host.

**Test.** `test_preflight_fails_a_node_with_an_outdated_setting`.
