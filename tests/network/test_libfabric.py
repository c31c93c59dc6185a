#!/usr/bin/env python3
"""Faults under libfabric. Its `udp;ofi_rxd` provider stands in for RDMA, since a firewall can tell its packets apart."""

import os
import re
import time
import unittest
from collections.abc import Callable

import rig
from test_faults import ERROR_S, JobTest

OWN_PORTS = "10000-10999"
PROVIDERS_PACKETS = f"udp dport != {OWN_PORTS}"


def on(provider: str) -> Callable[[rig.Network], None]:
    return lambda _: os.environ.update(SHOAL_TRANSPORT=f"ofi:{provider}", SHOAL_PORTS=OWN_PORTS)


class FallingBack(JobTest):
    def news(self) -> list[str]:
        return re.findall("now goes by TCP|carries data again", self.outcome.output)

    def test_transposes_fall_back_to_tcp_and_return_when_the_path_heals(self) -> None:
        def fault(network: rig.Network) -> None:
            time.sleep(1)
            network.drop(PROVIDERS_PACKETS)
            time.sleep(6)
            network.heal()
            time.sleep(ERROR_S)

        self.run_job(2, 1, "transposes-until-go", fault, on("udp;ofi_rxd"))
        self.assert_transposes_hardly_stall(range(2))
        self.assertEqual(self.news(), ["now goes by TCP", "carries data again"])

    def test_a_path_that_is_broken_one_way_before_its_first_use_costs_only_time(self) -> None:
        def fault(network: rig.Network) -> None:
            network.black_hole([1], [0], PROVIDERS_PACKETS, both_ways=False)

        self.run_job(2, 2, "transposes 5", fault, on("udp;ofi_rxd"))
        self.assert_transposes_hardly_stall(range(4))
        self.assertEqual(self.news(), ["now goes by TCP"])

    def test_a_link_that_is_slow_for_a_while_costs_no_error_and_no_device(self) -> None:
        def fault(network: rig.Network) -> None:
            time.sleep(1)
            network.throttle(0, "1mbit")
            time.sleep(45)
            network.heal()
            time.sleep(15)

        self.run_job(2, 4, "transposes-until-go", fault, on("net;ofi_rxm"), limit_s=120)
        self.assertEqual([event.text for event in self.events("outcome")], [""] * 8)
        self.assertNotIn("has lost RDMA", self.outcome.output)


class Failing(JobTest):
    def assert_survivors_go_on(self, provider: str, fault: Callable[[rig.Network], None]) -> None:
        self.run_job(3, 1, "legs", fault, on(provider))
        self.assert_all_fail_in_time("error", range(2))
        self.assert_finishers(range(2))

    def test_a_host_loses_power_under_the_tcp_provider(self) -> None:
        self.assert_survivors_go_on("tcp", lambda network: network.power_off([2]))

    def test_a_host_loses_power_under_the_udp_provider(self) -> None:
        self.assert_survivors_go_on("udp;ofi_rxd", lambda network: network.power_off([2]))


if __name__ == "__main__":
    unittest.main()
