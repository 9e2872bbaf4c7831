#!/usr/bin/env python3
"""Checks the relative links of all Markdown files, and the Markdown paths that any file mentions."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CODE_BLOCK = re.compile(r"```.*?```", re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)$", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?!\w+:)([^)\s]+)\)")
MENTIONED_PATH = re.compile(
    r"(?<![\w/])(?:benchmarks|crates|docs|journal|tools)/[\w/-]+\.md"
)


def list_anchors(path: Path) -> set[str]:
    headings = HEADING.findall(CODE_BLOCK.sub("", path.read_text()))
    return {
        re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
        for heading in headings
    }


def find_broken_links(path: Path) -> Iterator[str]:
    text = path.read_text(errors="replace")
    yield from (
        name for name in MENTIONED_PATH.findall(text) if not (ROOT / name).exists()
    )
    if path.suffix != ".md":
        return
    for link in RELATIVE_LINK.findall(CODE_SPAN.sub("", CODE_BLOCK.sub("", text))):
        name, _, anchor = link.partition("#")
        target = path.parent / name if name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield link


def main() -> None:
    names = subprocess.check_output(
        ["git", "ls-files"], cwd=ROOT, text=True
    ).splitlines()
    errors = [
        f"{name}: {link} does not exist"
        for name in names
        for link in find_broken_links(ROOT / name)
    ]
    if errors:
        sys.exit("\n".join(errors))


if __name__ == "__main__":
    main()
