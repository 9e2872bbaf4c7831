#!/usr/bin/env python3
"""Runs one node until SIGTERM, and applies its future faults from a schedule.

Prints each completed fault with its measured times, and any exit that it did not cause.
"""

import argparse
import errno
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from random import Random

from faults import (
    CORRUPTION_PATTERNS,
    EXTERNAL_KINDS,
    MACHINE_KINDS,
    OVERLOAD_KINDS,
    Fault,
    read_faults,
)

SHUTDOWN_TIMEOUT_SECONDS = 15


def fill_disk(path: Path) -> None:
    """Extends the file at `path` until its file system has no free block."""
    with path.open("wb") as file:
        offset, size = 0, 1 << 30
        while size >= 4096:
            try:
                os.posix_fallocate(file.fileno(), offset, size)
                offset += size
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                size //= 2


def corrupt_files(directory: Path, pattern: str, random: Random) -> None:
    """Changes one byte, in place, of each nonempty file in `directory` that matches `pattern`."""
    for path in sorted(directory.glob(pattern)):
        # A running node may delete a segment at any time.
        with suppress(FileNotFoundError), path.open("r+b") as file:
            if content := file.read():
                offset = random.randrange(len(content))
                os.pwrite(
                    file.fileno(),
                    bytes([content[offset] ^ random.randrange(1, 256)]),
                    offset,
                )
                os.fsync(file.fileno())
                print(
                    f"corrupted byte {offset} of {len(content)} in {path.name}",
                    file=sys.stderr,
                )


def shift_clock(seconds: float) -> None:
    time.clock_settime(time.CLOCK_REALTIME, time.time() + seconds)


class Injector:
    def __init__(
        self, command: list[str], data_directory: Path, start_time: float
    ) -> None:
        self.command = command
        self.data_directory = data_directory
        self.backup_directory = data_directory.with_suffix(".older")
        self.origin = time.monotonic() + start_time - time.time()
        self.start_node()

    def start_node(self) -> None:
        self.process = subprocess.Popen(self.command, stdout=sys.stderr)

    def kill_node(self) -> None:
        self.process.kill()
        self.process.wait()

    def get_time(self) -> float:
        return time.monotonic() - self.origin

    def wait_until(self, seconds: float) -> None:
        time.sleep(max(0, seconds - self.get_time()))

    def copy_disk(self) -> None:
        """Saves the data directory for a later `older_disk` fault."""
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED)
        shutil.rmtree(self.backup_directory, ignore_errors=True)
        shutil.copytree(self.data_directory, self.backup_directory)
        self.process.send_signal(signal.SIGCONT)
        # Otherwise a later power loss would also erase the restored files.
        for path in self.backup_directory.iterdir():
            with path.open("rb") as file:
                os.fsync(file.fileno())

    def apply_fault(self, fault: Fault) -> None:
        if fault.kind == "clock_skew":
            shift_clock(fault.clock_offset)
            self.wait_until(fault.end)
            shift_clock(-fault.clock_offset)
        elif fault.kind == "full_disk":
            filler_path = self.data_directory.with_suffix(".filler")
            fill_disk(filler_path)
            self.wait_until(fault.end)
            filler_path.unlink()
        elif fault.kind == "pause":
            self.process.send_signal(signal.SIGSTOP)
            self.wait_until(fault.end)
            self.process.send_signal(signal.SIGCONT)
        elif fault.kind == "corrupt_open_segments":
            corrupt_files(self.data_directory, "*.segment", Random(fault.start))
        elif fault.kind == "permanent_loss":
            self.kill_node()
            sys.exit()
        elif fault.kind == "shutdown":
            self.process.terminate()
            if status := self.process.wait(SHUTDOWN_TIMEOUT_SECONDS):
                sys.exit(f"the node exited with status {status} after SIGTERM")
            self.wait_until(fault.end)
            self.start_node()
        else:
            self.process.send_signal(
                signal.SIGSTOP if fault.kind == "silent_crash" else signal.SIGKILL
            )
            self.wait_until(fault.end)
            self.kill_node()
            if fault.kind in ("empty_disk", "older_disk"):
                shutil.rmtree(self.data_directory)
            if fault.kind == "older_disk":
                self.backup_directory.rename(self.data_directory)
            if pattern := CORRUPTION_PATTERNS.get(fault.kind):
                corrupt_files(self.data_directory, pattern, Random(fault.start))
            self.start_node()

    def run_schedule(self, faults: list[Fault]) -> None:
        for fault in [fault for fault in faults if fault.start > self.get_time()]:
            if fault.kind == "older_disk":
                # A node that has just started needs time to create its data directory.
                self.wait_until(max(fault.start - 20, self.get_time() + 2, 0))
                self.copy_disk()
            self.wait_until(fault.start)
            if self.process.poll() is not None:
                break
            start = self.get_time()
            self.apply_fault(fault)
            print(
                json.dumps(vars(replace(fault, start=start, end=self.get_time()))),
                flush=True,
            )
        sys.exit(f"the node exited unexpectedly with status {self.process.wait()}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", type=Path, required=True)
    parser.add_argument("--id", required=True)
    parser.add_argument(
        "--data-dir", type=Path, required=True, help="some faults erase this directory"
    )
    parser.add_argument(
        "--start-time",
        type=float,
        required=True,
        help="Unix time at which the load starts",
    )
    parser.add_argument(
        "--dedicated-machine",
        action="store_true",
        help="allow setting the clock and filling the disk",
    )
    parser.add_argument(
        "command",
        nargs="+",
        help="`cutwise node` with all options except --id and --data-dir",
    )
    arguments = parser.parse_args()
    faults = [
        fault
        for fault in read_faults(arguments.faults)
        if arguments.id in fault.nodes
        and fault.kind not in EXTERNAL_KINDS + OVERLOAD_KINDS
    ]
    if any(
        fault.kind == "permanent_loss"
        and arguments.start_time + fault.start < time.time()
        for fault in faults
    ):
        return
    if not arguments.dedicated_machine and any(
        fault.kind in MACHINE_KINDS for fault in faults
    ):
        parser.error(f"{arguments.faults} has faults that require --dedicated-machine")
    command = [
        *arguments.command,
        "--id",
        arguments.id,
        "--data-dir",
        str(arguments.data_dir),
    ]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    injector = Injector(command, arguments.data_dir, arguments.start_time)
    try:
        injector.run_schedule(faults)
    finally:
        injector.kill_node()


if __name__ == "__main__":
    main()
