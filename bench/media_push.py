#!/usr/bin/python3
"""Times `cuelock media push` on a rig in which each host has its own rate-limited link.

Run it as root, with `scripts/bench media_push`. docs/results/media-push.md defines the figures.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

BINARY = str(
    Path(
        os.environ.get("CUELOCK_BINARY", Path(__file__).parents[1] / "build/release/cuelock")
    ).resolve()
)
MEGABYTE = 1_000_000
CLIP_COUNT = 3
VOTER_COUNT = 5
KILLED_COUNT = 3
# A host refuses an update that would leave less than this on its disk.
RESERVED_BYTES = 256 << 20
TIMEOUT_S = 3600
PHASES = ("idle", "show", "faults", "rsync")


def run_command(*arguments: object) -> str:
    command = list(map(str, arguments))
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {TIMEOUT_S} s")
        time.sleep(0.02)


@contextmanager
def start_process(*arguments: object, **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    command = ["setpriv", "--pdeathsig", "KILL", *map(str, arguments)]
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def read_cpu_seconds() -> dict[str, float]:
    """The busy, I/O-wait and steal time of the cores that this process may use."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [list(map(int, row[1:9])) for row in rows if row[0] in names]
    user, nice, system, _, io_wait, irq, soft_irq, steal = map(sum, zip(*ticks))
    totals = {"busy": user + nice + system + irq + soft_irq, "io_wait": io_wait, "steal": steal}
    return {key: total / os.sysconf("SC_CLK_TCK") for key, total in totals.items()}


class Host:
    """A network namespace whose link to the bridge has the given rate in each direction."""

    def __init__(self, stack: ExitStack, address: str, port: str, rate_mbit: int) -> None:
        self.address = address
        holder = stack.enter_context(
            start_process(
                "unshare", "--net", "sh", "-c", "echo; exec sleep inf", stdout=subprocess.PIPE
            )
        )
        assert holder.stdout and holder.stdout.readline()
        self.prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        # A segment then occupies the link as long as one of 64 KiB does at 1 Gbit/s.
        segment_bytes = max(2048, min(65536, 64 * rate_mbit))
        run_command(
            "ip",
            "link",
            "add",
            port,
            "master",
            "bridge0",
            "type",
            "veth",
            "peer",
            "eth0",
            "netns",
            holder.pid,
        )
        prefixes: dict[str, list[str]] = {port: [], "eth0": self.prefix}
        for device, prefix in prefixes.items():
            run_command(*prefix, "ip", "link", "set", device, "gso_max_size", segment_bytes, "up")
            qdisc = ["tc", "qdisc", "add", "dev", device]
            bucket = ["rate", f"{rate_mbit}mbit", "burst", 8 * segment_bytes, "latency", "20ms"]
            run_command(*prefix, *qdisc, "root", "handle", "1:", "tbf", *bucket)
            run_command(*prefix, *qdisc, "parent", "1:", "pfifo_fast")
        run_command(*self.prefix, "ip", "address", "add", f"{address}/16", "dev", "eth0")
        run_command(*self.prefix, "ip", "link", "set", "lo", "up")


