#!/usr/bin/env python3
"""Which interface packets take, how they are marked, and what happens when one interface of two is cut."""

import os
import re
import sys
import time
import unittest

import rig
from job import Job
from test_faults import ERROR_S, LATE_S, SHRINK_S, STALL_MS, JobTest

RANKS_OWN = f"th sport != {rig.RENDEZVOUS_PORT} th dport != {rig.RENDEZVOUS_PORT}"
FULL = "ip protocol tcp meta length gt 1400"
SYN = "tcp flags & (syn | ack) == syn"
# How long the partners of trials.c's `pairs` compute, and then as long as their own error may take.
PAIRS_S = LATE_S + ERROR_S + 3
# What each further bad link may add to a stall, by docs/design/detours.md.
NEXT_LINK_MS = 3000


def two_rails(shares_subnet):
    return lambda network: network.add_rail(shares_subnet)


def with_settings(**settings):
    return lambda _: os.environ.update(settings)


class Routes(JobTest):
    def assert_each_interface_carries_its_share(self, shares_subnet):
        def count():
            matches = {}

            def prepare(network):
                network.add_rail(shares_subnet)
                for rail, ips in enumerate(network.rails):
                    for host, ip in enumerate(ips):
                        cable, card = rig.port(host, rail), rig.hardware_address(host, rail)
                        matches[f"sent{host}{rail}"] = f"{FULL} iifname {cable}"
                        matches[f"received{host}{rail}"] = f"{FULL} ether daddr {card}"
                        # The kernel sends some resets by its routes.
                        matches[f"stray_from{host}{rail}"] = f"ip saddr {ip} iifname != {cable} tcp flags & rst == 0 {RANKS_OWN}"
                        matches[f"stray_to{host}{rail}"] = f"ip daddr {ip} ether daddr != {card}"

            job = Job(3, 4, "transposes 20", prepare)
            return job.meet(lambda network: network.count(matches), 60), job.network.counts()

        self.outcome, counts = rig.isolated(count)
        self.assertEqual([event.error for event in self.events("outcome")], [0] * 12, self.outcome.output)
        self.assertEqual({name: count for name, count in counts.items() if "stray" in name and count}, {})
        for name in (f"{way}{host}" for way in ("sent", "received") for host in range(3)):
            shares = counts[f"{name}0"], counts[f"{name}1"]
            self.assertGreater(min(shares), sum(shares) / 3, counts)

    def test_on_separate_subnets_each_interface_carries_its_share(self):
        self.assert_each_interface_carries_its_share(shares_subnet=False)

    def test_on_one_subnet_each_interface_carries_its_share(self):
        self.assert_each_interface_carries_its_share(shares_subnet=True)


class Defaults(JobTest):
    """The launcher's own choice of an address is kept from the ranks, as under Slurm."""

    def run_beside_docker(self, setting: str) -> None:
        class Unadvised(Job):
            def command(self, host: int, trial: str) -> list[str]:
                words = super().command(host, trial)
                start = words.index("--") + 1
                return [*words[:start], "env", f"SHOAL_ADDRESS={setting}", *words[start:]]

        def prepare(network: rig.Network) -> None:
            for host in network.hosts:
                # Addresses are listed in the order of their devices, and loopback is the first.
                network.ip(host, "address add 172.17.0.1/16 dev lo")

        self.outcome = rig.isolated(lambda: Unadvised(2, 1, "transposes 1", prepare).meet(None, 60))

    def test_a_first_address_that_leads_nowhere_is_passed_over(self) -> None:
        for setting in "", "10.0.0.0/8":
            self.run_beside_docker(setting)
            self.assertEqual([event.error for event in self.events("outcome")], [0] * 2, self.outcome.output)

    def test_a_failure_at_start_up_names_the_addresses(self) -> None:
        self.run_beside_docker("172.17.0.0/16")
        self.assertRegex(self.outcome.output, r"MPI_Init.*host1 \(172.17.0.1\).*SHOAL_ADDRESS")


class Refusals(JobTest):
    def assert_refused(self, before_launch, words):
        self.run_job(2, 2, "legs", before_launch=before_launch)
        self.assertEqual(self.events("joined"), [])
        self.assertRegex(self.outcome.output, words)
        self.assertTrue(all(self.outcome.statuses), f"not every machine failed: {self.outcome.statuses}")

    def test_interfaces_that_answer_arp_for_each_other(self):
        def prepare(network):
            network.add_rail(shares_subnet=True)
            network.configure(arp_ignore=0)

        self.assert_refused(prepare, "sysctl -w net.ipv4.conf.all.arp_ignore=1")

    def test_nodes_with_unequal_numbers_of_interfaces(self):
        def prepare(network):
            network.add_rail(shares_subnet=False)
            options = network.machine_options
            network.machine_options = lambda host: [word.replace(",eth1", "") if host else word for word in options(host)]

        self.assert_refused(prepare, "MPI_Init.*host0 has 2 and host1 has 1")

    def test_a_congestion_control_that_the_system_lacks(self):
        self.assert_refused(with_settings(SHOAL_CONGESTION="none"), "MPI_Init.*SHOAL_CONGESTION is `none`.*reno")


