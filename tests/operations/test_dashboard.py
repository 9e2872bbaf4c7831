"""Uses the dashboard in Chromium.

CUTWISE_NODE_COUNT sets the size of the mesh, and CUTWISE_SCREENSHOT names a file for a screenshot.
"""

import os
import re
import shutil
from urllib.parse import urlparse

import psycopg
import pytest
from playwright.sync_api import expect, sync_playwright

NODE_COUNT = int(os.environ.get("CUTWISE_NODE_COUNT", "40"))
MARKUP = "<img src=x onerror=alert(1)>"
LOAD_QUERY = """SELECT region, sum(kwh)
FROM readings JOIN meters USING (meter_id)
JOIN feeders USING (feeder_id) GROUP BY region"""

expect.set_options(timeout=30_000)


@pytest.fixture
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


def test_dashboard_shows_the_mesh_and_a_query(start_cluster, browser):
    cluster = start_cluster(NODE_COUNT)
    dsn = urlparse(cluster.nodes[0]["dsn"])
    page = browser.new_page(
        viewport={"width": 1500, "height": 860},
        http_credentials={"username": dsn.username, "password": dsn.password},
    )
    base_url, urls, errors = cluster.get_url(0, "/"), [], []
    page.on("request", lambda request: urls.append(request.url))
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: errors.append(message.text))
    page.goto(base_url)
    expect(page.locator("#map .node.healthy")).to_have_count(NODE_COUNT)
    check_query_details(cluster, page)
    check_markup_stays_text(cluster, page)
    check_node_failure(cluster, page)
    assert errors == []
    assert [url for url in urls if not url.startswith(base_url)] == []

    cluster.stop_node(0)
    expect(page.locator("#connection-error")).to_contain_text("out of date")


def check_query_details(cluster, page):
    cluster.run_sql(0, "SELECT count(*) FROM readings WHERE kwh > 7")
    cluster.run_sql(
        0,
        "SELECT meter_id, sum(kwh) FROM readings GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    )
    assert len(cluster.run_sql(0, LOAD_QUERY)) == 12
    page.locator("#queries button", has_text="12 rows").click()
    expect(page.locator("#detail-sql")).to_have_text(LOAD_QUERY)
    expect(page.locator("#rounds")).to_have_text(
        re.compile(r"Measured[1-9].*Lower bound[1-9]")
    )
    expect(page.locator("#map .tree").first).to_be_visible()
    expect(page.locator("#map .cut")).not_to_have_count(0)
    page.locator("#decomposition button", has_text="readings").first.click()
    expect(page.locator("#map .mark")).not_to_have_count(0)
    page.locator("#decomposition [aria-pressed=true]").click()
    if path := os.environ.get("CUTWISE_SCREENSHOT"):
        page.mouse.move(0, 0)
        page.screenshot(path=path)


def check_markup_stays_text(cluster, page):
    cluster.run_sql(0, f'CREATE TABLE "{MARKUP}" (id BIGINT)')
    cluster.run_sql(0, f'SELECT count(*) FROM "{MARKUP}"')
    with pytest.raises(psycopg.errors.InvalidTextRepresentation):
        cluster.run_sql(0, f"SELECT (region || '{MARKUP}')::int FROM feeders")
    page.locator("#queries button", has_text=f'FROM "{MARKUP}"').click()
    expect(page.locator("#decomposition")).to_contain_text(MARKUP)
    expect(page.locator("img")).to_have_count(0)
    page.locator("#queries button", has_text="22P02").click()
    expect(page.locator("#detail-error")).to_contain_text(MARKUP)
    expect(page.locator("img")).to_have_count(0)


def check_node_failure(cluster, page):
    name = cluster.nodes[-1]["id"]
    cluster.stop_node(-1)
    expect(page.locator("#map .node.unreachable", has_text=f"{name}:")).to_have_count(1)
    expect(page.locator("#map .link.down")).not_to_have_count(0)
    page.fill("#node-search", name)
    expect(page.locator("#map text", has_text=name)).to_be_in_viewport()
