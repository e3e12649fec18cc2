"""Compiles the LD_PRELOAD libraries and the helper programs of the tests."""

import hashlib
import os
import subprocess

from .cluster import REPOSITORY


def build_program(name, *options):
    """Returns the path of the compiled tests/system/`name`.cpp, cached by its sources' hash."""
    source_path = REPOSITORY / f"tests/system/{name}.cpp"
    sources = [path.read_bytes() for path in [source_path, *sorted(source_path.parent.glob("*.h"))]]
    digest = hashlib.sha256(b"".join(sources)).hexdigest()[:16]
    path = REPOSITORY / "build/shims" / f"{source_path.stem}-{digest}"
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        temporary_path = path.with_suffix(f".{os.getpid()}")
        command = ["g++", "-std=c++20", "-O2", *options, source_path, "-o", temporary_path]
        subprocess.run(command, check=True)
        temporary_path.replace(path)
    return path


def build_shim(name):
    return build_program(name, "-shared", "-fPIC")
