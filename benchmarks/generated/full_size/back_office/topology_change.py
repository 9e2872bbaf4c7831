"""A change of one link's latency and its reversal, beside a stream of queries.

After any change, the nodes ignore the rates and latencies in their topology files. So this
step runs only with ALLOW_TOPOLOGY_CHANGE=1. Set that for the last use of a data directory
(journal/design/topology-deltas.md).
"""

import json
import os

from psycopg.sql import quote

from full_size.back_office import StepContext, time_statement
from full_size.query_stream import repeat_query

SHOW = "SHOW CLUSTER TOPOLOGY"


def run_step(context: StepContext) -> None:
    if not os.environ.get("ALLOW_TOPOLOGY_CHANGE"):
        print("skipping topology_change; set ALLOW_TOPOLOGY_CHANGE=1 to run it")
        return
    with context.connect_to_control_centre() as connection:

        def read_topology() -> dict[str, list[dict[str, float]]]:
            return dict(json.loads(connection.execute(SHOW).fetchall()[0][0]))

        original, changed = read_topology(), read_topology()
        changed["links"][0]["latency_ms"] += 1
        for name, topology in (("change", changed), ("reversal", original)):
            with repeat_query(
                context, f"slowest_query_beside_{name}", "SELECT count(*) FROM feeders"
            ):
                _, seconds = time_statement(
                    connection,
                    f"ALTER CLUSTER SET TOPOLOGY {quote(json.dumps(topology))}",
                )
                context.record_result(name, seconds, read_topology() == topology)
