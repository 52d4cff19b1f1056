"""A backup goes round one server's fault."""

import contextlib
import fcntl
import signal
import socket

import pytest
from lab import Lab, old_build, points, promised, run, within

from harness import TRELLIS, eventually, random_vectors


def load_five(lab: Lab) -> None:
    """Each server gets partitions to copy, since a backup deals them evenly."""
    lab.up(5, f"--backups={lab.directory}/backups")
    lab.load(random_vectors(20_000))


def broken_place(lab: Lab):
    """A loop of links fails every read."""
    (broken := lab.directory / "broken").mkdir()
    (broken / "c").symlink_to("c")
    return broken


@contextlib.contextmanager
def held_backup(lab: Lab, *flags: str):
    """A backup that is copying throughout the block, and must succeed after it."""
    assert lab.succeeds("backup", "create")
    # A lease holds up a server that reads the last backup. SIGURG, which tells of that, is ignored.
    held = [
        lab.cleanup.enter_context(path.open()) for path in lab.directory.glob("backups/c/data/*/*")
    ]
    for file in held:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    command = lab.begin("backup", "create", *flags)
    eventually(lambda: any(fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK for file in held))
    yield
    for file in held:
        file.close()
    promised(within(90, lambda: command.poll() is not None))
    promised(command.returncode == 0, command.stdout.read())
    promised(len(list(lab.directory.glob("backups/c/*Z.json"))) == 2)
    promised(lab.succeeds("backup", "verify", f"--backups={lab.directory}/backups", via=1))


def test_a_backup_does_not_wait_for_a_server_that_falls_silent_while_it_copies(lab):
    load_five(lab)
    with held_backup(lab):
        lab.cleanup.enter_context(lab.paused(3))


def test_a_backup_outlives_the_server_that_was_called(lab):
    load_five(lab)
    with held_backup(lab):
        lab.kill(0)


def test_a_backup_begins_though_the_called_server_cannot_describe_the_collection(lab):
    lab.up(3, f"--backups={lab.directory}/backups")
    lab.create()
    lab.await_whole()
    lab.cut((0, 1), (0, 2))
    promised(lab.succeeds("backup", "create"))


@pytest.mark.parametrize("is_long", [False, True])
def test_a_backup_outlives_the_called_servers_way_to_its_place(lab, is_long):
    load_five(lab)
    (way := lab.directory / "way").symlink_to("backups")
    (lab.directory / "backups").mkdir(exist_ok=True)
    lab.flags[-1] = f"--backups={way}"
    lab.restart(0)
    lab.await_ready(0)
    lab.await_whole()
    with held_backup(lab, "--patience-s=15"):
        (turned := lab.directory / "turned").symlink_to(broken_place(lab))
        turned.rename(way)
        if is_long:
            promised(within(40, lambda: "a backup failed" in lab.log(0).read_text()))


def test_a_backup_outlives_a_server_that_cannot_reach_its_place(lab):
    load_five(lab)
    # Each partition still has a server that is sound.
    lab.flags[-1] = f"--backups={broken_place(lab)}"
    for server in [3, 4]:
        lab.restart(server)
        lab.await_whole()
    promised(lab.succeeds("backup", "create"))


def test_a_backup_goes_to_the_place_that_most_servers_share_or_fails(lab):
    lab.up(3, shared := f"--backups={lab.directory}/backups")
    lab.load(random_vectors(20_000))
    lab.create("small")

    def unmount(server):
        lab.flags[-1] = f"--backups={lab.directory}/empty-{server}"
        lab.restart(server)
        lab.await_ready(server)
        lab.await_whole()

    unmount(2)
    for name in ["c", "small"]:
        for via in [0, 2]:
            promised(lab.succeeds("backup", "create", name=name, via=via))
            promised(lab.succeeds("backup", "verify", shared, name=name))
    unmount(1)
    command = lab.begin("backup", "create", via=1)
    promised("is not shared" in command.stdout.read() and command.wait() == 1)
    promised(not list(lab.directory.glob("empty-*/*/*")))