class Sockets(JobTest):
    def test_a_short_call_connects_and_ends_although_only_marked_packets_pass(self):
        def fault(network):
            network.drop(f"ip dscp != 46 {RANKS_OWN}")
            assert network.flows(0), "the job has no connection"
            for host in network.hosts:
                rig.run(
                    *network.on(
                        host, "ss", "--kill", "--tcp", f"sport != {rig.RENDEZVOUS_PORT} and dport != {rig.RENDEZVOUS_PORT}"
                    )
                )

        self.run_job(2, 2, "chatter", fault, limit_s=ERROR_S + 5)
        self.assertEqual([event.error for event in self.events("outcome")], [0] * 4)

    def observe(self, trial, matches, mtu=1500, **settings):
        """The packets of three seconds of a job, once its start-up has died away, and then its connections."""

        def prepare(network):
            network.set_mtu(mtu)
            os.environ.update(settings)

        def look():
            job = Job(2, 2, trial, prepare)
            assert job.wait_until((job.directory / "ready").exists, 120), job.output()
            time.sleep(3)
            job.network.count(matches)
            time.sleep(3)
            command = "ss", "--no-header", "--oneline", "--numeric", "--tcp", "--info", "state", "established"
            rows = [row for host in job.network.hosts for row in rig.run(*job.network.on(host, *command)).splitlines()]
            return job.network.counts(), [row for row in rows if not re.search(rf":{rig.RENDEZVOUS_PORT}\b", row)]

        return rig.isolated(look)

    def test_datagrams_and_checks_carry_the_class_that_is_set(self):
        kinds = {"datagrams": "ip protocol udp", "checks": SYN, "ends": "tcp flags & rst == rst"}
        matches = {name: f"ip dscp 34 {match}" for name, match in kinds.items()}
        counts, _ = self.observe("stall 1", {**matches, "others": f"ip dscp != 34 {RANKS_OWN}"}, SHOAL_DSCP="34")
        self.assertEqual({name: count > 0 for name, count in counts.items()}, {**dict.fromkeys(kinds, True), "others": False})

    def test_bulk_data_is_unmarked_both_ways_and_has_the_congestion_control_that_is_set(self):
        """Only bulk data fills a jumbo frame. The small lane can fill an ordinary one, when it repeats its datagrams."""
        full = "ip protocol tcp meta length gt 8900"
        matches = {f"plain{host}": f"{full} ip dscp 0 ip saddr {rig.address(host)}" for host in range(2)}
        matches["marked"] = f"{full} ip dscp != 0"
        counts, rows = self.observe("transposes 1000000", matches, mtu=9000, SHOAL_CONGESTION="reno")
        self.assertTrue(counts["plain0"] and counts["plain1"] and not counts["marked"], counts)
        self.assertTrue(rows and all(" reno " in row for row in rows), rows)


class Cuts(JobTest):
    """Host 1 loses one interface of two, which costs only time, or both."""

    def assert_all_pairs_get_through(self, shares_subnet, ways, ranks_each):
        def cut(network):
            network.cut_interface(1, 1, ways)

        self.run_job(2, ranks_each, "pairs", cut, two_rails(shares_subnet), PAIRS_S)
        self.assert_all_succeed_in_time(range(2 * ranks_each), LATE_S)

    def test_on_separate_subnets_pairs_take_the_other_rail(self):
        self.assert_all_pairs_get_through(False, "both", 8)

    def test_on_one_subnet_pairs_take_the_other_rail(self):
        self.assert_all_pairs_get_through(True, "both", 8)

    def test_so_does_a_sender_that_has_computed_behind_a_deaf_interface(self):
        self.assert_all_pairs_get_through(True, "in", 2)

    def test_and_behind_a_mute_interface(self):
        self.assert_all_pairs_get_through(True, "out", 2)

    def assert_transposes_go_on(self, shares_subnet, cut):
        def fault(network):
            cut(network)
            time.sleep(ERROR_S)

        self.run_job(3, 4, "transposes-until-go", fault, two_rails(shares_subnet))
        # The interface is an end of two links, and a call can meet those in turn.
        self.assert_all_succeed_in_time(range(12))
        self.assertLessEqual(max(event.value for event in self.events("outcome")), STALL_MS + NEXT_LINK_MS)

    def test_transposes_go_on_when_the_cable_is_pulled(self):
        self.assert_transposes_go_on(True, lambda _: rig.run("ip", "link", "set", rig.port(1, 1), "down"))

    def test_transposes_go_on_when_the_interface_is_deleted(self):
        self.assert_transposes_go_on(False, lambda network: network.ip(1, "link delete eth1"))

    def test_transposes_go_on_when_it_is_the_first_interface_that_is_cut(self):
        self.assert_transposes_go_on(True, lambda network: network.cut_interface(1, 0))

    def test_a_transpose_fails_everywhere_when_both_are_cut(self):
        def fault(network):
            for rail in range(2):
                network.cut_interface(1, rail)

        survivors = [*range(4), *range(8, 12)]
        self.run_job(3, 4, "transposes 1000000", fault, two_rails(True))
        self.assert_all_fail_in_time("outcome", range(12))
        self.assert_one_shrink_each(range(12), SHRINK_S)
        sizes = {event.rank: event.value for event in self.events("shrink") if not event.error}
        self.assertEqual(sizes, dict.fromkeys(survivors, len(survivors)))


if __name__ == "__main__":
    if rig.obstacle():
        print(f"SKIPPED, so interfaces and marks are untested: {rig.obstacle()}", file=sys.stderr)
    unittest.main()
