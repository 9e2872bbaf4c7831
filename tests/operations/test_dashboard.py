"""Uses the dashboard in Chromium.

CUTWISE_NODE_COUNT sets the size of the mesh, and CUTWISE_SCREENSHOT names a file for a screenshot.
"""

import os
import re
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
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

    check_truncated_suggestions(page)
    check_query_of_a_dead_node(cluster, page)
    check_paused_node(cluster, page)

    find_queries(page, "12 rows").click()
    expect(page.locator("#map .tree").first).to_be_visible()
    cluster.stop_node(0)
    expect(page.locator("#connection-error")).to_contain_text("out of date")
    find_queries(page, "22P02").click()
    expect(page.locator("#detail-error")).to_contain_text(MARKUP)
    expect(page.locator("#map .tree")).to_have_count(0)
    page.set_viewport_size({"width": 390, "height": 800})
    page.locator("#detail-error").scroll_into_view_if_needed()
    expect(page.locator("#connection-error")).to_be_in_viewport(ratio=1)


def check_truncated_suggestions(page):
    page.fill("#node-search", "s")
    expect(page.locator("#suggestions")).to_contain_text(f"and {NODE_COUNT - 12} more")
    page.fill("#node-search", "")


def check_query_of_a_dead_node(cluster, page):
    cluster.run_sql(
        -2, "SELECT 'last' FROM feeders WHERE cutwise_node = current_node()"
    )
    expect(find_queries(page, "'last'")).to_have_count(1)
    cluster.stop_node(-2)
    find_queries(page, "'last'").click()
    expect(page.locator("#detail-note")).to_contain_text("did not answer")


def check_paused_node(cluster, page):
    os.kill(cluster.nodes[0]["pid"], signal.SIGSTOP)
    try:
        expect(page.locator("#connection-error")).to_contain_text("slow to answer")
    finally:
        os.kill(cluster.nodes[0]["pid"], signal.SIGCONT)
    expect(page.locator("#connection-error")).to_be_hidden()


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
    page.click("#show-trace")
    expect(page.locator("#trace-text")).to_contain_text("Slowest node: s")
    expect(page.locator("#timeline .activity-computing")).not_to_have_count(0)
    expect(page.locator("#timeline line")).not_to_have_count(0)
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


def test_dashboard_serves_a_control_room(start_cluster, browser):
    cluster = start_cluster(12)
    dsn = urlparse(cluster.nodes[0]["dsn"])
    page, errors = browser.new_page(ignore_https_errors=True), []
    page.on("pageerror", lambda error: errors.append(error))
    for scheme in ["http", "https"]:
        origin = f"{scheme}://{dsn.username}:{dsn.password}@"
        page.goto(cluster.get_url(0, "/").replace("http://", origin))
        expect(page.locator("#map .node.healthy")).to_have_count(12)
    check_statements_of_another_node(cluster, page)
    check_restart_clears_the_selection(cluster, page)
    check_refusals_and_their_remedies(cluster, page)
    check_narrow_window(page)
    check_node_search(cluster, page)
    check_link_rates_under_load(cluster, page)
    check_link_between_dead_nodes(cluster, page)
    check_remedy_of_an_outage(cluster, page)
    assert errors == []


def find_queries(page, text):
    return page.locator("#queries button:visible", has_text=text)


def check_statements_of_another_node(cluster, page):
    statements = [
        "SELECT count(*) FROM meters",
        "SELECT max(kwh) FROM readings",
        "SELECT 1 FROM feeders WHERE region = 'password'",
    ]
    cluster.run_sql(6, "; ".join(statements))
    expect(page.locator("#queries code")).to_have_text(statements[::-1])
    page.fill("#query-filter", f"METERS {cluster.nodes[6]['id']}")
    expect(find_queries(page, "")).to_have_text(
        [re.compile(r"\d\d:\d\d:\d\d \w+ operator 1 row")]
    )

    # The press and the release surround a poll.
    find_queries(page, "meters").hover()
    page.mouse.down()
    page.wait_for_event(
        "requestfinished", lambda request: "/api/queries" in request.url
    )
    page.mouse.up()
    expect(page.locator("#detail-sql")).to_have_text(statements[0])
    expect(page.locator("#map .tree").first).to_be_visible()
    page.fill("#query-filter", "")


def check_restart_clears_the_selection(cluster, page):
    cluster.stop_node(6)
    cluster.start_node(6, "--max-queries=1", "--memory-limit-mib=64")
    cluster.run_sql(6, "SELECT min(kwh) FROM readings")
    expect(page.locator("#queries code")).to_have_text(
        ["SELECT min(kwh) FROM readings"]
    )
    expect(page.locator("#detail")).to_be_hidden()


