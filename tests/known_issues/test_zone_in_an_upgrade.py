"""The loss of a zone before an upgrade is finalized."""

import time

import pytest
from lab import old_build, promised, within

from harness import TRELLIS


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_six_of_nine_servers_restart_soon_after_a_zone_has_died(lab, is_upgraded):
    def start(server):
        lab.start(server, f"--zone=z{server % 3}")

    lab.up(3, memory="256MiB", program=old_build("fcdde5a4"))
    if is_upgraded:
        lab.program = TRELLIS
    for server in range(9):
        if server < 3:
            lab.kill(server)
        lab.ports[server] = 25_000 + server
        start(server)
        lab.await_ready(server)
    lab.create()
    lab.await_whole()
    time.sleep(3)
    lab.kill(2, 5, 8)
    time.sleep(4)
    rest = [0, 1, 3, 4, 6, 7]
    lab.kill(*rest)
    for server in rest:
        start(server)
    promised(within(15, lambda: lab.is_ready(*rest)))
