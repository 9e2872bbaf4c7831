"""Splits the psql scripts of PostgreSQL's regression tests into statements."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

TOKEN = re.compile(
    r"""(?P<comment>--[^\n]*|/\*.*?\*/)
    |(?P<command>\\[^\n]*)
    |[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"
    |(?P<tag>\$(?:[A-Za-z_]\w*)?\$).*?(?P=tag)
    |[\w$]+|.""",
    re.DOTALL | re.VERBOSE,
)
DATA_FILE = re.compile(r"\\set filename :abs_srcdir '/(data/\w+\.data)'")
COPY_SOURCE = re.compile(r"(?is)^(copy\b.*?\bfrom\s+)(stdin|:'filename')")


@dataclass(frozen=True)
class Statement:
    file_name: str
    line_number: int
    sql: str
    copy_data: bytes | None = None


def list_test_names(directory: Path) -> list[str]:
    """Returns the tests in the order of the schedule, because later ones read earlier tables."""
    lines = (directory / "parallel_schedule").read_text().splitlines()
    groups = [line.split()[1:] for line in lines if line.startswith("test:")]
    return [name for group in groups for name in group]


def read_statements(directory: Path, test_name: str) -> Iterator[Statement]:
    """Omits comments and psql commands. A `COPY` from a file becomes one from `STDIN`."""
    text = (directory / "sql" / f"{test_name}.sql").read_text(errors="replace")
    parts: list[str] = []
    offset = depth = 0
    data_path = None
    while token := TOKEN.match(text, offset):
        offset = token.end()
        if token["command"]:
            if data_file := DATA_FILE.match(token[0]):
                data_path = directory / data_file[1]
            if token[0].startswith(("\\g", "\\cross", "\\;")):
                parts, depth = [], 0
        elif token[0] != ";" or depth > 0:
            depth += (token[0] == "(") - (token[0] == ")")
            parts.append(" " if token["comment"] else token[0])
        else:
            sql, parts, depth = "".join(parts).strip(), [], 0
            line_number, copy_data = text.count("\n", 0, offset) + 1, None
            if source := COPY_SOURCE.match(sql):
                sql = COPY_SOURCE.sub(r"\1STDIN", sql)
                if source[2].lower() != "stdin":
                    copy_data = data_path.read_bytes() if data_path else b""
                elif (end := text.find("\n\\.", offset)) >= 0:
                    copy_data = text[text.index("\n", offset) + 1 : end + 1].encode()
                    offset = end
            yield Statement(test_name, line_number, sql, copy_data)
