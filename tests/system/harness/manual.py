"""Code blocks of the documentation, for tests that run them."""

import re

from .cluster import REPOSITORY


def list_blocks(heading, language="sh", page="deployment.md"):
    text = next((REPOSITORY / "docs").rglob(page)).read_text()
    section = re.search(rf"^#+ {heading}\n(.*?)(^#|\Z)", text, re.M | re.S)[1]
    return re.findall(rf"```{language}\n(.*?)```", section, re.S)