class Rig:
    def __init__(self, stack: ExitStack, directory: Path, options: argparse.Namespace) -> None:
        self.stack, self.directory, self.options = stack, directory, options
        surfaces = [f"surface-{index}" for index in range(options.surfaces)]
        voters = [f"voter-{index}" for index in range(VOTER_COUNT)]
        # In the order of the chain.
        self.players = [f"{surface}-{slot}" for slot in "ab" for surface in surfaces]
        nodes = [*voters, "sink", *self.players]
        run_command("ip", "link", "add", "bridge0", "up", "type", "bridge")
        self.hosts = {
            name: Host(
                stack,
                f"10.0.{index // 250}.{1 + index % 250}",
                f"port{index}",
                options.link_mbit if name in [*self.players, "operator"] else 10_000,
            )
            for index, name in enumerate([*nodes, "operator"])
        }
        self.add_static_neighbours()
        text = f'version = 1\nvoters = {json.dumps(voters)}\nsink = "sink"\n'
        text += "[settings]\nframe_rate = 60\ndecode_us = 20\n"
        for surface in surfaces:
            text += f'[[surfaces]]\nname = "{surface}"\nplayers = ["{surface}-a", "{surface}-b"]\n'
        for name in nodes:
            text += f'[hosts.{name}]\naddress = "{self.hosts[name].address}"\nrack = "{name}"\n'
        (directory / "rig.toml").write_text(text)
        run_command(BINARY, "rig", "generate", directory / "rig.toml", directory / "hosts")
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.start_nodes(nodes)

    def add_static_neighbours(self) -> None:
        """All namespaces share one limit of learned entries, which a large rig exceeds."""
        commands = ""
        for host in self.hosts.values():
            (link,) = json.loads(run_command(*host.prefix, "ip", "-json", "link", "show", "eth0"))
            commands += f"neighbour add {host.address} lladdr {link['address']} dev eth0\n"
        for host in self.hosts.values():
            subprocess.run([*host.prefix, "ip", "-batch", "-"], input=commands.encode(), check=True)

    def get_directory(self, name: str) -> Path:
        return self.directory / "hosts" / name

    def get_versions_directory(self, player: str) -> Path:
        return self.get_directory(player) / "media" / player / "versions"

    def make_command(self, *arguments: object) -> list[object]:
        cluster = ["--cluster", self.get_directory("operator")]
        return [*self.hosts["operator"].prefix, BINARY, *arguments, *cluster]

    def start_nodes(self, names: list[str]) -> None:
        for name in names:
            with (self.directory / f"{name}.log").open("a") as log:
                command = [*self.hosts[name].prefix, BINARY, "node", self.get_directory(name), name]
                self.processes[name] = self.stack.enter_context(start_process(*command, stderr=log))
        run_command(*self.make_command("status", "--wait", "redundant"))

    @contextmanager
    def provide_update(self, name: str) -> Iterator[Path]:
        """New clips. Afterwards every version is deleted, so that the disk holds one update."""
        source = self.directory / name
        source.mkdir()
        files = [f"clip-{index}.mov" for index in range(CLIP_COUNT)]
        for file in files:
            with (source / file).open("wb") as clip:
                generator = random.Random(f"{name}/{file}")
                for _ in range(self.options.megabytes):
                    clip.write(generator.randbytes(MEGABYTE // CLIP_COUNT))
        (source / "assets.csv").write_text(
            "file,frames,fps\n" + "".join(f"{file},600,60\n" for file in files)
        )
        os.sync()
        yield source
        # The records go first, so that no host offers a version to one that has deleted it.
        for pattern in ("*/versions/pushed", "*/versions", "*/media/**/versions"):
            for path in list((self.directory / "hosts").glob(pattern)):
                shutil.rmtree(path)
        shutil.rmtree(source)

    def check_copies(self, source: Path, version: str, players: list[str]) -> None:
        for player in players:
            for clip in source.glob("*.mov"):
                copy = self.get_versions_directory(player) / version / f"{clip.stem}.media"
                run_command("cmp", clip, copy)

    def measure_push(
        self, source: Path, interfere: Callable[[], None] = lambda: None
    ) -> tuple[dict[str, Any], dict[str, Any]]:
        """Returns the figures, and the output of the command."""
        start_time, start_cpu = time.time(), read_cpu_seconds()
        command = self.make_command("media", "push", source, "--json")
        with start_process(*command, stdout=subprocess.PIPE) as push:
            interfere()
            result = json.loads(push.communicate(timeout=TIMEOUT_S)[0])
        duration_s = time.time() - start_time
        core_seconds = duration_s * len(os.sched_getaffinity(0))
        figures: dict[str, Any] = {"command_s": round(duration_s, 1)}
        for key, seconds in read_cpu_seconds().items():
            figures[f"cpu_{key}_pct"] = round(100 * (seconds - start_cpu[key]) / core_seconds)
        complete_hosts = {
            host["name"]: host for host in result["hosts"] if host["state"] == "complete"
        }
        players = [player for player in self.players if player in complete_hosts]
        marker = f"{result['version']}.installed"
        times = sorted(
            (self.get_versions_directory(player) / marker).stat().st_mtime - start_time
            for player in players
        )
        for label, share in (("first", 0), ("half", 0.5), ("p90", 0.9), ("last", 1)):
            figures[f"{label}_s"] = round(times[round(share * (len(times) - 1))], 1)
        figures["complete_players"] = len(players)
        figures["max_fetched_mb"] = round(
            max(host["fetched_bytes"] for host in result["hosts"]) / MEGABYTE, 1
        )
        self.check_copies(source, result["version"], players)
        return figures, result

    def measure_rsync(self, source: Path, players: list[str]) -> float:
        """The operator sends to all `players` at once, and each syncs its files."""
        with ExitStack() as stack:
            target = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=self.directory)))
            module = f"[media]\npath = {target}\nread only = no\nuid = root\ngid = root\n"
            (target / "rsyncd.conf").write_text(f"use chroot = no\nreverse lookup = no\n{module}")
            for player in players:
                daemon = ["rsync", "--daemon", "--no-detach", f"--config={target}/rsyncd.conf"]
                prefix = self.hosts[player].prefix
                stack.enter_context(start_process(*prefix, *daemon, stdin=subprocess.DEVNULL))
                wait_until(lambda: run_command(*prefix, "ss", "-Hltn", "sport = 873"), "rsync port")
            start_time = time.monotonic()
            client = [
                *self.hosts["operator"].prefix,
                "rsync",
                "--recursive",
                "--fsync",
                f"{source}/",
            ]
            clients = [
                stack.enter_context(
                    start_process(*client, f"rsync://{self.hosts[player].address}/media/{player}")
                )
                for player in players
            ]
            if any(process.wait(TIMEOUT_S) != 0 for process in clients):
                raise RuntimeError("rsync has failed")
            duration_s = time.monotonic() - start_time
        return duration_s


