#!/usr/bin/env python3
"""Writes journal/README.md, which lists the title of every journal entry."""

import argparse
import sys
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"
INDEX = JOURNAL / "README.md"
INTRODUCTION = """\
# Journal

Why the system is as it is. An entry describes the commit that it was written for, and may be
outdated; [the manual](../README.md#documentation) describes today's product.
`scripts/index_journal.py` generates this page.
"""
SECTIONS = {
    "measurements": "Whole runs, with their methods and where the time went.",
    "bugs": "One page for each invariant, with the symptom, cause, fix and test of each violation.",
    "design": "One entry for each decision: the problem, the options with their numbers, and what failed.",
}


def read_title(path: Path) -> str:
    first_line = path.read_text().partition("\n")[0]
    if not first_line.startswith("# "):
        sys.exit(f"{path} must start with a line '# Title'")
    return first_line.removeprefix("# ")


def format_index() -> str:
    for path in JOURNAL.rglob("*.md"):
        if path != INDEX and str(path.parent.relative_to(JOURNAL)) not in SECTIONS:
            sys.exit(f"{path} must be in one of the directories {', '.join(SECTIONS)}")
    text = INTRODUCTION
    for directory, description in SECTIONS.items():
        text += f"\n## {directory.capitalize()}\n\n{description}\n\n"
        for path in sorted((JOURNAL / directory).glob("*.md")):
            text += f"- [{path.stem}]({directory}/{path.name}): {read_title(path)}\n"
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--check", action="store_true", help="fail if the index is outdated"
    )
    if not parser.parse_args().check:
        INDEX.write_text(format_index())
    elif INDEX.read_text() != format_index():
        sys.exit(f"{INDEX} is outdated: run scripts/index_journal.py")


if __name__ == "__main__":
    main()
