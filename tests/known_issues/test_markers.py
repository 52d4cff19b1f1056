"""The marker, in its default places."""

import signal
import time
from pathlib import Path

import pytest
from lab import Lab, points, run, within

from harness import eventually


@pytest.fixture(autouse=True)
def home(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HOME", str(tmp_path / "home"))


def up(lab, count=3, marker_dir: str | None = None):
    lab.marker_dir = marker_dir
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


@pytest.mark.parametrize("place", ["restored", "far/away"])
def test_an_old_disk_is_known_at_another_path(lab: Lab, place: str) -> None:
    up(lab)
    save_a_point_and_roll_server_0_back(lab)
    mount_point = lab.directory / place
    mount_point.mkdir(parents=True)
    run("mount", "--bind", lab.volume(0), mount_point)
    lab.cleanup.callback(run, "umount", "--lazy", mount_point)
    lab.moved[0] = mount_point / "data"
    lab.start(0)
    lab.start(2)
    lab.waive("end-wait", [0, 2], without=[1])
    assert not within(15, lambda: found(lab) == [])
    assert "its disk is older than its marker" in str(lab.status(via=2)["warnings"])
    lab.start(1)
    # Server 0 is now rebuilt, but on another volume than its own, so it vouches for nobody.
    lab.waive("end-wait", [1], without=[0])
    eventually(lambda: found(lab))


def test_a_copy_that_runs_beside_its_original_does_not_hold_that_back(lab: Lab) -> None:
    up(lab)
    lab.kill(0, 1, 2, number=signal.SIGTERM)
    trial = Lab(lab.directory / "trial")
    trial.directory.mkdir()
    trial.marker_dir, trial.flags, trial.program = None, lab.flags, lab.program
    trial.ports = lab.ports
    for server in range(3):
        trial.add_volume(server, mib=384)
        run("cp", "-a", lab.data(server), trial.data(server))
    lab.cleanup.enter_context(trial.cleanup)

    # The originals hear of nothing while the copies, in another network, get ahead of them.
    for server in range(3):
        lab.start(server)
    lab.await_whole()
    with lab.paused(0), lab.paused(1), lab.paused(2), trial.own_network():
        for server in range(3):
            trial.start(server)
        for server in range(3):
            trial.waive("revive", [server])
        trial.await_whole()
        trial.kill(2)
        trial.save("upsert", points(range(2, 200)), batch=1)
        trial.kill(0, 1)
    lab.kill(0, 1, 2)
    for server in range(3):
        lab.start(server)
    lab.await_whole()
    assert found(lab) == []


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


def test_a_marker_counts_though_its_device_stalls_at_the_start(lab: Lab) -> None:
    up(lab)
    lab.add_volume("markers", mib=64)
    place = f"--marker-dir={lab.volume('markers')}/folder"
    lab.restart(0, place)
    lab.await_whole()
    save_a_point_and_roll_server_0_back(lab)
    lab.wipe(1)
    with lab.hung("markers"):
        lab.start(0, place)
        lab.start(1)
        lab.start(2)
        assert not within(8, lambda: found(lab) == [])
        eventually(lambda: "older than its marker" in str(lab.status(via=2)["warnings"]))
        assert "does not answer" in lab.status()["servers"][0]["no_marker"]
    eventually(lambda: lab.status()["servers"][0].get("no_marker") is None)


def test_status_names_each_server_that_has_no_marker(lab: Lab) -> None:
    up(lab)
    lab.add_volume("markers", mib=64)
    for server, place in enumerate([lab.volume("markers"), lab.volume(1) / "markers", "off"]):
        lab.restart(server, f"--marker-dir={place}")

    def lines() -> list[str]:
        report = run(lab.program, "status", "--url", lab.url())
        return [line for line in report.splitlines() if "no marker" in line]

    lab.await_whole()
    expected = [
        f"Server 1 has no marker to rely on: {lab.volume(1)}/markers is on the data's own disk.",
        "Server 2 has no marker to rely on: it is turned off.",
    ]
    eventually(lambda: lines() == expected)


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
