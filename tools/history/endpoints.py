"""The SQL and HTTP endpoints of a cluster's nodes."""

import base64
import json
import os
import ssl
from contextlib import closing
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

from history import NOT_CONNECTED, SUCCESS

# Keepalives end the connections of a machine that lost power.
CONNECTION_OPTIONS = "user=operator dbname=cutwise connect_timeout=20 keepalives_idle=2 keepalives_interval=2 keepalives_count=15"


class Endpoints:
    def __init__(self, config_directory: Path, base_port: int | None) -> None:
        credentials = config_directory / "credentials"
        self.password = (credentials / "operator.password").read_text().strip()
        self.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.ca_path = credentials / "ca.pem"
        self.tls_context.load_verify_locations(self.ca_path)
        self.dsns: dict[str, str] = {}
        self.http_addresses: dict[str, tuple[str, int]] = {}
        topology = json.loads((config_directory / "topology.json").read_text())
        for index, node in enumerate(topology["nodes"]):
            if base_port is None:
                host, mesh_port = node["address"].rsplit(":", 1)
                sql_port, http_port = int(mesh_port) + 1000, int(mesh_port) + 2000
            else:
                host, sql_port = "127.0.0.1", base_port + 4 * index
                http_port = sql_port + 2
            self.dsns[node["id"]] = (
                f"host={host} port={sql_port} password={self.password} {CONNECTION_OPTIONS}"
            )
            self.http_addresses[node["id"]] = host, http_port

    def build_environment(self, node: str) -> dict[str, str]:
        """Returns the variables that connect a subcommand, which lacks libpq's options for keepalives."""
        options = self.dsns[node].split()
        dsn = " ".join(
            option for option in options if not option.startswith("keepalives")
        )
        return os.environ | {"CUTWISE_DSN": dsn, "PGSSLROOTCERT": str(self.ca_path)}

    def fetch_metrics(self, node: str, role: str, password: str) -> tuple[str, str]:
        """Returns an operation status, which for a refusal is the HTTP status, and the body."""
        token = base64.b64encode(f"{role}:{password}".encode()).decode()
        # With this Host header, a request over loopback needs credentials too.
        headers = {"Authorization": f"Basic {token}", "Host": node}
        host, port = self.http_addresses[node]
        try:
            with closing(
                HTTPSConnection(host, port, timeout=20, context=self.tls_context)
            ) as connection:
                connection.request("GET", "/metrics", headers=headers)
                response = connection.getresponse()
                status = SUCCESS if response.status == 200 else str(response.status)
                return status, response.read().decode()
        except (OSError, HTTPException) as error:
            return NOT_CONNECTED, str(error)
