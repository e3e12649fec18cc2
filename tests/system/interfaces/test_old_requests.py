"""Retries, reused ids and cancels of requests whose records have left a voter's memory."""

import itertools
import time

from checker.request_scopes import RETRY_WINDOW_S

# A voter keeps the records of its last 16,384 requests in memory.
HISTORY_CUE_COUNT = 40_000


def test_old_requests_keep_their_results(history):
    rounds = history.add_history(HISTORY_CUE_COUNT)
    targets = [target for target, _ in itertools.chain(*rounds)]
    for index, erased_count in enumerate([1, 3, 0]):
        history.assert_reused_ids_are_refused(targets)
        history.assert_reused_ids_are_refused(list(history.final_attempts.values())[index::200])
        for target, expected_reason in itertools.chain(*rounds[index::3]):
            history.cancel_request(target, expected_reason)
        history.assert_retries_get_final_replies()
        history.restart_voters(history.cluster.voters[:erased_count])
    history.assert_export_matches()


def test_old_request_ids_run_once_in_each_performance(history):
    cluster = history.cluster
    first_change = history.add_request(history.make_command("start_performance"))
    first_round, *_ = history.add_history(HISTORY_CUE_COUNT // 2)
    cues = [item.request for item in history.final_attempts.values() if "actions" in item.request]
    history.final_attempts = {first_change.request_id: first_change}
    history.add_request(history.make_command("start_performance"))
    time.sleep(RETRY_WINDOW_S + 0.1)
    history.add_requests(cues[100::10])
    history.add_history(HISTORY_CUE_COUNT // 2)
    for target, expected_reason in first_round:
        history.cancel_request(target, expected_reason)
    for offset in (101, 102):
        other_cues = [history.make_cue(request_id=cue["request_id"]) for cue in cues[offset::10]]
        for attempt in history.add_requests(other_cues + cues[offset + 2 :: 10]):
            assert attempt.reply.get("reason") != "request_id_reused", attempt
        history.assert_retries_get_final_replies()
        history.restart_voters(cluster.voters[:1])
    for voter in cluster.voters:
        assert cluster.get_status(voter)["performance"]["number"] == 3
    history.assert_export_matches()
