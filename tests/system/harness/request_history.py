"""A long history of requests, with the final reply that each must keep."""

import random
import signal
import time

from .waiting import wait_until
from .workload import make_action

ARRAY_CUE_COUNT = 500
ROUND_CUE_COUNT = 5000
DISTANT_DELAY_FRAMES = 1_000_000
# Only a hang can make such a request `too_late`.
MAX_DELAY_FRAMES = 3600
LIST_CUES = ", ".join(f"{{number = {number}}}" for number in range(1, 100))
SHOW_TEXT = f"lists = [{{name = 'main', cues = [{LIST_CUES}]}}]"


class RequestHistory:
    """Holds the final reply of each request of the current performance."""

    def __init__(self, cluster, console):
        self.cluster, self.console = cluster, console
        self.generator = random.Random(0)
        self.final_attempts = {}
        # The (request_id, assigned_frame) that the export must have at each log index.
        self.expected_entries = {}

    def make_cue(self, **timing):
        action = make_action(self.generator, self.cluster.surfaces, ["asset-0", "asset-1"])
        return self.make_request(actions=[action], **timing)

    def make_request(self, **fields):
        return self.console.make_request(**{"max_delay_frames": MAX_DELAY_FRAMES} | fields)

    def make_command(self, verb, **fields):
        return self.make_request(operations=[{"verb": verb, **fields}])

    def resolve_requests(self, requests, voters=None):
        """Returns the first final attempt of each request."""
        attempts = {}

        def send_pending_requests():
            pending = [request for request in requests if request["request_id"] not in attempts]
            for offset in range(0, len(pending), ARRAY_CUE_COUNT):
                voter = self.generator.choice(voters or self.cluster.voters)
                sent = self.console.send_requests(voter, pending[offset : offset + ARRAY_CUE_COUNT])
                attempts.update({item.request_id: item for item in sent if item.is_final})
            self.console.attempts.clear()
            return len(attempts) == len(requests)

        wait_until(send_pending_requests, f"final replies to {len(requests)} requests")
        return [attempts[request["request_id"]] for request in requests]

    def add_requests(self, requests):
        attempts = self.resolve_requests(requests)
        for attempt in attempts:
            self.final_attempts[attempt.request_id] = attempt
            if attempt.is_released and attempt.is_exportable:
                log_index, frame = attempt.reply["log_index"], attempt.reply["assigned_frame"]
                assert log_index not in self.expected_entries, f"{attempt} has an earlier result"
                self.expected_entries[log_index] = (attempt.request_id, frame)
        return attempts

    def add_request(self, request, expected_reason=None):
        """Uses a new id after the refusal `surface_dark`, which a host stall can cause."""

        def get_attempt():
            (attempt,) = self.add_requests([request | self.console.make_request()])
            return attempt.reply.get("reason") != "surface_dark" and attempt

        attempt = wait_until(get_attempt, f"a working surface for {request}")
        assert attempt.reply.get("reason") == expected_reason, attempt
        return attempt

    def cancel_request(self, target, expected_reason=None):
        self.add_request(self.make_request(target_request_id=target.request_id), expected_reason)
        if expected_reason is None:
            del self.expected_entries[target.reply["log_index"]]

    def add_cues_and_kill_leader(self):
        cluster, cues = self.cluster, [self.make_cue() for _ in range(ROUND_CUE_COUNT)]
        leader, follower, _ = cluster.list_voters_leader_first()

        def kill_leader():
            time.sleep(self.generator.uniform(0, 0.01))
            cluster.end_nodes([leader], signal.SIGKILL)

        self.console.send_requests(follower, cues[:ARRAY_CUE_COUNT], kill_leader)
        cluster.start_nodes([leader])
        acknowledged_count = sum(item.status == "acknowledged" for item in self.add_requests(cues))
        cluster.wait_for_redundancy()
        return acknowledged_count

    def add_each_request_type(self):
        """Returns (target, reason) pairs, with the refusal that a later cancel must get."""
        self.cancel_request(self.add_request(self.make_cue(delay_frames=DISTANT_DELAY_FRAMES)))
        self.add_request(self.make_command("go", cue_number="100"), "unknown_cue")
        self.add_request({"surface": self.cluster.surfaces[0], "in_service": True})
        late_cue = self.make_cue(at_frame=0, max_delay_frames=0)
        go = self.make_command("go", cue_number=str(self.generator.randint(1, 98)))
        return [
            (self.add_request(self.make_cue(delay_frames=DISTANT_DELAY_FRAMES)), None),
            (self.add_request(self.make_cue()), "cancel_too_late"),
            (self.add_request(late_cue, "too_late"), "unknown_target"),
            (self.add_request(go), "unknown_target"),
        ]

    def add_history(self, cue_count):
        """Returns the result of `add_each_request_type` for each round."""
        rounds, acknowledged_count = [], 0
        while acknowledged_count < cue_count:
            assert len(rounds) < 2 * cue_count / ROUND_CUE_COUNT, "most cues were refused"
            rounds.append(self.add_each_request_type())
            acknowledged_count += self.add_cues_and_kill_leader()
        return rounds

    def assert_retries_get_final_replies(self):
        """Each cue goes to one voter, and every other request to all."""
        voters = self.cluster.voters
        requests = [item.request | {"console": "backup"} for item in self.final_attempts.values()]
        self.generator.shuffle(requests)
        cues = [request for request in requests if "actions" in request]
        commands = [[request] for request in requests if "actions" not in request]
        for index, voter in enumerate(voters):
            for batch in [cues[index :: len(voters)], *commands]:
                for attempt in self.resolve_requests(batch, [voter]):
                    assert attempt.reply == self.final_attempts[attempt.request_id].reply, attempt

    def assert_reused_ids_are_refused(self, attempts):
        for voter in self.cluster.voters:
            cues = [self.make_cue(request_id=item.request_id, delay_frames=7) for item in attempts]
            for attempt in self.resolve_requests(cues, [voter]):
                assert attempt.reply.get("reason") == "request_id_reused", attempt

    def restart_voters(self, erased_voters):
        self.cluster.end_nodes(self.cluster.voters, signal.SIGKILL)
        for voter in erased_voters:
            self.cluster.replace_data_directory(voter)
        self.cluster.start_nodes(self.cluster.voters)
        self.cluster.wait_for_redundancy()

    def assert_export_matches(self):
        lines = self.cluster.finish_show("--transport")
        entries = [
            (line["log_index"], (line["request_id"], line["assigned_frame"]))
            for line in lines
            if "cue_number" not in line
        ]
        assert not set(entries) ^ self.expected_entries.items()
        assert len(entries) == len(self.expected_entries)
