"""A backup goes round one server's fault."""

import fcntl
import signal
import socket

import pytest
from lab import Lab, promised, within

from harness import eventually, random_vectors


def load_five(lab: Lab) -> None:
    """Each server gets partitions to copy, since a backup deals them evenly."""
    lab.up(5, f"--backups={lab.directory}/backups")
    lab.load(random_vectors(20_000))


def test_a_backup_does_not_wait_for_a_server_that_falls_silent_while_it_copies(lab):
    load_five(lab)
    assert lab.succeeds("backup", "create")
    # A lease holds up a server that reads the last backup. SIGURG, which tells of that, is ignored.
    held = [
        lab.cleanup.enter_context(path.open()) for path in lab.directory.glob("backups/c/data/*/*")
    ]
    for file in held:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    command = lab.begin("backup", "create")
    eventually(lambda: any(fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK for file in held))
    with lab.paused(3):
        for file in held:
            file.close()
        promised(within(90, lambda: command.poll() is not None) and command.returncode == 0)


def test_a_backup_outlives_a_server_that_cannot_reach_its_place(lab):
    load_five(lab)
    # A loop of links fails every read. Each partition still has a server that is sound.
    (broken := lab.directory / "broken").mkdir()
    (broken / "c").symlink_to("c")
    lab.flags[-1] = f"--backups={broken}"
    for server in [3, 4]:
        lab.restart(server)
        lab.await_whole()
    promised(lab.succeeds("backup", "create"))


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
