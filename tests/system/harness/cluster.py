"""A cluster directory and its node processes."""

import http.client
import json
import os
import shutil
import signal
import subprocess
from contextlib import closing
from pathlib import Path
from urllib.parse import urlsplit

from . import namespace
from .waiting import HANG_TIMEOUT_S, wait_until

REPOSITORY = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("CUELOCK_BINARY", REPOSITORY / "build/release/cuelock")).resolve()
COMMAND_TIMEOUT_S = 300
# A voter answers within 2 s.
HTTP_TIMEOUT_S = 3
# No network fault matches this source address.
OBSERVER_HOST = "127.0.0.1"
TMPFS_BYTES = 1 << 30
NO_REAL_TIME_PREFIX = "nice -n -20 prlimit --rtprio=0 setpriv --bounding-set=-sys_nice".split()


def run_cuelock(*arguments, expected_status=0, stdin_text=""):
    result = subprocess.run(
        [BINARY, *map(str, arguments)],
        input=stdin_text,
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_S,
    )
    assert result.returncode == expected_status, (
        f"cuelock {arguments}: exit status {result.returncode}, expected {expected_status}\n"
        f"{result.stdout[:6000]}\n{result.stderr}"
    )
    return result


class Cluster:
    # Further options of `cuelock init`.
    INIT_OPTIONS = ()

    def __init__(
        self, directory, surface_count, voter_count=5, frame_rate="60", spare_count=0, sink_count=1
    ):
        """A `sink_count` of None selects the default of `cuelock init`."""
        options = ["--surfaces", surface_count, "--voters", voter_count, "--frame-rate", frame_rate]
        options += ["--sinks", sink_count] if sink_count else []
        options += self.INIT_OPTIONS
        run_cuelock("init", directory, "--assets", 4, "--spares", spare_count, *options)
        self.directory = directory
        # The default source of a status.
        self.status_sink = "sink"
        self.spares = [f"spare-{index}" for index in range(spare_count)]
        self.token = (directory / "operator.token").read_text().strip()
        self.processes = {}
        self._mounts = []
        self._command_prefixes = {}
        self.read_nodes()
        (directory / "logs").mkdir(exist_ok=True)

    def read_nodes(self):
        nodes = json.loads(run_cuelock("nodes", self.directory, "--json").stdout)
        self.nodes = {node["name"]: node for node in nodes}
        self.voters = [node["name"] for node in nodes if node["role"] == "voter"]
        self.sinks = [node["name"] for node in nodes if node["role"] == "sink"]
        self.players = [node["name"] for node in nodes if node["role"] == "player"]
        self.surfaces = list(dict.fromkeys(self.nodes[name]["surface"] for name in self.players))
        self._node_directories = dict.fromkeys([*self.nodes, *self.spares], self.directory)

    def close(self):
        self.end_nodes(list(self.processes), signal.SIGKILL)
        while self._mounts:
            namespace.unmount_directory(self._mounts.pop())

    def run_command(self, *arguments, **options):
        return run_cuelock(*arguments, "--cluster", self.directory, **options)

    def get_hosts(self, names):
        return [self.nodes[name]["host"] for name in names]

    def get_osc_address(self, voter="voter-0"):
        return self.nodes[voter]["host"], self.nodes[voter]["osc_port"]

    def get_players(self, surface):
        return [name for name in self.players if self.nodes[name]["surface"] == surface]

    def get_data_directory(self, name):
        return Path(self.nodes[name]["data_directory"])

    def get_media_directory(self, name):
        return self.directory / self.nodes[name]["media_directory"]

    def copy_cluster_directory(self, names):
        """Later starts of `names` use the returned copy, as on another machine."""
        directory = self.directory.with_name(f"machine-{names[0]}")
        ignore = shutil.ignore_patterns("data", "logs")
        shutil.copytree(self.directory, directory, ignore=ignore, copy_function=os.link)
        (directory / "data").symlink_to(self.directory / "data")
        self._node_directories.update(dict.fromkeys(names, directory))
        return directory

    def lower_voter_priority(self):
        """Voters that start later cannot preempt players, as if they had their own hosts."""
        self._command_prefixes = dict.fromkeys(self.voters, NO_REAL_TIME_PREFIX)

    def get_log_path(self, name):
        return self.directory / "logs" / f"{name}.log"

    def start_nodes(self, names):
        for name in names:
            assert name not in self.processes, f"{name} is already running"
            with self.get_log_path(name).open("a") as log:
                prefix = self._command_prefixes.get(name, [])
                command = [*prefix, BINARY, "node", self._node_directories[name], name]
                self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def signal_nodes(self, names, signal_number):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def wait_for_exit(self, name):
        exit_status = self.processes[name].wait(HANG_TIMEOUT_S)
        del self.processes[name]
        return exit_status

    def end_nodes(self, names, signal_number):
        """Returns the exit status of each node."""
        self.signal_nodes(names, signal_number)
        return {name: self.wait_for_exit(name) for name in names}

    def assert_nodes_running(self):
        for name, process in self.processes.items():
            assert process.poll() is None, (
                f"{name} exited with status {process.returncode}:\n"
                f"{self.get_log_path(name).read_text()[-2000:]}"
            )

    def delete_markers(self, names):
        for name in names:
            Path(self.nodes[name]["marker_path"]).unlink()

    def replace_data_directory(self, name, source_directory=None):
        """Replaces the data directory with a copy of `source_directory`, or an empty one."""
        data_directory = self.get_data_directory(name)
        shutil.rmtree(data_directory)
        data_directory.mkdir()
        if source_directory:
            shutil.copytree(source_directory, data_directory, dirs_exist_ok=True)

    def copy_data_directory(self, name):
        return shutil.copytree(self.get_data_directory(name), self.directory / f"{name}.copy")

    def move_data_to_tmpfs(self, name):
        data_directory = self.get_data_directory(name)
        copy_directory = self.copy_data_directory(name)
        namespace.mount_tmpfs(data_directory, TMPFS_BYTES)
        self._mounts.append(data_directory)
        shutil.copytree(copy_directory, data_directory, dirs_exist_ok=True)

    def create_connection(self, name, source_host=OBSERVER_HOST):
        address = urlsplit(self.nodes[name]["http_url"]).netloc
        return http.client.HTTPConnection(
            address, timeout=HTTP_TIMEOUT_S, source_address=(source_host, 0)
        )

    def send_http_request(
        self, name, method, path, body=None, token=None, timeout_s=HTTP_TIMEOUT_S
    ):
        """Returns the HTTP status and the JSON reply of one request, without recording them."""
        with closing(self.create_connection(name)) as connection:
            connection.timeout = timeout_s
            headers = {"Authorization": f"Bearer {token or self.token}"}
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, json.load(response)

    def get_status(self, name=None):
        return self.wait_for_status(lambda status: True, "any status", name)

    def wait_for_status(self, predicate, description, name=None):
        name = name or self.status_sink
        last_status = None

        def poll_status():
            nonlocal last_status
            self.assert_nodes_running()
            try:
                _, last_status = self.send_http_request(name, "GET", "/v1/status")
            except OSError:
                return None
            return predicate(last_status) and last_status

        try:
            return wait_until(poll_status, f"{description} on {name}")
        except TimeoutError as error:
            raise TimeoutError(f"{error}; last status: {last_status}") from None

    def wait_for_redundancy(self):
        for name in [*self.voters, *self.sinks]:
            self.wait_for_status(
                lambda status: status["ready"]
                and status["redundant"] == (len(self.voters) > 1)
                and status.get("state") != "recovering"
                and len(status["healthy_voters"]) == len(self.voters)
                and all(surface["standby"] for surface in status["surfaces"]),
                "every voter and standby",
                name,
            )

    def wait_for_leader(self):
        status = self.wait_for_status(lambda status: status["leader"] in self.processes, "a leader")
        return status["leader"]

    def list_voters_leader_first(self):
        leader = self.wait_for_leader()
        return sorted(self.voters, key=lambda voter: voter != leader)

    def wait_for_frame(self, frame):
        self.wait_for_status(lambda status: (status["show_frame"] or 0) >= frame, f"frame {frame}")

    def wait_for_surface(self, surface, predicate, description):
        index = self.surfaces.index(surface)
        status = self.wait_for_status(
            lambda status: predicate(status["surfaces"][index]), f"{description} of {surface}"
        )
        return status["surfaces"][index]

    def wait_for_standby(self, surface):
        return self.wait_for_surface(
            surface, lambda state: state["on_air"] and state["standby"], "a standby"
        )

    def wait_for_takeover(self, previous_state):
        epoch = previous_state["epoch"]
        self.wait_for_surface(
            previous_state["name"], lambda state: state["epoch"] > epoch, f"an epoch above {epoch}"
        )
