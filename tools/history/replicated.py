#!/usr/bin/env python3
"""Writes, alters and reads a replicated table beside any scenario, and checks the record."""

import argparse
import gzip
import itertools
import sys
import time
from collections import Counter
from functools import partial
from pathlib import Path
from random import Random
from typing import TextIO

from endpoints import Endpoints
from history import SUCCESS, Operation
from recorder import Recorder, run_concurrently
from replicated_safety import (
    GRID_QUERY,
    LEDGER_QUERY,
    SCHEMA,
    WRITE_KINDS,
    LedgerWrite,
    check_ledger,
)

WRITER_COUNT = 2
KIND_WEIGHTS = {
    "ledger": 4,
    "large": 1,
    "increment": 3,
    "both": 2,
    "column": 1,
    "rebuild": 1,
}
# Writes pause for the rest of each cycle, so that the write window closes.
CYCLE_SECONDS, WRITE_SECONDS = 30, 12


class LedgerRecorder(Recorder):
    def __init__(self, dsns: dict[str, str], start_time: float, output: TextIO) -> None:
        super().__init__(dsns, start_time, output)
        self.writes: list[LedgerWrite] = []
        self.queries: list[Operation] = []
        self.numbers = itertools.count()

    def record_write(self, random: Random, kind: str) -> None:
        """Sends each statement of the transaction by itself, so that it stays open."""
        number, node = next(self.numbers), random.choice(self.nodes)
        statements = [sql.format(number=number) for sql in WRITE_KINDS[kind]]
        if len(statements) > 1:
            statements = ["BEGIN", *statements, "COMMIT"]
        write = LedgerWrite(node=node, number=number, kind=kind)
        start = self.get_time()
        with self.open_client(node) as client:
            for write.sql in statements:
                client.execute_operation(write)
                if write.status != SUCCESS:
                    break
        write.start = start
        self.writes.append(write)
        self.write_record(write)

    def run_ledger_writer(self, random: Random, duration: int) -> None:
        while (now := self.get_time()) < duration:
            if now % CYCLE_SECONDS < WRITE_SECONDS:
                (kind,) = random.choices(
                    list(KIND_WEIGHTS), list(KIND_WEIGHTS.values())
                )
                self.record_write(random, kind)
            self.record_write(random, "marks")
            time.sleep(random.random())

    def run_reader(self, random: Random, node: str, duration: int) -> None:
        while (now := self.get_time()) < duration:
            query = Operation(node=node, sql=random.choice([LEDGER_QUERY, GRID_QUERY]))
            self.record_query(query, now + random.random())
            self.queries.append(query)

    def run_load(self, duration: int, seed: int) -> None:
        self.create_tables(list(SCHEMA))
        self.wait_until(0)
        run_concurrently(
            [
                partial(self.run_ledger_writer, Random(f"{seed}/{index}"), duration)
                for index in range(WRITER_COUNT)
            ]
            + [
                partial(self.run_reader, Random(f"{seed}/{node}"), node, duration)
                for node in self.nodes
            ]
        )
        self.queries.append(self.retry_statement(self.nodes[0], GRID_QUERY))
        self.write_record(self.queries[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True, help="as in record.py")
    parser.add_argument("--base-port", type=int)
    parser.add_argument("--start-time", type=float, required=True)
    parser.add_argument("--duration", type=int, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    endpoints = Endpoints(arguments.config, arguments.base_port)
    with gzip.open(arguments.output, "wt", compresslevel=3) as output:
        recorder = LedgerRecorder(endpoints.dsns, arguments.start_time, output)
        recorder.run_load(arguments.duration, arguments.seed)
    writes, queries = recorder.writes, recorder.queries
    print("Ledger writes:", dict(Counter(f"{w.kind} {w.status}" for w in writes)))
    print("Ledger queries:", dict(Counter(query.status for query in queries)))
    violations = list(check_ledger(writes, queries))
    for violation in violations[:10]:
        print(f"VIOLATION of {violation.claim}: {violation.evidence}")
    if queries[-1].status != SUCCESS:
        print(f"UNDECIDED the final ledger query failed: {queries[-1].message}")
    sys.exit(1 if violations else 0 if queries[-1].status == SUCCESS else 3)


if __name__ == "__main__":
    main()
