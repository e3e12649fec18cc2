"""A pytest plugin that runs each cluster test on a virtual clock, which pauses during host stalls.

See virtual_clock/shared_clock.h. The test process and its children read the clock through
virtual_clock/shim.cpp, so pytest executes itself again with LD_PRELOAD.
"""

import ctypes
import os
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

import pytest

from . import namespace
from .cluster import TMPFS_BYTES
from .shims import build_program, build_shim

# kNotPermittedStatus of the server.
NOT_PERMITTED_STATUS = 77
PROCESS_SYMBOLS = ctypes.CDLL(None)
TOTALS = Counter()


def uses_virtual_clock(item):
    return "session_namespaces" in item.fixturenames and not (
        item.config.getoption("host_clock") or item.get_closest_marker("host_clock")
    )


def pytest_configure(config):
    config.addinivalue_line("markers", "host_clock: runs alone, with the host's clock and disk")
    if config.getoption("host_clock") or config.getoption("collectonly"):
        return
    config.clock_server_path = build_program("virtual_clock/server")
    config.clock_shim_path = build_shim("virtual_clock/shim")
    if not hasattr(PROCESS_SYMBOLS, "attach_virtual_clock"):
        if os.environ.get("LD_PRELOAD"):
            raise pytest.UsageError("LD_PRELOAD is set but lacks the clock shim; pass --host-clock")
        config.pluginmanager.getplugin("capturemanager").stop_global_capturing()
        environment = os.environ | {"LD_PRELOAD": str(config.clock_shim_path)}
        os.execve(sys.executable, sys.orig_argv, environment)


@pytest.fixture(scope="session", autouse=True)
def environment_without_shim(request):
    """pytest-xdist workers inherit LD_PRELOAD, but the children of opted-out tests must not."""
    if not request.config.getoption("host_clock"):
        os.environ.pop("LD_PRELOAD", None)


@pytest.fixture(scope="session")
def clock_directory(request, session_namespaces):
    """A tmpfs with a copy of the shim, which every user of every `Machine` can read."""
    with tempfile.TemporaryDirectory(prefix="cuelock-clock-", dir="/tmp") as name:
        directory = Path(name)
        namespace.mount_tmpfs(directory, TMPFS_BYTES)
        Path(shutil.copy(request.config.clock_shim_path, directory / "shim.so")).chmod(0o755)
        yield directory
        namespace.unmount_directory(directory)


def give_clock_to_children(monkeypatch, shim_path, clock_path):
    """Covers children whose test replaces their environment, or preloads another library."""
    start_process = subprocess.Popen.__init__

    def start_process_with_clock(*arguments, env=None, **options):
        environment = dict(os.environ if env is None else env, VIRTUAL_CLOCK_PATH=clock_path)
        if str(shim_path) not in (preload := str(environment.get("LD_PRELOAD", ""))):
            environment["LD_PRELOAD"] = f"{preload} {shim_path}".lstrip()
        start_process(*arguments, env=environment, **options)

    monkeypatch.setattr(subprocess.Popen, "__init__", start_process_with_clock)
    monkeypatch.setenv("LD_PRELOAD", str(shim_path))
    monkeypatch.setenv("VIRTUAL_CLOCK_PATH", str(clock_path))


@pytest.fixture(autouse=True)
def virtual_clock(request):
    """Each test has a new clock, which starts at the host's time."""
    if not uses_virtual_clock(request.node):
        yield
        return
    directory = request.getfixturevalue("clock_directory")
    clock_path = directory / "clock"
    # A session of its own keeps the clock running during the teardown after a SIGINT.
    server = subprocess.Popen(
        [request.config.clock_server_path, clock_path],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        start_new_session=True,
    )
    if not server.stdout.readline():
        server.communicate()
        assert server.returncode == NOT_PERMITTED_STATUS, f"clock server: {server.returncode=}"
        request.node.user_properties.append(("clock", {"tests_without_real_time_priority": 1}))
        yield
        return
    with pytest.MonkeyPatch.context() as monkeypatch:
        give_clock_to_children(monkeypatch, directory / "shim.so", clock_path)
        PROCESS_SYMBOLS.attach_virtual_clock(bytes(clock_path))
        yield
        PROCESS_SYMBOLS.attach_virtual_clock(None)
    host_ns, virtual_ns = map(int, server.communicate()[0].split())
    durations = {"host_s": host_ns / 1e9, "virtual_s": virtual_ns / 1e9}
    request.node.user_properties.append(("clock", durations))


def pytest_runtest_logreport(report):
    if report.when == "teardown":
        TOTALS.update(dict(report.user_properties).get("clock", {}))


def pytest_terminal_summary(terminalreporter):
    if TOTALS:
        figures = " ".join(f"{name}={value:.0f}" for name, value in TOTALS.items())
        terminalreporter.line(f"virtual clock: {figures}")
