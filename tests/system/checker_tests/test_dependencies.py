"""scripts/check-dependencies accepts only the layering of docs/internals/architecture.md."""

import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[3]


@pytest.mark.parametrize(
    "component, line, message",
    [
        ("core/sink", '#include "model/log.h"', ""),
        ("platform/runtime", "#include <thread>", ""),
        ("core/model", '#include "sink/sink.h"', "model must not depend on sink"),
        ("tools/cli", '#include "sim/environment/host.h"', "cli must not depend on sim"),
        ("core/voter", "#include <thread>", "voter must be deterministic"),
        ("core/sink", "auto now = std::chrono::steady_clock::now();", "sink must be deterministic"),
        ("core/extra", "#include <map>", "extra is not a component"),
    ],
)
def test_check_dependencies(tmp_path, component, line, message):
    (tmp_path / "CMakeLists.txt").write_text((ROOT / "CMakeLists.txt").read_text())
    (tmp_path / "src" / component).mkdir(parents=True)
    (tmp_path / "src" / component / "sample.cpp").write_text(line + "\n")
    command = [ROOT / "scripts/check-dependencies", tmp_path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == (1 if message else 0)
    assert message in result.stderr
