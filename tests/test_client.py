"""The Python client against a healthy cluster."""

import asyncio
import atexit
import contextlib
import enum
import functools
import itertools
import pickle
import shutil
import subprocess
import sys
import threading
import time

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from PIL import Image

import trellis
from harness import PATIENCE_S, ROOT, TRELLIS, random_vectors
from trellis.servers import Servers


@pytest.fixture
def client(cluster):
    with cluster.client() as client:
        yield client


def test_an_upload_of_many_batches_is_read_back_exactly_and_reports_its_progress(client):
    points, vectors, told = client.create("upload", dim=8), random_vectors(3500), []
    points.upsert(range(3500), vectors, progress=lambda *figures: told.append(figures))
    assert len(told) >= 4 and told == sorted(told) and told[-1] == (3500, 3500)
    assert points.info().count == 3500

    points.delete(range(1000, 2000))
    stored, kept = points.get(range(3500)), np.r_[:1000, 2000:3500]
    assert_array_equal(stored.ids, kept)
    assert_array_equal(stored.vectors, vectors[kept])
    assert points.get([1000]).vectors.shape == (0, 8)


def test_a_get_of_long_vectors_is_cut_into_batches_that_a_full_server_serves(client, monkeypatch):
    points, sizes, read = client.create("long", dim=4096), [], Servers.read
    points.upsert([1], np.ones((1, 4096)))

    async def read_and_note(servers, path, timeout, body, **options):
        sizes.append(len(body(timeout)["ids"]))
        return await read(servers, path, timeout, body, **options)

    monkeypatch.setattr(Servers, "read", read_and_note)
    assert points.get([2] * 600 + [1] + [2] * 1400 + [1]).ids.tolist() == [1, 1]
    assert sum(sizes) == 2002 and max(sizes) * 4096 * 4 < 5 << 20


def test_a_get_says_so_if_the_collection_has_lost_a_partition(client, monkeypatch):
    points = client.create("lost", dim=1)
    points.upsert([1], [[1]])
    assert not points.get([1, 2]).partial
    read = Servers.read

    async def read_as_after_a_loss(*args, **kwargs):
        return await read(*args, **kwargs) | {"partial": True}

    monkeypatch.setattr(Servers, "read", read_as_after_a_loss)
    assert points.get([1, 2]).partial and points.get([2]).partial


def test_each_query_gets_its_own_row_with_exact_distances(client):
    points, vectors = client.create("rows", dim=8), random_vectors(200)
    points.upsert(range(200), vectors)
    hits = points.search_many(vectors[:50], k=3, deadline=PATIENCE_S)
    assert_array_equal(hits.ids[:, 0], range(50))
    exact = ((vectors[hits.ids] - vectors[:50, None]) ** 2).sum(axis=2)
    assert_allclose(hits.distances, exact, atol=1e-4)


def test_thousands_of_queries_keep_their_rows_across_batches(client):
    points, vectors = client.create("batches", dim=8), random_vectors(3000)
    points.upsert(range(3000), vectors)
    hits = points.search_many(vectors, k=2, deadline=PATIENCE_S, exact=True)
    assert_array_equal(hits.ids[:, 0], range(3000))
    assert points.search(vectors[7], k=1, deadline=PATIENCE_S, exact=True).ids.tolist() == [7]
    with pytest.raises(trellis.TrellisError) as raised:
        points.search_many(vectors[:5, :7], deadline=PATIENCE_S)
    assert raised.value.code == "invalid_argument"


def test_ids_keep_all_64_bits_and_short_rows_are_padded(client):
    points, large = client.create("ids", dim=1), 2**64 - 2
    points.upsert([1, large], [[1], [2]])
    hits = points.search_many([[2]], k=3, deadline=PATIENCE_S)
    assert hits.ids.tolist() == [[large, 1, trellis.NO_ID]]
    assert hits.distances.tolist() == [[0, 1, np.inf]]


def test_padding_can_be_told_from_a_point_with_the_same_id(client):
    points = client.create("padding", dim=1)
    points.upsert([1, trellis.NO_ID], [[1], [2]])
    hits = points.search_many([[0]], k=4, deadline=PATIENCE_S)
    assert hits.ids[0, : hits.counts[0]].tolist() == [1, trellis.NO_ID]


def all_end(*calls):
    """A call that hangs is left on its thread, so that it fails its test and no other."""
    threads = [threading.Thread(target=call, daemon=True) for call in calls]
    for thread in threads:
        thread.start()
    give_up_at = time.monotonic() + PATIENCE_S
    for thread in threads:
        thread.join(max(0, give_up_at - time.monotonic()))
    return not any(thread.is_alive() for thread in threads)


def test_a_callback_and_a_generator_of_ids_may_use_the_client(cluster):
    client, seen = cluster.client(), []
    atexit.unregister(client.close)
    points = client.create("callbacks", dim=1)
    ids = (points.info().dim + n for n in range(2))

    def progress(saved, total):
        seen.append((saved, total, points.get([1, 2]).ids.tolist()))

    assert all_end(lambda: points.upsert(ids, [[1], [2]], progress=progress))
    client.close()
    assert seen[-1] == (2, 2, [1, 2])


