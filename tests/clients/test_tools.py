"""Tools that read the catalog: each lists tables and columns, and runs a query."""

import asyncio
from importlib.metadata import files

import adbc_driver_postgresql.dbapi
import asyncpg
import duckdb
import psycopg
import pytest
from pgcli.pgexecute import PGExecute

TOTAL = "SELECT sum(kw) FROM tool_readings"


@pytest.fixture(scope="module", autouse=True)
def create_tables(dsns):
    with psycopg.connect(dsns[1]) as connection:
        connection.execute("""
            CREATE TABLE tool_meters (id integer PRIMARY KEY);
            CREATE TABLE tool_readings ("Meter" integer REFERENCES tool_meters, kw float8);
            INSERT INTO tool_readings VALUES (1, 0.5), (2, 2)""")


def test_pgcli_refreshes_its_completions(dsn):
    executor = PGExecute(dsn=dsn)
    assert executor.search_path() == ["pg_catalog", "public"]
    assert executor.schemata() == ["cutwise", "pg_catalog", "public"]
    assert ("public", "tool_readings") in list(executor.tables())
    columns = [
        row[2:4] for row in executor.table_columns() if row[1] == "tool_readings"
    ]
    assert columns == [("Meter", "integer"), ("kw", "double precision")]
    assert "tool_meters" in [key.parenttable for key in executor.foreignkeys()]
    assert list(executor.functions()) == list(executor.datatypes()) == []
    assert executor.databases() == ["cutwise"]
    assert list(next(executor.run(TOTAL))[1]) == [(2.5,)]


def test_asyncpg_pool_lists_tables_and_columns(dsn):
    """asyncpg has no metadata API, but decodes the catalog's types from their binary form."""

    async def run_queries():
        async with asyncpg.create_pool(dsn, min_size=1, max_size=1) as pool:
            tables = await pool.fetch(
                "SELECT relname, oid FROM pg_class"
                " WHERE relkind = 'r' AND relname LIKE $1 ORDER BY 1",
                "tool%",
            )
            assert [row[0] for row in tables] == ["tool_meters", "tool_readings"]
            for text, argument in {
                "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute"
                " WHERE attrelid = $1 AND attnum > 0 ORDER BY attnum": tables[1]["oid"],
                "SELECT column_name, data_type FROM information_schema.columns"
                " WHERE table_name = $1 ORDER BY ordinal_position": "tool_readings",
            }.items():
                columns = list(map(tuple, await pool.fetch(text, argument)))
                assert columns == [("Meter", "integer"), ("kw", "double precision")]
            assert await pool.fetchval(TOTAL) == 2.5

    asyncio.run(run_queries())


def test_adbc_reads_arrow_tables(dsn):
    with adbc_driver_postgresql.dbapi.connect(dsn) as connection:
        objects = connection.adbc_get_objects(table_name_filter="tool_readings")
        schemas = objects.read_all().to_pylist()[0]["catalog_db_schemas"]
        [schema] = [schema for schema in schemas if schema["db_schema_tables"]]
        [table] = schema["db_schema_tables"]
        assert [column["column_name"] for column in table["table_columns"]] == [
            "Meter",
            "kw",
        ]
        assert connection.adbc_get_table_schema("tool_readings").types == [
            "int32",
            "double",
        ]
        with connection.cursor() as cursor:
            cursor.execute(TOTAL)
            assert cursor.fetch_arrow_table().to_pylist() == [{"sum": 2.5}]


def test_duckdb_attaches_the_database(dsn):
    paths = files("duckdb-extension-postgres-scanner")
    [extension] = [path for path in paths if path.suffix == ".duckdb_extension"]
    # DuckDB then loads only a build with its own makers' signature.
    options = {"allow_unsigned_extensions": False, "allow_community_extensions": False}
    with duckdb.connect(config=options) as database:
        database.load_extension(str(extension.locate()))
        database.execute(f"ATTACH '{dsn}' AS grid (TYPE postgres, READ_ONLY); USE grid")
        assert ("tool_readings",) in database.execute("SHOW TABLES").fetchall()
        columns = database.execute("DESCRIBE tool_readings").fetchall()
        assert [column[:2] for column in columns] == [
            ("Meter", "INTEGER"),
            ("kw", "DOUBLE"),
        ]
        assert database.execute(TOTAL).fetchall() == [(2.5,)]


def test_statements_like_those_of_the_grafana_query_builder(dsn):
    """Grafana itself does not run. These use the relations and functions that its builder does."""
    path = "string_to_array(current_setting('search_path'), ',')"
    is_on_path = f"""quote_ident(table_schema) IN (
        SELECT CASE trim(entries[n]) WHEN '"$user"' THEN user ELSE trim(entries[n]) END
        FROM generate_series(array_lower({path}, 1), array_upper({path}, 1)) AS n, {path} entries)"""
    cases = {
        "SELECT current_setting('server_version_num')::int / 100": [(1500,)],
        "SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'": [],
        "SELECT max(schema_name) FROM information_schema.schemata": [("public",)],
        f"""SELECT CASE WHEN {is_on_path} THEN quote_ident(table_name) END
            FROM information_schema.tables WHERE table_name LIKE 'tool%'
            ORDER BY CASE WHEN {is_on_path} THEN 0 END, 1""": [
            ("tool_meters",),
            ("tool_readings",),
        ],
        f"""SELECT quote_ident(column_name), data_type FROM information_schema.columns
            WHERE quote_ident(table_name) = (parse_ident('public.tool_readings'))[2]
                AND {is_on_path} ORDER BY 1""": [
            ('"Meter"', "integer"),
            ("kw", "double precision"),
        ],
        TOTAL: [(2.5,)],
    }
    with psycopg.connect(dsn) as connection:
        for text, expected in cases.items():
            assert connection.execute(text).fetchall() == expected, text
