"""A backup goes round one server's fault."""

import fcntl
import signal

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