def test_calls_that_race_with_close_all_end(cluster):
    def use(client):
        with pytest.raises(RuntimeError, match="closed"):
            while True:
                client.collections()

    for _ in range(20):
        client = cluster.client()
        assert all_end(*[functools.partial(use, client)] * 4, client.close, client.close)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_ctrl_c_at_any_step_of_starting_a_call_leaves_the_client_open(client):
    def interrupt(frame, event, _):
        nonlocal steps_left
        if frame.f_code is asyncio.BaseEventLoop.call_soon_threadsafe.__code__:
            sys.setprofile(None)
        elif event == "c_return" and (steps_left := steps_left - 1) < 0:
            raise KeyboardInterrupt

    for step in itertools.count():
        steps_left = step
        with contextlib.suppress(KeyboardInterrupt):
            sys.setprofile(interrupt)
            client.collections()
            break
        client.collections()
    assert step > 0


def at_step(step, handler, call):
    """Makes `call`, and runs `handler` at the `step`th place where Python would run a signal's.
    Returns whether the call got that far."""

    def count(_frame, event, _):
        nonlocal step
        if event in ("call", "c_return") and (step := step - 1) == -1:
            handler()

    with contextlib.suppress(KeyboardInterrupt):
        try:
            sys.setprofile(count)
            call()
        finally:
            sys.setprofile(None)
    return step < 0


def ctrl_c():
    raise KeyboardInterrupt


@pytest.fixture
def new_client(cluster):
    """Makes clients that are not closed at exit, where one that hangs would hang the tests."""

    def new_client():
        client = cluster.client()
        atexit.unregister(client.close)
        return client

    return new_client


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_ctrl_c_at_any_step_of_a_call_ends_it_and_leaves_the_client_working(new_client):
    client = new_client()
    for step in itertools.count():
        was_interrupted = at_step(step, ctrl_c, client.collections)
        assert all_end(client.collections, client.collections), step
        if not was_interrupted:
            break
    client.close()


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_no_call_goes_on_in_the_background_after_ctrl_c(new_client, monkeypatch):
    client, running = new_client(), set()

    async def read(*_):
        running.add(step)
        try:
            await asyncio.sleep(0.2)
            raise KeyError
        finally:
            running.discard(step)

    async def count_others():
        for _ in range(10):
            await asyncio.sleep(0)
        others.append(len(running))

    monkeypatch.setattr(Servers, "read", read)
    others = []
    with pytest.raises(KeyError):
        for step in itertools.count():
            at_step(step, ctrl_c, client.collections)
            assert all_end(lambda: client._thread.run(count_others())), step
    assert not any(others)
    client.close()


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_ctrl_c_at_any_step_of_closing_leaves_no_other_call_waiting(new_client, monkeypatch):
    has_begun = threading.Semaphore(0)

    async def read(*_):
        has_begun.release()
        await asyncio.Event().wait()

    def wait(client):
        with pytest.raises(RuntimeError, match="closed"):
            client.collections()

    def close(client, step):
        has_begun.acquire()
        were_interrupted.append(at_step(step, ctrl_c, client.close))
        client.close()

    were_interrupted = []
    while all(were_interrupted):
        client, step = new_client(), len(were_interrupted)
        with monkeypatch.context() as patch:
            patch.setattr(Servers, "read", read)
            calls = functools.partial(wait, client), functools.partial(close, client, step)
            assert all_end(*calls), step


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_a_signals_handler_may_close_the_client_at_any_step_of_a_call(new_client):
    def use(client, step):
        try:
            were_closed.append(at_step(step, client.close, client.collections))
        except RuntimeError as error:
            were_closed.append("closed" in str(error))
        client.close()

    were_closed = []
    while all(were_closed):
        assert all_end(functools.partial(use, new_client(), len(were_closed))), len(were_closed)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_a_runtime_error_from_a_signals_handler_ends_a_call_or_close_at_any_step(new_client):
    def fail():
        raise RuntimeError("the handler's")

    def use(client, call):
        try:
            were_failed.append(at_step(len(were_failed), fail, call))
        except RuntimeError as error:
            were_failed.append(True)
            errors.add(str(error))
        client.close()

    for name in ("collections", "close"):
        were_failed, errors = [], set()
        while all(were_failed):
            client = new_client()
            assert all_end(functools.partial(use, client, getattr(client, name))), len(were_failed)
        assert errors == {"the handler's"}


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_a_signals_handler_may_wait_for_other_threads_calls_at_any_step_of_a_call(new_client):
    client, have_ended = new_client(), []

    def handler():
        have_ended.append(all_end(client.collections))

    while at_step(len(have_ended), handler, client.collections):
        assert all(have_ended), len(have_ended)
    client.close()


