"""Open bugs of the operator's commands and procedures."""

import shutil
import subprocess

from harness.cluster import BINARY, COMMAND_TIMEOUT_S, run_cuelock
from harness.known_bugs import assert_bug_absent, expect_known_bug
from harness.manual import list_blocks

SINK_ASSIGNMENT = 'version = 1\n[[nodes]]\nname = "sink"\ngeneration = 1\nspare = "spare-1"\n'


@expect_known_bug("generate-accepts-removed-spare-name")
def test_generate_refuses_a_spare_with_the_name_of_a_removed_one(cluster_directory):
    (rig_text,) = list_blocks("Describe the rig", "toml")
    cluster_directory.mkdir()
    rig_path = cluster_directory / "rig.toml"
    first, second, third, installed = (
        cluster_directory / name for name in ("hosts", "hosts-2", "hosts-3", "installed")
    )
    rig_path.write_text(rig_text)
    run_cuelock("rig", "generate", rig_path, first)
    shutil.copytree(first / "control-1", installed)
    # The result of `cuelock replace sink --with spare-1`.
    for directory in (installed, first / "operator"):
        (directory / "replacements.toml").write_text(SINK_ASSIGNMENT)

    rig_path.write_text(rig_text.replace('"spare-1", ', "").replace("\nspare-1 =", "\n# spare-1 ="))
    run_cuelock("rig", "generate", rig_path, second, "--keys-from", first / "control-1")
    shutil.copytree(second / "control-1", installed, dirs_exist_ok=True)

    rig_path.write_text(rig_text)
    arguments = ["rig", "generate", rig_path, third, "--keys-from"]
    assert "choose another name" in run_cuelock(*arguments, installed, expected_status=2).stderr
    result = subprocess.run(
        [BINARY, *arguments, first / "control-1"],
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_S,
    )
    assert_bug_absent(result.returncode != 0, "rig generate accepted the name spare-1")
    assert "choose another name" in result.stderr
