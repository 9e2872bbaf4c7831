"""Writes the data directories of two nodes with a view of each changed system table.

Usage: write_view_directories.py CUTWISE_BINARY OUTPUT_DIRECTORY
"""

from local_cluster import run_sql, write_directories

RELATIONS = [
    "cutwise.nodes",
    "cutwise.queries",
    "cutwise.constraints",
    "cutwise.roles",
    "cutwise.types",
    "pg_catalog.pg_class",
    "pg_type",
]


def create_views(nodes):
    for relation in RELATIONS:
        name = relation.split(".")[-1]
        error = run_sql(nodes[0], f"CREATE VIEW all_{name} AS SELECT * FROM {relation}")
        assert not error, (relation, error)


write_directories(create_views, "line", 2)
