"""Faults that leave a live majority, which must go on saving writes."""

import itertools
import re
import time

from lab import known_issue, points, promised, within


@known_issue(606)
def test_a_server_that_was_given_up_holds_up_no_restart(lab):
    lab.up(4, "--rebuild-after-s=3")
    lab.create()
    lab.save("upsert", points([1]))
    lab.kill(3)
    time.sleep(15)
    lab.kill(0, 1, 2)
    lab.wipe(2)
    for server in range(3):
        lab.start(server)
    promised(within(20, lambda: lab.saves("upsert", points([2]))))


@known_issue(607)
def test_three_dead_servers_of_nine_stop_no_partition_that_has_its_majority(lab):
    def notaries(server):
        last = re.findall(r"notaries servers=(.*)", lab.log(server).read_text())[-1]
        return map(int, re.findall(r"\d+", last))

    lab.up(9, memory="256MiB")
    for number in range(12):
        lab.create(f"c{number}")
        lab.save("upsert", points([1]), f"c{number}")
    lab.await_whole()
    time.sleep(4)
    replicas = {one["collection"]: set(one["replicas"]) for one in lab.status()["partitions"]}
    via, dead, name = next(
        (server, dead, name)
        for server in range(9)
        for dead in itertools.combinations(notaries(server), 3)
        for name, holders in replicas.items()
        if server in holders and len(holders - set(dead)) == 2
    )
    lab.kill(*dead)
    time.sleep(3)
    promised(within(20, lambda: lab.saves("upsert", points([2]), name, via)))
