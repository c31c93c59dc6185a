#!/usr/bin/env python3
"""What start-up measures where a host has several nodes. Busy cores can only lower a rate, so only its ceiling is held."""

import re
import subprocess
import unittest

import rig
from job import BUILD, START_S

PORT_MBIT = 80


def planned_mbit(hosts: int, layout: str) -> float:
    """The rate for each node with which a job plans."""
    network, shoal = rig.Network(hosts), BUILD / "prefix/bin/shoal"
    bench = [shoal, "bench", "main", "--steps", 1, "--rounds", 1, "--transpose", "4KiB"]
    launchers = []
    for host in network.hosts:
        network.throttle(host, f"{PORT_MBIT}mbit")
        command = network.named(host, shoal, "run", *network.machine_options(host), "--layout", layout, "--", *bench)
        launchers.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True))
    output = "".join(launcher.communicate(timeout=START_S)[0] for launcher in launchers)
    rate = re.search(r"link_bytes_per_ms=(\d+)", output)
    assert rate and not any(launcher.returncode for launcher in launchers), output
    return int(rate[1]) / 125


@unittest.skipIf(rig.obstacle(), rig.obstacle())
class SharedPorts(unittest.TestCase):
    def test_nodes_of_one_host_plan_for_their_share_of_its_port_and_not_for_loopback(self) -> None:
        # The share is 15/64, and a disturbed timing can add half.
        self.assertLess(rig.isolated(planned_mbit, 2, "8x1"), PORT_MBIT * 2 / 3)


if __name__ == "__main__":
    unittest.main()
