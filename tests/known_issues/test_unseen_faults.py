"""Faults that look harmless to every server. No server here has a marker."""

import copy
import time

from hardships import SlowLink
from lab import Lab, known_issue, points, promised, within
from test_markers import found, save_a_point_and_roll_server_0_back, up

from harness import PATIENCE_S


def promise_that_the_point_is_not_called_absent(lab: Lab) -> None:
    promised(not within(PATIENCE_S, lambda: found(lab) == []))


@known_issue(104)
def test_a_directory_that_was_moved_aside_lets_in_no_old_disk_without_a_marker(lab: Lab) -> None:
    up(lab, marker_dir="off")
    save_a_point_and_roll_server_0_back(lab)
    lab.data(1).rename(lab.volume(1) / "aside")
    for server in range(3):
        lab.start(server)
    promise_that_the_point_is_not_called_absent(lab)


@known_issue(109)
def test_old_disks_without_markers_do_not_vouch_for_each_other(lab: Lab) -> None:
    up(lab, 6, marker_dir="off")
    knower = max(lab.status()["partitions"][0]["replicas"])
    old = [server for server in lab.ports if server != knower]
    lab.kill(*lab.ports)
    for server in old:
        lab.snapshot(server)
    for server in lab.ports:
        lab.start(server)
    lab.await_whole()
    lab.save("upsert", points([2]))
    lab.kill(*lab.ports)
    for server in old:
        lab.roll_back(server)
        lab.start(server)
    promise_that_the_point_is_not_called_absent(lab)


@known_issue(115)
def test_a_false_order_to_end_a_wait_lets_in_no_old_disk_without_a_marker(lab: Lab) -> None:
    up(lab, marker_dir="off")
    save_a_point_and_roll_server_0_back(lab)
    lab.start(0)
    lab.start(2)
    lab.waive("end-wait", [0, 2], without=[1])
    promise_that_the_point_is_not_called_absent(lab)


@known_issue(351)
def test_an_upsert_that_a_proxy_held_back_undoes_no_later_delete(lab: Lab) -> None:
    lab.up(1)
    lab.create()
    link = SlowLink(lab, 0)
    caller = copy.copy(lab)
    caller.ports = {0: link.port}
    with link.stalled:
        receive = caller.send("POST", "/v1/collections/c/upsert", {"points": points([2])})
        # By now the caller has given up.
        time.sleep(2)
        lab.save("delete", [2])
    receive()
    promised(not lab.ask("get", ids=[2])["points"])
