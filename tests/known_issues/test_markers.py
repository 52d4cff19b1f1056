"""The marker, in its default place: beside the mount point of each server's volume."""

import signal
import time

from lab import points, run, within

from harness import eventually


def up(lab, count=3):
    lab.marker_dir = None
    for server in range(count):
        lab.add_volume(server, mib=384)
    lab.up(count)
    lab.create()
    lab.save("upsert", points([1]))


def found(lab):
    return lab.post("get", {"ids": [2]})[1].get("points")


def save_a_point_and_roll_server_0_back(lab):
    """Only server 1 has the point then, and all are stopped."""
    time.sleep(3)
    with lab.paused(2):
        lab.snapshot(0)
        lab.processes[2].kill()
    lab.kill(2)
    lab.save("upsert", points([2]))
    lab.kill(0, 1)
    lab.roll_back(0)


def assert_server_0_waits_until_server_1_is_back(lab, bring_back):
    assert not within(15, lambda: found(lab) == [])
    assert "its disk is older than its marker" in str(lab.status(via=2)["warnings"])
    bring_back()
    lab.start(1)
    eventually(lambda: found(lab))


def test_a_directory_that_was_moved_aside_vouches_for_no_old_disk(lab):
    up(lab)
    save_a_point_and_roll_server_0_back(lab)
    aside = lab.data(1).rename(lab.volume(1) / "aside")
    for server in range(3):
        lab.start(server)

    def bring_back():
        lab.wipe(1)
        aside.rename(lab.data(1))

    assert_server_0_waits_until_server_1_is_back(lab, bring_back)


def test_a_false_order_to_end_a_wait_lets_no_old_disk_in(lab):
    up(lab)
    save_a_point_and_roll_server_0_back(lab)
    lab.start(0)
    lab.start(2)
    lab.waive("end-wait", [0, 2], without=[1])
    assert_server_0_waits_until_server_1_is_back(lab, lambda: None)


def test_an_operator_can_go_on_from_snapshots_of_all_volumes(lab):
    up(lab)
    lab.kill(0, 1, 2)
    for server in range(3):
        lab.snapshot(server)
        lab.start(server)
    lab.await_whole()
    lab.save("upsert", points([2]))
    lab.kill(0, 1, 2)
    for server in range(3):
        lab.roll_back(server)
        lab.start(server)
    eventually(lambda: "`trellis revive`" in str(lab.status()["warnings"]))
    run(lab.program, "revive", "--url", lab.url())
    for _ in range(2):
        lab.await_whole()
        assert [point["id"] for point in lab.ask("get", ids=[1, 2])["points"]] == [1]
        for server in range(3):
            lab.restart(server)


def test_a_hung_marker_device_stops_no_server(lab):
    lab.add_volume("markers", mib=64)
    lab.marker_dir = str(lab.volume("markers"))
    lab.up(3)
    lab.create()
    assert len(list(lab.volume("markers").glob("marker-*"))) == 3
    with lab.hung("markers"):
        lab.kill(2)
        lab.save("upsert", points([2]))
        lab.start(2)
        lab.await_whole()
        lab.processes[0].send_signal(signal.SIGTERM)
        assert lab.processes[0].wait(60) == 0
