"""The status page, in a real browser."""

import os
import re
import shutil
import signal

import pytest
from playwright.sync_api import expect, sync_playwright

from harness import PATIENCE_S, Cluster, random_vectors

expect.set_options(timeout=1000 * PATIENCE_S)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        path = shutil.which(os.environ.get("CHROMIUM", "chromium"))
        yield playwright.chromium.launch(executable_path=path, args=["--disable-gpu"])


@pytest.fixture
def page(browser):
    """Fails the test if a script throws, or if the page tries to load anything from elsewhere."""
    with browser.new_context(ignore_https_errors=True) as context:
        page, faults = context.new_page(), []
        page.set_default_timeout(1000 * PATIENCE_S)
        page.on("pageerror", lambda error: faults.append(error))
        page.on("console", lambda said: "Content Security" in said.text and faults.append(said))
        yield page
        assert not faults


def figure(page, title):
    return page.locator("#traffic .card", has_text=title).locator("b")


def test_it_traces_a_search_of_a_named_vector(page, tmp_path):
    with Cluster(tmp_path, 1) as cluster, cluster.client() as client:
        shop = client.create("named", vectors={"photo": {"dim": 8}})
        shop.upsert(range(20), {"photo": random_vectors(20)})
        page.goto(cluster.urls[0])
        expect(page.locator("#route")).to_have_text(re.compile(r"^server \d"))


def test_it_shows_a_live_cluster_a_real_baton_and_a_death(page, tmp_path):
    with Cluster(tmp_path, 4) as cluster:
        cluster.load("photos", random_vectors(5000))
        replies = []
        page.on("response", lambda reply: replies.append(reply))
        page.goto(cluster.urls[0])
        drawn = page.locator("#route", has_text=re.compile(r"^server \d")).text_content()
        traces = [r.json()["trace"] for r in replies if r.ok and r.url.endswith("/search")]
        assert [int(id) for id in re.findall(r"\d+", drawn)] in [t["servers"] for t in traces]
        expect(page.locator("#health")).to_have_text("Healthy")
        expect(page.locator("#servers tbody tr")).to_have_count(4)
        expect(page.locator("#collections h3")).to_contain_text("5,000 vectors")
        with cluster.client() as client:
            client.set_alias("live", "photos")
        expect(page.locator("#collections h3")).to_contain_text("alias live")
        # The page's own searches are traffic too.
        expect(figure(page, "Latency")).to_have_text(re.compile(r"\d"))

        cluster.signal(3, signal.SIGKILL)
        expect(page.locator("#health")).to_have_text("1 server down")
        expect(page.locator("#servers tbody tr").first).to_contain_text("down")
        expect(page.locator("#ring .bad")).to_have_count(1)

        cluster.signal(0, signal.SIGKILL)
        expect(page.locator("#health")).to_contain_text("No answer")


def test_it_asks_for_a_key_and_keeps_64_bit_ids_whole(page, secured):
    with secured.client() as client:
        client.create("secret", dim=1).upsert([2**64 - 3], [[1]])
    page.goto(secured.urls[0])
    page.get_by_label("API key").fill("wrong")
    page.get_by_role("button", name="Open").click()
    expect(page.get_by_role("alert")).to_contain_text("does not know that key")
    expect(page.locator("main")).to_be_hidden()

    page.get_by_label("API key").fill(secured.api_key)
    page.get_by_role("button", name="Open").click()
    expect(page.locator("#work")).to_contain_text(f"near id {2**64 - 3}")


def test_it_fits_200_servers_and_adds_up_their_latencies(page, cluster):
    """One real server's report is multiplied, since a test cannot afford 200 processes."""
    cluster.load("photos", random_vectors(100))
    polls = []

    def multiply(route):
        status = route.fetch().json()
        polls.append(status)
        server, partition = status["servers"][0], status["partitions"][0]
        counts = [0] * len(server["latency_counts"])
        counts[6] = 100 * len(polls)  # From 0.71 to 1 ms.
        server |= {"latency_counts": counts, "measured_recall": {"photos": 0.96}}
        status["servers"] = [server | {"id": id, "up": id != 150} for id in range(200)]
        status["partitions"] = [partition | {"id": id} for id in range(200)]
        route.fulfill(json=status)

    def reroute(route):
        reply = route.fetch().json()
        reply["trace"] |= {"servers": [7, 120, 64], "handoffs": 2}
        route.fulfill(json=reply)

    page.route("**/v1/cluster", multiply)
    page.route("**/search", reroute)
    page.goto(cluster.urls[0])
    expect(page.locator("#ring .server")).to_have_count(200)
    expect(page.locator("#ring text:not(:empty)")).to_have_text(["7", "64", "120", "150"])
    expect(page.locator(".leg.handoff")).to_have_count(2)
    expect(page.locator("#servers tbody tr").first).to_contain_text("150 down")
    expect(figure(page, "Latency")).to_have_text("1.0")
    expect(figure(page, "Recall")).to_have_text("0.960")
    expect(page.locator("#collections h3")).to_contain_text("recall 0.960")
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    page.unroute_all(behavior="ignoreErrors")
