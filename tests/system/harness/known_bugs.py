"""Expected failures for the known issues in docs/known-issues.md."""

import pytest


class KnownBugError(AssertionError):
    """The only error that `expect_known_bug` accepts."""


def expect_known_bug(name, strict=True):
    """Marks a test that shows journal/bugs/`name`.md. Use strict=False only for a race."""
    return pytest.mark.xfail(reason=f"journal/bugs/{name}.md", raises=KnownBugError, strict=strict)


def assert_bug_absent(condition, message):
    if not condition:
        raise KnownBugError(message)
