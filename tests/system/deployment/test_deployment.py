"""Follows docs/operating/deployment.md: its rig file and shell blocks, one machine per host."""

import itertools
import json
import os
import re
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from harness.fleet import OPERATOR_ADDRESS, create_fleet
from harness.machines import Machine, create_bridge
from harness.manual import list_blocks
from harness.recording import write_stalls
from harness.stall_probe import create_probe
from harness.waiting import wait_until

BURST_CUE_COUNT = 50
BURST_INTERVAL_S = 0.1
CREATE_CLIPS_SCRIPT = """mkdir /var/tmp/clips
seq 10000 > /var/tmp/clips/Logo.mov
printf 'file,frames,fps\\nLogo.mov,60,60\\n' > /var/tmp/clips/assets.csv
"""
OWN_SHOW = """version = 1
[[lists]]
name = "main"
cues = [{ number = 1, actions = [{ type = "play", surfaces = "all", layer = 0, asset = "Logo" }] }]
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="installing the package needs root")


@pytest.fixture
def machines(package_path, cluster_directory):
    (rig_text,) = list_blocks("Describe the rig", "toml")
    addresses = {name: host["address"] for name, host in tomllib.loads(rig_text)["hosts"].items()}
    with create_fleet(cluster_directory, addresses, package_path) as machines:
        (machines["operator"].home_directory / "rig.toml").write_text(rig_text)
        yield machines


class CueSender:
    """Sends bursts from its own copy of the operator's directory, which no `replace` updates."""

    def __init__(self, machine):
        self.assigned_frames = {}
        self._machine = machine
        self._is_stopping = threading.Event()
        machine.run_script("cp -a hosts/operator console")
        self._future = ThreadPoolExecutor().submit(self._send_bursts)

    def close(self):
        self._is_stopping.set()
        self._future.result()

    def wait_for_burst(self):
        count = len(self.assigned_frames) + 2 * BURST_CUE_COUNT
        wait_until(lambda: len(self.assigned_frames) >= count, f"{count} acknowledged cues")

    def _send_bursts(self):
        numbers = itertools.count()
        while not self._is_stopping.wait(BURST_INTERVAL_S):
            cues = [self._make_cue(next(numbers)) for _ in range(BURST_CUE_COUNT)]
            (self._machine.home_directory / "cues.json").write_text(json.dumps(cues))
            command = "cuelock cue --file cues.json --cluster console --json"
            for reply in map(json.loads, self._machine.run_script(command, None).splitlines()):
                if reply["status"] == "acknowledged":
                    self.assigned_frames[reply["request_id"]] = reply["assigned_frame"]

    @staticmethod
    def _make_cue(number):
        action = {"type": "play", "surfaces": ["wall", "side"], "layer": number % 4}
        return {
            "request_id": f"cue-{number}",
            "actions": [action | {"asset": f"asset-{number % 7}"}],
        }


def load_own_show(machines):
    (load_block,) = list_blocks("Load your media and show")
    operator = machines["operator"]
    (operator.home_directory / "tour.toml").write_text(OWN_SHOW)
    output = operator.run_script(CREATE_CLIPS_SCRIPT + load_block + "cuelock go")
    assert f"{len(machines) - 1} of {len(machines) - 1} hosts have it" in output, output


def wait_until_idle(machine, node):
    wait_until(
        lambda: "is idle" in machine.run_script(f"cat /var/log/{node}.log"), f"an idle {node}"
    )


def replace_hosts_under_load(machines, run_command, sender):
    replace_block, restore_block = list_blocks("Replace a host")
    run_command("cuelock takeover wall-a")
    machines["media-1"].run_script("systemctl kill cuelock@wall-a")
    machines["control-1"].set_connected(False)
    report = json.loads(run_command("cuelock preflight --json", expected_status=1))
    failures = {check["name"]: check["findings"] for check in report["checks"]}
    assert [finding["subject"] for finding in failures["hosts"]] == ["voter-0", "wall-a"]
    assert "without a standby" in run_command("cuelock replace wall-b --with spare-1", 1)
    assert "majority" in run_command("cuelock replace voter-1 --with spare-1", 1)
    run_command(replace_block)
    sender.wait_for_burst()

    # The voter returns with its process, disk and marker. Neither knows that it was replaced.
    machines["control-1"].set_connected(True)
    machines["media-1"].run_script("systemctl start cuelock@wall-a")
    wait_until_idle(machines["control-1"], "voter-0")
    wait_until_idle(machines["media-1"], "wall-a")

    # Now every commit needs the spare.
    machines["control-2"].run_script("systemctl kill cuelock@voter-1")
    sender.wait_for_burst()
    machines["control-2"].run_script("systemctl start cuelock@voter-1")
    assert json.loads(run_command("cuelock nodes console --json"))[0]["spare"] == "spare-2"
    run_command(restore_block)


def test_rig_is_installed_and_repaired_under_load(machines):
    operator = machines["operator"]

    def run_command(script, expected_status=0):
        return operator.run_script(script, expected_status, CUELOCK_CLUSTER="hosts/operator")

    probe = create_probe()
    run_command("".join(list_blocks("Describe the rig") + list_blocks("Install the hosts")))
    run_command("cuelock status --wait redundant")
    # Just after the start, the status lists no player yet.
    wait_until(lambda: run_command("cuelock media status").count("verified") == 4, "verified media")
    assert re.search(r"drill +passed", run_command(*list_blocks("Preflight")))

    collect_block, verify_block = list_blocks("Collect the logs")
    with closing(CueSender(operator)) as sender:
        sender.wait_for_burst()
        run_command(*list_blocks("Take over and drain"))
        replace_hosts_under_load(machines, run_command, sender)
        run_command(*list_blocks("Restart"))
        sender.wait_for_burst()
        expected_frames = dict(sender.assigned_frames)
        run_command(collect_block)
    write_stalls(operator.home_directory / "tonight", probe.collect_stalls())

    print(run_command(verify_block))
    cues = map(json.loads, run_command("cuelock export cues tonight").splitlines())
    assert expected_frames.items() <= {(cue["request_id"], cue["assigned_frame"]) for cue in cues}
    load_own_show(machines)
    assert run_command(*list_blocks("Read the logs")).count("[sink] [info] started on") >= 2
    run_command("".join(list_blocks("Back up and restore")))
    assert "Stopped 11 of 11" in run_command(*list_blocks("Shut down"))


def test_installed_package_runs_the_demo_as_an_ordinary_user(package_path, cluster_directory):
    create_bridge()
    with closing(Machine(cluster_directory, OPERATOR_ADDRESS)) as machine:
        machine.run_script(f"apt-get install -y {package_path}")
        assert "cuelock rig generate" in machine.run_script("zcat /usr/share/man/man1/cuelock.1.gz")
        assert "cuelock-trial generate" in machine.run_script("cuelock-trial --help")
        machine.run_script("cd /tmp; runuser -u nobody -- cuelock demo --surfaces 2 --duration 1")
        machine.run_script("apt-get purge -y cuelock; test -d /var/lib/cuelock")