def measure_idle(rig: Rig, source: Path, copy_s: float) -> dict[str, Any]:
    figures, _ = rig.measure_push(source)
    if figures["complete_players"] != len(rig.players):
        raise RuntimeError(f"some players lack the update: {figures}")
    return figures | {"ratio": round(figures["command_s"] / copy_s, 2)}


def measure_show(rig: Rig, source: Path, copy_s: float) -> dict[str, Any]:
    """Runs the scenario `stream` without a push, and then with one."""
    duration_s = round(1.5 * copy_s) + 2
    command = rig.make_command("bench", "stream", "--rate", 20, "--duration", duration_s, "--json")
    # The consoles do not share the operator's link.
    command[:2] = rig.hosts["voter-0"].prefix
    figures: dict[str, Any] = {}
    for label in ("control", "push"):
        with start_process(*command, stdout=subprocess.PIPE) as load:
            if label == "push":
                time.sleep(2)
                figures |= measure_idle(rig, source, copy_s)
            figures[label] = json.loads(load.communicate(timeout=TIMEOUT_S)[0])
    return figures


def measure_faults(rig: Rig, source: Path, copy_s: float) -> dict[str, Any]:
    """Half-way, the first hosts of the chain are killed, and the disk of another fills up."""
    killed_players, full_player = rig.players[:KILLED_COUNT], rig.players[KILLED_COUNT + 1]
    update_bytes = rig.options.megabytes * MEGABYTE
    disk = rig.get_versions_directory(full_player).parent
    backup = shutil.copytree(disk, rig.directory / "backup")
    size = sum(path.stat().st_size for path in backup.rglob("*")) + 2 * update_bytes
    run_command("mount", "-t", "tmpfs", "-o", f"size={size + RESERVED_BYTES}", "tmpfs", disk)
    rig.stack.callback(run_command, "umount", "--lazy", disk)
    shutil.copytree(backup, disk, dirs_exist_ok=True)

    def inject_faults() -> None:
        partial = rig.get_versions_directory(killed_players[0]) / "partial"
        wait_until(
            lambda: 2 * sum(path.stat().st_size for path in partial.glob("*")) > update_bytes,
            "half of the update",
        )
        for player in killed_players:
            rig.processes[player].send_signal(signal.SIGKILL)
        subprocess.run(["cp", "/dev/zero", disk / "filler"], stderr=subprocess.DEVNULL)

    figures, result = rig.measure_push(source, inject_faults)
    states = {
        host["name"]: host["state"] for host in result["hosts"] if host["state"] != "complete"
    }
    if states != dict.fromkeys(killed_players, "unreachable") | {full_player: "failed"}:
        raise RuntimeError(f"unexpected states after the faults: {states}")
    start_time = time.monotonic()
    (disk / "filler").unlink()
    rig.start_nodes(killed_players)
    markers = [
        rig.get_versions_directory(name) / f"{result['version']}.installed" for name in states
    ]
    wait_until(lambda: all(marker.exists() for marker in markers), "catch-up")
    figures["catch_up_s"] = round(time.monotonic() - start_time, 1)
    rig.check_copies(source, result["version"], list(states))
    return figures | {"ratio": round(figures["command_s"] / copy_s, 2)}


def measure_baseline(rig: Rig, source: Path, copy_s: float) -> dict[str, Any]:
    players = rig.players[: rig.options.rsync_hosts]
    duration_s = rig.measure_rsync(source, players)
    return {
        "hosts": len(players),
        "command_s": round(duration_s, 1),
        "ratio": round(duration_s / copy_s, 2),
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/bench media_push", description=__doc__)
    parser.add_argument("--surfaces", type=int, default=48, help="with two players each")
    parser.add_argument("--megabytes", type=int, default=100, help="the size of the update")
    parser.add_argument("--link-mbit", type=int, default=40, help="the rate of each link")
    parser.add_argument("--rsync-hosts", type=int, default=4, help="the receivers of rsync")
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=PHASES)
    parser.add_argument("--directory", help="needs room for one update per player")
    options = parser.parse_args()
    if "faults" in options.phases and options.surfaces <= KILLED_COUNT:
        parser.error(f"--surfaces is {options.surfaces}; faults needs over {KILLED_COUNT}")
    return options


def main() -> None:
    options = parse_options()
    if run_command("ip", "-oneline", "address"):
        sys.exit("this network namespace is not empty; use scripts/bench media_push")
    measurements = dict(zip(PHASES, (measure_idle, measure_show, measure_faults, measure_baseline)))
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        rig = Rig(stack, directory, options)
        with rig.provide_update("one-copy") as source:
            copy_s = rig.measure_rsync(source, rig.players[:1])
        print("one_copy", json.dumps({"command_s": round(copy_s, 1)}), flush=True)
        for index, phase in enumerate(options.phases):
            with rig.provide_update(f"{phase}-{index}") as source:
                print(phase, json.dumps(measurements[phase](rig, source, copy_s)), flush=True)


if __name__ == "__main__":
    main()
