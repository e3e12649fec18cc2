"""A command fails if its output cannot be written."""

import subprocess

from harness.cluster import BINARY, run_cuelock


def test_write_error_on_standard_output_fails_the_command(cluster_directory):
    run_cuelock("init", cluster_directory, "--surfaces", 1)
    for arguments in (["--help"], ["media", "list", "--cluster", cluster_directory]):
        with open("/dev/full", "w") as output:
            result = subprocess.run(
                [BINARY, *arguments], stdout=output, stderr=subprocess.PIPE, text=True
            )
        assert result.returncode == 1, arguments
        assert "standard output" in result.stderr
