"""The output of pg_dump --schema-only restores the schema."""

import subprocess

import psycopg

SCHEMA = """
    CREATE ROLE "Dump Reader" PASSWORD 'reader password';
    CREATE TABLE dump_meters (
        id integer PRIMARY KEY, obsolete text, "Model" varchar(20) NOT NULL DEFAULT 'it''s', tags text[]
    ) WITH (nodes = 'a,c');
    CREATE TABLE dump_readings (
        meter_id integer REFERENCES dump_meters, read_at timestamptz DEFAULT now(), kwh numeric(8, 2),
        PRIMARY KEY (read_at, meter_id)
    ) WITH (retention = '90 days', retention_column = 'read_at');
    CREATE TABLE dump_tariffs (id integer PRIMARY KEY, price float8) WITH (distribution = 'replicated');
    ALTER TABLE dump_meters DROP COLUMN obsolete;
    CREATE VIEW dump_z_totals (meter, kwh) AS SELECT meter_id, sum(kwh) FROM dump_readings GROUP BY 1;
    CREATE VIEW dump_a_models AS SELECT "Model", kwh FROM dump_meters JOIN dump_z_totals ON id = meter -- last
    ;
    GRANT SELECT, INSERT ON dump_readings TO "Dump Reader";
    GRANT SELECT ON dump_a_models TO PUBLIC"""
DESCRIPTIONS = [
    "SELECT * FROM cutwise.tables",
    "SELECT table_name, column_name, data_type, is_nullable, column_default FROM cutwise.columns",
    "SELECT table_name, definition FROM cutwise.constraints",
    "SELECT * FROM cutwise.privileges",
]


def test_a_dump_restores_tables_views_options_and_privileges(dsns):
    connection = psycopg.connect(dsns[0], autocommit=True)

    def describe_schema():
        return [
            sorted(connection.execute(query).fetchall(), key=repr)
            for query in DESCRIPTIONS
        ]

    connection.execute(SCHEMA)
    expected = describe_schema()
    command = ["pg_dump", "--schema-only", dsns[1]]
    dump = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    tables = connection.execute("SELECT tablename FROM pg_tables").fetchall()
    connection.execute(f"DROP TABLE {', '.join(name for (name,) in tables)} CASCADE")
    assert describe_schema() == [[]] * len(DESCRIPTIONS)
    command = ["psql", "--no-psqlrc", "--set", "ON_ERROR_STOP=1", dsns[0]]
    subprocess.run(command, input=dump, check=True)
    assert describe_schema() == expected