@pytest.mark.parametrize("odd", range(3))
def test_a_backup_of_one_partition_does_not_go_to_the_called_servers_empty_mount(lab, odd):
    lab.up(3, shared := f"--backups={lab.directory}/backups")
    lab.create()
    lab.flags[-1] = f"--backups={lab.directory}/empty"
    lab.restart(odd)
    lab.await_ready(odd)
    lab.await_whole()
    promised(lab.succeeds("backup", "create", via=odd))
    promised(lab.succeeds("backup", "verify", shared))


def test_a_backup_of_one_partition_begins_beside_a_hung_or_dead_server(lab):
    lab.up(3, shared := f"--backups={lab.directory}/backups")
    lab.create()
    lab.await_whole()
    with lab.paused(2):
        promised(lab.succeeds("backup", "create"))
    lab.kill(2)
    promised(lab.succeeds("backup", "create"))
    promised(lab.succeeds("backup", "verify", shared))


@pytest.mark.parametrize("via", [0, 2])
def test_a_backup_goes_round_a_server_to_which_s3_is_silent(lab, s3, monkeypatch, via):
    for name, value in s3.items():
        monkeypatch.setenv(name, value)
    lab.up(3, "--backups=s3://lake/backups")
    lab.load(random_vectors(20_000))
    silent = lab.cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{silent.getsockname()[1]}")
    lab.restart(2)
    lab.await_ready(2)
    lab.await_whole()
    monkeypatch.setenv("AWS_ENDPOINT_URL", s3["AWS_ENDPOINT_URL"])
    promised(lab.succeeds("backup", "create", via=via))
    promised(lab.succeeds("backup", "verify", lab.flags[-1]))


@pytest.mark.parametrize("format", [8, 9])
def test_an_earlier_releases_backups_and_exports_restore_during_and_after_an_upgrade(lab, format):
    old = old_build("5b5237a6") if format == 8 else old_build("fcdde5a4")
    place = f"--backups={lab.directory}/backups"
    lab.up(3, place, "--finalize-after-s=1", program=old)
    run(old, "settings", "--hold-format=true", f"--url={lab.url()}")
    lab.create(fields={"n": "integer"})
    rows = {"c": points(range(50), lambda id: {"n": id})}
    if has_versions := format == 9:
        lab.create("named", vectors={"title": {"dim": 1}}, sparse_vectors={"words": {}})
        named = {"title": [3], "words": {"indices": [4], "values": [5]}}
        rows["c"] = [point | {"version": 1} for point in rows["c"]]
        rows["named"] = [point | {"vectors": named} for point in rows["c"]]

    def contents(name):
        kept = ["id", "vector", "vectors", "payload", "version"]
        found = lab.ask("get", name, ids=list(range(100)))["points"]
        return [[point.get(member) for member in kept] for point in found]

    for name, own in rows.items():
        lab.save("upsert", own, name)
        if has_versions:
            lab.ask("delete", name, ids=[99], versions=[2])
        assert lab.succeeds("backup", "create", name=name, program=old)
        assert lab.succeeds("export", f"{name}.parquet", name=name, program=old)
    lab.program = TRELLIS
    for server in range(3):
        lab.restart(server)
        lab.await_ready(0, 1, 2)

    def comes_back(name, copy):
        is_restored = lab.succeeds("backup", "restore", place, f"--as={copy}", name=name)
        assert lab.succeeds("import", f"{name}.parquet", name=f"{copy}-import") == is_restored
        if not is_restored:
            promised(lab.call("GET", f"/v1/collections/{copy}")[0] == 404)
            return False
        promised(contents(copy) == contents(f"{copy}-import") == contents(name))
        if has_versions:
            [late] = lab.ask("upsert", copy, points=[rows[name][0] | {"id": 99}])["results"]
            promised(late["code"] == "stale")
        return True

    promised(comes_back("c", "held"))
    # Format 9 cannot hide a collection that takes upserts.
    promised(not has_versions or not comes_back("named", "held-named"))
    run(TRELLIS, "settings", "--hold-format=false", f"--url={lab.url()}")
    eventually(lambda: lab.status()["format"] >= 10)
    for name in rows:
        promised(comes_back(name, f"finalized-{name}"))