def check_refusals_and_their_remedies(cluster, page):
    def find_sqlstate(text):
        try:
            cluster.run_sql(6, text)
        except psycopg.Error as error:
            return error.sqlstate

    with ThreadPoolExecutor(8) as pool:
        text = f"SET cutwise.query_sharing = off; {LOAD_QUERY}; {LOAD_QUERY}"
        states = list(pool.map(find_sqlstate, [text] * 8))
    states += map(
        find_sqlstate,
        [
            "SELECT * FROM meters FOR UPDATE",
            "SELECT missing FROM meters",
            "SET cutwise.max_query_time = 1; SELECT * FROM readings, meters",
            "SELECT array_agg(repeat(i::text, 100000)) FROM generate_series(1, 900) i",
        ],
    )
    remedies = {
        "53000": "Retry after a delay",
        "53200": "--memory-limit-mib",
        "0A000": "Rewrite",
        "54000": "Filter or aggregate more",
        "42703": "",
    }
    for state, remedy in remedies.items():
        expect(find_queries(page, state)).to_have_count(states.count(state))
        check_remedy(page, state, remedy)


def check_remedy(page, state, remedy):
    find_queries(page, state).first.click()
    expect(page.locator("#detail-title")).to_contain_text(state)
    expect(page.locator("#detail-remedy")).to_contain_text(remedy)


def check_remedy_of_an_outage(cluster, page):
    """The first node loses all its neighbours, and the refusal's condition then gives an answer."""
    neighbours = cluster.run_sql(
        0, "SELECT node FROM cutwise.nodes WHERE hop_count = 1"
    )
    for (name,) in neighbours:
        cluster.stop_node(int(name[1:]))
    query = "SELECT min(feeder_id) FROM feeders"
    with pytest.raises(psycopg.errors.CannotConnectNow) as refusal:
        cluster.run_sql(0, f"SET cutwise.unavailable_timeout = '2s'; {query}")
    check_remedy(page, "57P03", "Retry when the named nodes are back")
    condition = re.search(r"add the predicate ([^)]*\))", str(refusal.value))[1]
    assert cluster.run_sql(0, f"{query} WHERE {condition}") == [(0,)]


def check_narrow_window(page):
    page.set_viewport_size({"width": 390, "height": 800})
    assert page.locator("#queries code").first.bounding_box()["width"] > 300
    assert (
        page.locator("aside").bounding_box()["y"]
        > page.locator("#map").bounding_box()["y"]
    )
    assert page.evaluate("document.documentElement.scrollWidth") == 390


def check_node_search(cluster, page):
    name = cluster.nodes[11]["id"]
    page.fill("#node-search", "s999")
    expect(page.locator("#suggestions")).to_have_text('No node matches "s999".')
    page.fill("#node-search", name[:-1].upper())
    page.locator("#suggestions button", has_text=name).click()
    expect(page.locator("#node-title")).to_have_text(f"Node {name}: healthy")
    expect(page.locator("#node-replicas")).to_have_text(re.compile(r"Replicas on s\d"))
    expect(page.locator("#node-links tr").first).to_have_text(
        re.compile(r"up[1-9][\d,]* B/s")
    )


def check_link_rates_under_load(cluster, page):
    """Up to five queries a second each fetch 3 kB over one link, which is 6% of its capacity."""
    [(name, neighbour)] = cluster.run_sql(
        0,
        "SELECT source, max(target) FROM cutwise.links"
        " GROUP BY 1 HAVING count(*) > 1 ORDER BY 1 LIMIT 1",
    )
    cluster.run_sql(
        int(neighbour[1:]),
        f"""CREATE TABLE tokens WITH (nodes = '{neighbour}') AS
        SELECT md5(i::text) AS token FROM generate_series(1, 180) AS i""",
    )
    stopped = threading.Event()

    def send_queries():
        with psycopg.connect(cluster.nodes[int(name[1:])]["dsn"]) as connection:
            connection.execute("SET cutwise.content_cache = off")
            while not stopped.wait(0.2):
                connection.execute("SELECT token FROM tokens")

    page.fill("#node-search", name)
    with ThreadPoolExecutor() as pool:
        load = pool.submit(send_queries)
        try:
            rate = r"([3-9]|[12]\d),\d{3} B/s"
            expect(page.locator("#node-links tr").first).to_have_text(
                re.compile(rf"^{neighbour}up[\d,]+ B/s{rate}$")
            )
            expect(page.locator("#node-links tr").last).to_have_text(
                re.compile(r"up(\d+ B/s){2}$")
            )
        finally:
            stopped.set()
    load.result()


def check_link_between_dead_nodes(cluster, page):
    names = [node["id"] for node in cluster.nodes]
    [ends] = cluster.run_sql(
        0,
        "SELECT source, target FROM cutwise.links"
        " WHERE current_node() NOT IN (source, target) LIMIT 1",
    )
    for name in ends:
        cluster.stop_node(names.index(name))
    expect(page.locator("#map .link.unknown", has_text=" – ".join(ends))).to_have_count(
        1
    )
