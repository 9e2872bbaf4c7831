"""pandas through SQLAlchemy, on both psycopg drivers."""

import pandas as pd
import pytest
import sqlalchemy


@pytest.fixture(params=["psycopg", "psycopg2"])
def engine(dsn, request):
    engine = sqlalchemy.create_engine(
        dsn.replace("postgresql:", f"postgresql+{request.param}:")
    )
    yield engine
    engine.dispose()


@pytest.fixture
def frame():
    return pd.DataFrame(
        {
            "meter_id": [1, 2, 3],
            "name": ["north", None, "süd"],
            "kwh": [0.1, float("nan"), 2.5],
            "is_active": [True, False, True],
            "taken_at": pd.to_datetime(["2024-01-01 10:00", "2024-02-29 00:00", None]),
        }
    )


def test_frame_round_trips(engine, frame):
    frame.to_sql("frames", engine, index=False, if_exists="replace")
    result = pd.read_sql("SELECT * FROM frames ORDER BY meter_id", engine)
    pd.testing.assert_frame_equal(result, frame)

    frame.to_sql("frames", engine, index=False, if_exists="append", method="multi")
    assert len(pd.read_sql_table("frames", engine)) == 6

    frame.to_sql("frames", engine, if_exists="replace")
    query = sqlalchemy.text(
        'SELECT sum("index") AS total FROM frames WHERE kwh > :minimum'
    )
    assert pd.read_sql(query, engine, params={"minimum": 0.5}).total[0] == 2


def test_reflection_returns_columns_and_keys(engine):
    with engine.begin() as connection:
        connection.exec_driver_sql("DROP TABLE IF EXISTS child, parent")
        connection.exec_driver_sql("CREATE TABLE parent (id BIGINT PRIMARY KEY)")
        connection.exec_driver_sql(
            "CREATE TABLE child (parent_id BIGINT REFERENCES parent (id), code VARCHAR(5),"
            " kwh DECIMAL(12,3) DEFAULT 1.5, tags TEXT[], PRIMARY KEY (code, parent_id))"
        )
    inspector = sqlalchemy.inspect(engine)
    assert {"parent", "child"} <= set(inspector.get_table_names())
    columns = inspector.get_columns("child")
    assert [
        (str(column["type"]), column["nullable"], column["default"])
        for column in columns
    ] == [
        ("BIGINT", False, None),
        ("VARCHAR(5)", False, None),
        ("NUMERIC(12, 3)", True, "1.5"),
        ("ARRAY", True, None),
    ]
    assert inspector.get_pk_constraint("child")["constrained_columns"] == [
        "code",
        "parent_id",
    ]
    [foreign_key] = inspector.get_foreign_keys("child")
    assert (foreign_key["referred_table"], foreign_key["referred_columns"]) == (
        "parent",
        ["id"],
    )