def test_ids_that_raise_system_exit_end_their_call_and_no_other(new_client):
    class Ids:
        def __iter__(self):
            sys.exit(3)

    def use():
        with pytest.raises(SystemExit):
            client.collection("any").get(Ids())
        client.collections()
        client.close()

    client = new_client()
    assert all_end(use)


def test_an_id_that_repeats_across_batches_ends_with_its_last_vector(client):
    points = client.create("repeats", dim=1)
    points.upsert([*range(1000), 0], np.arange(1001)[:, None])
    assert points.get([0]).vectors.tolist() == [[1000]]


@pytest.mark.parametrize(
    ("ids", "vectors"),
    [([-1], [[0]]), (np.array([0.5]), [[0]]), ([1, 2], [[0]]), ([1], [0]), ([1], [[np.nan]])],
)
def test_arrays_that_make_no_sense_are_rejected_before_anything_is_sent(client, ids, vectors):
    with pytest.raises(ValueError):
        client.collection("absent").upsert(ids, vectors)


@pytest.mark.parametrize(
    "ids",
    [
        [True, False],
        pd.Series([3, 9]) > 7,
        pa.array([True, False]),
        np.array([True, 5], dtype=object),
        pd.DataFrame([8, 9]),
        pd.DataFrame({"id": ["hat"]}),
        pa.table({"id": [8]}),
        {"id": [8, 9]},
        np.ma.array([8, 9], mask=[False, True]),
        b"12",
        bytearray(b"12"),
        memoryview(b"12"),
        ["hat", "caf\udce9"],
        ["hat", ""],
        ["hat", "é" * 257],
    ],
    ids=lambda ids: type(ids).__name__,
)
def test_what_is_no_list_of_ids_is_rejected_before_anything_is_sent(client, ids):
    with pytest.raises((ValueError, TypeError)) as raised:
        client.collection("absent").delete(ids)
    assert "UTF-8: surrogates" not in str(raised.value), "it was found only as a batch was sent"


def test_a_member_of_a_string_enum_is_the_id_that_it_equals(client):
    sku = enum.Enum("Sku", {"HAT": "hat"}, type=str)
    points = client.create("enums", 1, id_type="string")
    points.upsert([sku.HAT, "cap"], [[0], [1]])
    assert points.get(["hat"]).ids.tolist() == ["hat"]
    assert points.search(id=sku.HAT).ids.tolist() == ["cap"]
    with pytest.raises(TypeError):
        points.search(id=True)


def test_a_bad_row_late_in_an_upload_says_which_rows_were_saved(client):
    points, vectors = client.create("zero", dim=8, metric="cosine"), random_vectors(1500)
    vectors[-1] = 0
    with pytest.raises(trellis.WriteRefused, match="id 1499") as raised:
        points.upsert(range(1500), vectors)
    error = pickle.loads(pickle.dumps(raised.value))
    assert_array_equal(error.refused, range(1000, 1500))
    assert_array_equal(points.get(range(1500)).ids, error.saved)


def test_an_error_has_the_servers_code_and_advice(client):
    client.create("dropped", dim=1).drop()
    assert "dropped" not in [collection.name for collection in client.collections()]
    with pytest.raises(trellis.TrellisError, match="create it") as raised:
        client.collection("dropped").upsert([1], [[1]])
    assert raised.value.code == "not_found"


def test_the_asyncio_client_runs_calls_side_by_side(cluster):
    async def run():
        async with trellis.AsyncClient(cluster.urls[1]) as client:
            points = await client.create("async", dim=1)
            await asyncio.gather(*(points.upsert([id], [[id]]) for id in range(20)))
            return await points.search([7.1], k=2, deadline=PATIENCE_S, trace=True)

    hits = asyncio.run(run())
    assert hits.ids.tolist() == [7, 8] and hits.trace.servers


def test_a_secured_cluster_needs_both_its_authority_and_a_key(secured):
    with secured.client() as client:
        client.create("secret", dim=1).upsert([1], [[1]])
    with pytest.raises(trellis.TrellisError, match="CERTIFICATE_VERIFY_FAILED"):
        trellis.Client(secured.urls, api_key=secured.api_key)
    with pytest.raises(trellis.TrellisError) as raised:
        trellis.Client(secured.urls, ca=secured.ca, api_key="wrong")
    assert raised.value.code == "unauthenticated"


def test_a_running_client_follows_a_change_of_authority(secured):
    with secured.client() as client:
        points = client.create("c", dim=1)
        secured.command("down")
        shutil.rmtree(secured.directory / "certs")
        certs = [TRELLIS, "certs", "--dir", secured.directory / "certs", "127.0.0.1"]
        subprocess.run(certs, check=True)
        secured.command("start")
        points.upsert([1], [[1]])


def test_the_example_draws_similar_images(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("TRELLIS_URL", cluster.urls[0])
    example = ROOT / "clients/python/examples/similar_images.py"
    subprocess.run([sys.executable, example, "--images", "1000"], cwd=tmp_path, check=True)
    assert len(Image.open(tmp_path / "similar.png").getcolors(1 << 16)) > 100
