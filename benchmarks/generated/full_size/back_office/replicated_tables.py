"""A replicated copy of the tariffs: a join with it, its writes, and queries during those."""

from full_size.back_office import StepContext, time_statement
from full_size.query_stream import repeat_query

TABLE = "back_office_tariffs"
LARGE_ROW_COUNT = 100_000
JOIN = (
    "SELECT customer_class, count(*), sum(price_per_kwh) FROM meters "
    "JOIN {} USING (tariff_code) GROUP BY 1 ORDER BY 1"
)
# No meter has one of these codes, which hardly compress.
INSERT = (
    f"INSERT INTO {TABLE} SELECT 'x' || i || '-' || i * i % 1000003 * i % 999999999989, "
    "'added', 0 FROM generate_series({}::bigint, {}) AS i"
)


def run_step(context: StepContext) -> None:
    with context.connect_to_control_centre() as connection:

        def record_write(name: str, statement: str, row_count: int) -> None:
            cursor, seconds = time_statement(connection, statement)
            context.record_result(name, seconds, cursor.rowcount == row_count)

        connection.execute(f"DROP TABLE IF EXISTS {TABLE}")
        try:
            record_write(
                "create_copy",
                f"CREATE TABLE {TABLE} WITH (distribution = 'replicated') AS "
                "SELECT * FROM tariffs",
                len(connection.execute("SELECT * FROM tariffs").fetchall()),
            )
            cursor, pinned_seconds = time_statement(connection, JOIN.format("tariffs"))
            expected = cursor.fetchall()
            cursor, seconds = time_statement(connection, JOIN.format(TABLE))
            context.record_result(
                "first_join",
                seconds,
                cursor.fetchall() == expected,
                f"{pinned_seconds:.2f} s with the pinned table",
            )
            with repeat_query(context, "slowest_join_beside", JOIN.format(TABLE)):
                record_write("insert_one_row", INSERT.format(0, 0), 1)
                record_write(
                    f"insert_{LARGE_ROW_COUNT}_rows",
                    INSERT.format(1, LARGE_ROW_COUNT),
                    LARGE_ROW_COUNT,
                )
                record_write(
                    "delete_added_rows",
                    f"DELETE FROM {TABLE} WHERE customer_class = 'added'",
                    LARGE_ROW_COUNT + 1,
                )
        finally:
            connection.execute(f"DROP TABLE IF EXISTS {TABLE}")
