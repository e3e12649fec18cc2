"""A pytest plugin that isolates tests from each other and from the disk.

Each pytest-xdist worker has its own cores, so that the real-time threads of one cluster cannot
delay another. Each cluster has a tmpfs, because the virtual clock does not pause for a slow disk.
"""

import os
import subprocess
from contextlib import suppress

import pytest

from . import namespace
from .virtual_clock import uses_virtual_clock

TEST_DIRECTORY_BYTES = 8 << 30


def pytest_configure(config):
    if worker := getattr(config, "workerinput", None):
        index, worker_count = int(worker["workerid"].removeprefix("gw")), worker["workercount"]
        cores = sorted(os.sched_getaffinity(0))
        core_count = len(cores) // worker_count
        os.sched_setaffinity(0, cores[index * core_count : (index + 1) * core_count])


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes():
    """A worker has two threads, so it must inherit the user namespace."""
    # The fixture `session_namespaces` reports the failure.
    with suppress(OSError):
        namespace.enter_user_namespace()


@pytest.fixture(autouse=True)
def cluster_file_system(request):
    """Mounts a tmpfs on a cluster's `tmp_path`. A copy is kept if the test fails."""
    if not uses_virtual_clock(request.node):
        yield
        return
    path, failure_count = request.getfixturevalue("tmp_path"), request.session.testsfailed
    namespace.mount_tmpfs(path, TEST_DIRECTORY_BYTES)
    yield
    if request.session.testsfailed > failure_count:
        # Unlike shutil, cp keeps FIFOs, hard links and sparse files.
        subprocess.run(["cp", "--archive", path, f"{path}.failed"])
    namespace.unmount_directory(path)
