"""asyncpg and its connection pool."""

import asyncio
import uuid

import asyncpg


def test_pool_resets_its_connection_after_a_write(dsn):
    async def run_statements():
        async with asyncpg.create_pool(dsn, min_size=1, max_size=1) as pool:
            await pool.execute("CREATE TABLE pooled (id INTEGER)")
            await pool.execute("INSERT INTO pooled VALUES ($1)", 7)
            return await pool.fetch("SELECT id FROM pooled")

    assert [row["id"] for row in asyncio.run(run_statements())] == [7]


def test_array_types_are_found_in_the_catalog(dsn):
    expected = ([1, None, 2**40], [0.5], [uuid.UUID(int=2**100 + 7)])

    async def run_query():
        async with asyncpg.create_pool(dsn, min_size=1, max_size=1) as pool:
            text = "SELECT $1::bigint[], $2::float8[], $3::uuid[]"
            return await pool.fetchrow(text, *expected, timeout=20)

    assert tuple(asyncio.run(run_query())) == expected
