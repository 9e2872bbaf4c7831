"""Serves a machine's exported files and its status over HTTP, read-only."""

import contextlib
import json
import re
import shutil
import threading
from collections.abc import Iterator
from functools import partial
from http import HTTPStatus
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cluster import Cluster
from reference import Record

EXPORT_DIRECTORY = "export"


def read_status(data_directory: Path) -> Record:
    [available_kib] = re.findall(
        r"MemAvailable: *(\d+)", Path("/proc/meminfo").read_text()
    )
    return {
        "cpu_seconds": Cluster(data_directory / "cluster.json", []).read_cpu_seconds(),
        "free_disk_bytes": shutil.disk_usage(data_directory).free,
        "available_memory_bytes": 1024 * int(available_kib),
    }


class MachineDataHandler(SimpleHTTPRequestHandler):
    def do_GET(self) -> None:
        if self.path != "/status":
            return super().do_GET()
        body = json.dumps(read_status(Path(self.directory).parent)).encode()
        self.send_response(HTTPStatus.OK)
        self.end_headers()
        self.wfile.write(body)
        return None

    def log_message(self, format: str, *arguments: Any) -> None:
        pass


@contextlib.contextmanager
def serve_machine_data(
    data_directory: Path, interface: str, url: str
) -> Iterator[None]:
    handler = partial(MachineDataHandler, directory=data_directory / EXPORT_DIRECTORY)
    with ThreadingHTTPServer((interface, urlsplit(url).port or 0), handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()
