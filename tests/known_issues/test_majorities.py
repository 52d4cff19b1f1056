"""What a live majority of servers should be able to do."""

import re
import signal
import time

from lab import known_issue, old_build, points, promised, within

from harness import TRELLIS, eventually, random_vectors


@known_issue(606)
def test_a_server_that_was_away_while_the_cluster_grew_waits_for_no_dead_one(lab):
    lab.up(3)
    lab.create()
    lab.kill(2)
    for server in [3, 4, 5]:
        lab.start(server, join=[lab.address(0)])
        lab.await_ready(server)
    time.sleep(15)
    lab.kill(1)
    lab.start(2)
    promised(within(20, lambda: lab.saves("upsert", points([1]))))


def test_a_partition_with_two_replicas_saves_though_three_of_nine_servers_are_dead(lab):
    lab.up(9, memory="256MiB")
    lab.create()
    lab.await_whole()
    time.sleep(5)
    [replicas] = [set(partition["replicas"]) for partition in lab.status()["partitions"]]
    via = min(replicas)
    latest = re.findall(r"notaries servers=(.*)", lab.log(via).read_text())[-1]
    notaries = set(map(int, re.findall(r"\d+", latest)))
    lab.kill(min(notaries & replicas), *sorted(notaries - replicas)[:2])
    time.sleep(3)
    promised(within(20, lambda: lab.saves("upsert", points([1]), via=via)))


def test_two_servers_of_three_create_a_collection_after_they_have_restarted(lab):
    lab.up(3)
    lab.create("before")
    lab.await_whole()
    lab.kill(2)
    for server in [0, 1]:
        lab.kill(server, number=signal.SIGTERM)
        lab.start(server)
        lab.await_ready(0, 1)
    lab.create()
    lab.save("upsert", points([1]))
    lab.start(2)
    lab.await_whole()


def test_two_servers_of_three_take_an_import(lab):
    lab.up(3)
    lab.kill(2)
    time.sleep(3)
    rows = random_vectors(100).astype("<f4")
    header = b"".join(size.to_bytes(4, "little") for size in rows.shape)
    (lab.directory / "rows.fbin").write_bytes(header + rows.tobytes())
    promised(lab.succeeds("import", "rows.fbin"))
    # Success means that both have the rows, so either can pass them on.
    lab.kill(0, 1)
    for server in [1, 2]:
        lab.start(server)
    lab.waive("end-wait", [1, 2], without=[0])
    assert len(lab.ask("get", via=1, ids=list(range(100)))["points"]) == 100


def test_an_empty_server_says_that_its_cluster_has_an_older_format(lab):
    lab.up(3, program=old_build("d7f54cc"))
    lab.start(3, program=TRELLIS)
    promised(within(10, lambda: "format" in lab.log(3).read_text().partition("\n")[2]))
    assert lab.processes[3].wait(60) != 0
    assert "the cluster is in format 6" in lab.log(3).read_text()


def test_an_empty_server_of_an_old_build_says_that_its_cluster_has_a_newer_format(lab):
    lab.up(3)
    lab.start(3, program=old_build("d7f54cc"))
    assert lab.processes[3].wait(60) != 0
    assert "the cluster is in format" in lab.log(3).read_text()


def test_servers_that_stopped_in_turn_do_without_the_last(lab):
    lab.up(6, memory="256MiB")
    lab.create()
    lab.save("upsert", points([1]))
    time.sleep(3)
    for server in range(6):
        lab.kill(server)
        time.sleep(3)
    for server in range(5):
        lab.start(server)
    promised(within(15, lambda: lab.is_ready(*range(5))))


def test_three_of_four_say_that_they_wait_for_the_last_and_serve_once_it_starts(lab):
    lab.up(4)
    lab.create()
    lab.save("upsert", points([1]))
    time.sleep(3)
    lab.kill(*range(4))
    for server in range(3):
        lab.start(server)
    eventually(lambda: "server 1 takes no part until server 3" in str(lab.status()["warnings"]))
    lab.start(3)
    promised(within(15, lambda: lab.is_ready(*range(4))))


def test_searches_reach_servers_that_move_while_the_metadata_has_no_majority(lab):
    lab.up(7, memory="256MiB")
    lab.create()
    lab.save("upsert", points([1]))
    lab.await_whole()
    lab.kill(2, 3, 4)
    lab.save("upsert", points([2]))
    eventually(lambda: "the metadata has no leader" in str(lab.status()["warnings"]))
    for server in [0, 1]:
        lab.ports[server] += 100
        lab.restart(server)
        lab.await_ready(0, 1)

    def finds_both():
        status, reply = lab.post("search", {"vector": [1, 1], "deadline_ms": 2000}, via=6)
        return status == 200 and len(reply["hits"]) == 2

    eventually(finds_both)
