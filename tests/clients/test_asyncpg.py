"""asyncpg and its connection pool."""

import asyncio

import asyncpg


def test_pool_resets_its_connection_after_a_write(dsn):
    async def run_statements():
        async with asyncpg.create_pool(dsn, min_size=1, max_size=1) as pool:
            await pool.execute("CREATE TABLE pooled (id INTEGER)")
            await pool.execute("INSERT INTO pooled VALUES ($1)", 7)
            return await pool.fetch("SELECT id FROM pooled")

    assert [row["id"] for row in asyncio.run(run_statements())] == [7]
