"""A list show that adds show loads, changes of performance and requests with several operations."""

import http.client
import itertools
import random
from collections import Counter

from checker.record import PERFORMANCE_VERBS

from .console import Console
from .list_consoles import OscTcpConsole, WebSocketConsole
from .list_show import ListShow
from .show_generator import format_lists, format_show, make_manual_list
from .waiting import HANG_TIMEOUT_S, wait_until
from .workload import CONSOLE_COUNT

# These end the chains of earlier operations, so they are only sent first.
CHAIN_ENDING_VERBS = ("goto", "back", "stop_cue", "stop")
CUE_REMOVAL_PROBABILITY = 0.25


class ChangingShow(ListShow):
    CONSOLE_TYPES = (Console, WebSocketConsole, OscTcpConsole, Console, OscTcpConsole)

    def __init__(self, cluster, min_command_count):
        super().__init__(cluster, True, min_command_count)
        # The number of show loads with each status; None stands for no reply.
        self.load_counts = Counter()
        index = CONSOLE_COUNT + 1 + len(self._operators)
        self._loader, self._stage_manager = Console(cluster, index), Console(cluster, index + 1)

    def close(self):
        super().close()
        self._loader.close()
        self._stage_manager.close()

    def start_load(self):
        super().start_load()
        self._performance_future = self._executor.submit(self._run_performances)
        self._futures += [self._executor.submit(self._run_loads), self._performance_future]

    def wait_for_loads(self, load_count):
        def has_load_count():
            self._raise_errors()
            return self.load_counts["acknowledged"] >= load_count

        wait_until(has_load_count, f"{load_count} acknowledged show loads")

    def count_released_requests(self, predicate):
        self._raise_errors()
        attempts = [item for item in self.list_attempts() if predicate(item.request)]
        return len({item.request_id for item in attempts if item.is_released})

    def list_attempts(self):
        return super().list_attempts() + self._loader.attempts + self._stage_manager.attempts

    def _wait_for_last_level_reset(self):
        self._performance_future.result()

    def _repeat_commands(self):
        """Other commands of earlier performances would run again."""
        for attempt in self._stage_manager.attempts:
            if attempt.is_released:
                self.retry_requests([attempt.request])

    def _make_operations(self, generator):
        first, *others = [self._make_operation(generator) for _ in range(generator.randint(1, 4))]
        return [first, *(item for item in others if item["verb"] not in CHAIN_ENDING_VERBS)]

    def _make_main_list(self, generator):
        """Returns new actions and waits for a subset of the first show's chains."""
        record, cues, is_removed = self.record, [], False
        assets = list(record.media_versions[record.initial_version])
        for cue in record.cue_lists["main"]:
            (edited,) = make_manual_list(generator, record.surfaces, assets, (3, 4, 5, 6), 1)
            edited.actions[0]["loop"] = cue.continuation != "auto-follow"
            if not is_removed:
                cues.append(
                    cue._replace(actions=edited.actions, pre_wait_frames=edited.pre_wait_frames)
                )
            if cue.continuation == "none":
                is_removed = generator.random() < CUE_REMOVAL_PROBABILITY
        return cues

    def _read_loaded_show(self, generator):
        """A voter that has answered a new cue from its log has every earlier load."""
        action = {"type": "stop", "surfaces": self.cluster.surfaces[:1], "layer": 0}
        request = self._loader.make_request(actions=[action])

        def read_status():
            voter = generator.choice(self.cluster.voters)
            if self._is_closed:
                raise RuntimeError("the show was closed during a load")
            process = self.cluster.processes.get(voter)
            if not (process and self._loader.send_requests(voter, [request])[0].is_final):
                return None
            try:
                status = self.cluster.send_http_request(voter, "GET", "/v1/status")[1]
            except (OSError, http.client.HTTPException):
                return None
            # A voter that has restarted since its reply may lack the load.
            return self.cluster.processes.get(voter) is process and status["show"]

        return wait_until(read_status, "the loaded show")

    def _run_loads(self):
        cluster, record, generator = self.cluster, self.record, random.Random(7)
        other_lists = {name: cues for name, cues in record.cue_lists.items() if name != "main"}
        other_lists_text, previous_name = format_lists(other_lists), "generated"
        for number in itertools.count():
            if self._is_stopping.wait(generator.uniform(0, 0.1)):
                return
            name, edited_lists = f"load-{number}", {"main": self._make_main_list(generator)}
            text = f"{format_show(edited_lists, record.console_group, name)}\n{other_lists_text}"
            try:
                voter = generator.choice(cluster.voters)
                _, reply = cluster.send_http_request(
                    voter, "POST", "/v1/show", text, timeout_s=HANG_TIMEOUT_S
                )
            except (OSError, http.client.HTTPException):
                reply = {"status": None}
            loaded = self._read_loaded_show(generator)
            expected_names = {"acknowledged": [name], "refused": [previous_name]}
            assert loaded["name"] in expected_names.get(
                reply["status"], [name, previous_name]
            ), f"{name} on {voter} returned {reply} after {previous_name}, but {loaded} is loaded"
            if reply["status"] == "acknowledged":
                assert loaded["log_index"] == reply["log_index"], (reply, loaded)
            if loaded["name"] == name:
                record.show_loads[loaded["log_index"]] = edited_lists | other_lists
            previous_name = loaded["name"]
            self.load_counts[reply["status"]] += 1

    def _run_performances(self):
        """With `max_delay_frames` 0, an election refuses a change that the leader has stamped."""
        generator = random.Random(8)
        while not self._is_stopping.wait(generator.uniform(0, 0.6)):
            operation = {"verb": generator.choice(PERFORMANCE_VERBS)}
            timing = {"max_delay_frames": generator.choice([0, 60])}
            self._resolve_command(self._stage_manager, generator, operation, **timing)
