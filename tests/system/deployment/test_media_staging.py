"""`cuelock media stage` on a stopped cluster."""

import json
import random
import signal
import subprocess

import pytest

from harness.cluster import BINARY, Cluster, run_cuelock

TABLE = "file,frame_count,frame_rate\nAct 1/Intro.mov,5395,29.97\nLogo.png,600,60\n"
SPREADSHEET_TABLE = (
    "\ufeffTour;;\r\n\r\nFile;Frames;FPS;Note\r\nAct 1/Intro.mov;5395;29,97;x\r\n"
    "Logo.png;600;60;\r\n"
)


@pytest.fixture
def cluster(cluster_directory):
    return Cluster(cluster_directory, surface_count=1)


@pytest.fixture
def source_directory(tmp_path):
    directory = tmp_path / "tour media"
    (directory / "Act 1").mkdir(parents=True)
    (directory / "Act 1/Intro.mov").write_bytes(b"intro" * 20_000)
    (directory / "Logo.png").write_bytes(b"logo")
    (directory / "assets.csv").write_text(TABLE)
    return directory


def run_stage(cluster, source_directory, expected_status=0):
    arguments = ["media", "stage", source_directory, "--cluster", cluster.directory, "--json"]
    return run_cuelock(*arguments, expected_status=expected_status)


def test_version_ignores_table_dialect_and_system_files(cluster, source_directory):
    first = json.loads(run_stage(cluster, source_directory).stdout)
    (source_directory / "assets.csv").write_bytes(SPREADSHEET_TABLE.encode())
    for name in (".DS_Store", "Thumbs.db"):
        (source_directory / name).write_text("ignored")
    second = json.loads(run_stage(cluster, source_directory).stdout)
    assert (second["version"], second["copied_bytes"]) == (first["version"], 0)


def test_changed_byte_copies_one_chunk_into_a_new_version(cluster, source_directory):
    first = json.loads(run_stage(cluster, source_directory).stdout)
    with (source_directory / "Act 1/Intro.mov").open("r+b") as file:
        file.write(b"X")
    second = json.loads(run_stage(cluster, source_directory).stdout)
    assert second["version"] != first["version"]
    assert second["copied_bytes"] == 16384
    directory = cluster.get_media_directory(cluster.players[0]) / "versions"
    paths = [directory / result["version"] / "Logo.media" for result in (first, second)]
    assert paths[0].samefile(paths[1])
    verify = ["media", "verify", "--cluster", cluster.directory]
    assert run_cuelock(*verify).stdout.count("is intact") == 3
    assert run_cuelock(*verify, first["version"][:8]).stdout.split()[1] == first["version"]
    for command in ("verify", "activate"):
        result = run_cuelock(
            "media", command, "", "--cluster", cluster.directory, expected_status=2
        )
        assert 'VERSION is ""' in result.stderr


def test_killed_staging_resumes_and_changes_no_other_version(cluster, source_directory):
    first = json.loads(run_stage(cluster, source_directory).stdout)
    content = random.Random(0).randbytes(32 << 20)
    (source_directory / "Act 1/Intro.mov").write_bytes(content)
    directories = [cluster.get_media_directory(name) / "versions" for name in cluster.players]
    command = [BINARY, "media", "stage", source_directory, "--cluster", cluster.directory]
    with subprocess.Popen(command) as process:
        while process.poll() is None and len(list(directories[0].glob("*/Act 1/*"))) < 2:
            pass
        process.kill()
    assert process.returncode == -signal.SIGKILL
    second = json.loads(run_stage(cluster, source_directory).stdout)
    for directory in directories:
        assert (directory / second["version"] / "Act 1/Intro.media").read_bytes() == content
    for result in (first, second):
        run_cuelock("media", "verify", result["version"], "--cluster", cluster.directory)


def test_invalid_table_names_the_cause_and_stages_nothing(cluster, source_directory):
    (source_directory / "assets.csv").write_text(TABLE.replace("600", "many"))
    message = run_stage(cluster, source_directory, expected_status=2).stderr
    assert "assets.csv" in message and "many" in message
    assert not list(cluster.directory.glob("**/versions/*"))
