#!/usr/bin/env python3
"""Faults that only a real network stack shows. The limits are the promises', but a shrink after one loss gets 10 s."""

import re
import signal
import subprocess
import sys
import time
import unittest

import rig
from job import Job

ERROR_S, SHRINK_S = 10, 30
STALL_MS = 5000
# As in trials.c.
LATE_S = 12
PROC_FAILED, REVOKED = 101, 103
# How long a test waits before it calls a rank hung.
PATIENCE_S = ERROR_S + SHRINK_S + 5


@unittest.skipIf(rig.obstacle(), rig.obstacle())
class JobTest(unittest.TestCase):
    def run_job(self, hosts, ranks_each, trial, fault=None, before_launch=None, limit_s=PATIENCE_S):
        self.outcome = rig.isolated(lambda: Job(hosts, ranks_each, trial, before_launch).meet(fault, limit_s))
        self.assertEqual(self.events("wrong"), [])
        if fault:
            self.assertIsNotNone(self.outcome.fault_s, f"the job never got ready: {self.outcome.output}")

    def events(self, name):
        return [event for event in self.outcome.events if event.name == name]

    def assert_all_fail_in_time(self, name, ranks):
        firsts = {event.rank: event for event in reversed(self.events(name))}
        self.assertEqual(sorted(firsts), list(ranks), "the other ranks never returned")
        for event in firsts.values():
            self.assertIn(event.error, (PROC_FAILED, REVOKED), event)
            self.assertGreaterEqual(event.exit_s, self.outcome.fault_s, event)
            self.assertLessEqual(event.exit_s - max(event.entry_s, self.outcome.fault_s), ERROR_S, event)

    def assert_all_succeed_in_time(self, ranks: range, late_s: float = 0) -> None:
        outcomes = self.events("outcome")
        self.assertEqual(sorted((event.rank, event.text) for event in outcomes), [(rank, "") for rank in ranks])
        for event in outcomes:
            self.assertLessEqual(event.exit_s - max(event.entry_s, self.outcome.fault_s + late_s), ERROR_S, event)

    def assert_transposes_hardly_stall(self, ranks: range) -> None:
        self.assert_all_succeed_in_time(ranks)
        self.assertLessEqual(max(event.value for event in self.events("outcome")), STALL_MS)

    def assert_one_shrink_each(self, ranks, limit_s):
        shrinks = self.events("shrink")
        self.assertEqual(sorted(event.rank for event in shrinks), list(ranks))
        self.assertLessEqual(max(event.exit_s for event in shrinks) - max(event.entry_s for event in shrinks), limit_s)

    def assert_finishers(self, ranks):
        finishers = sorted((event.rank, event.value) for event in self.events("finished"))
        self.assertEqual(finishers, [(rank, len(ranks)) for rank in ranks], self.events("error")[:1])


class Faults(JobTest):
    def test_messages_inside_a_node_do_not_put_off_the_error_of_a_link_that_loses_tcp(self):
        self.run_job(2, 2, "chatter", lambda network: network.drop("ip protocol tcp"), limit_s=ERROR_S + 5)
        self.assert_all_fail_in_time("outcome", range(4))

    def test_a_wildcard_receive_gets_its_message_round_a_link_that_loses_large_packets(self):
        def fault(network):
            network.black_hole([3], [0], "meta length gt 1400", both_ways=False)

        self.run_job(4, 2, "serve", fault, limit_s=ERROR_S + 5)
        self.assert_all_succeed_in_time(range(8))

    def test_a_host_that_can_send_no_large_packet_ends_a_wildcard_receive(self) -> None:
        def fault(network: rig.Network) -> None:
            network.black_hole([3], [0, 1, 2], "meta length gt 1400", both_ways=False)

        self.run_job(4, 2, "serve", fault, limit_s=ERROR_S + 5)
        self.assert_all_fail_in_time("outcome", range(8))

    def test_a_host_that_gets_no_large_packet_is_left_out(self) -> None:
        def fault(network: rig.Network) -> None:
            network.black_hole([0, 1, 2], [3], "meta length gt 1400", both_ways=False)

        self.run_job(4, 2, "legs", fault)
        self.assert_all_fail_in_time("error", range(8))
        self.assert_finishers(range(6))

    def test_transposes_go_round_a_link_that_loses_jumbo_frames_and_back_when_it_heals(self) -> None:
        def fault(network: rig.Network) -> None:
            time.sleep(1)
            network.black_hole([0], [1], "meta length gt 8000", both_ways=False)
            time.sleep(ERROR_S)
            network.heal()
            time.sleep(6)

        self.run_job(3, 2, "transposes-until-go", fault, before_launch=lambda network: network.set_mtu(9000))
        self.assert_transposes_hardly_stall(range(6))
        news = re.findall("by way of node host2|carries data again", self.outcome.output)
        self.assertEqual(news, ["by way of node host2", "carries data again"])

    def test_transposes_outlive_the_hosts_that_relay_them(self) -> None:
        """Only hosts 0 and 1 transpose, while the others sleep. At first only host 2 reaches both."""

        def fault(network: rig.Network) -> None:
            network.black_hole([0], [1, 3])
            time.sleep(5)
            network.heal()
            network.black_hole([0], [1])
            network.power_off([2])
            time.sleep(ERROR_S)

        self.run_job(4, 2, "transposes-until-go 4", fault)
        self.assert_transposes_hardly_stall(range(4))
        self.assertIn("by way of node host2", self.outcome.output)

    def test_crash_in_a_short_cut(self) -> None:
        def fault(network: rig.Network) -> None:
            network.black_hole([0], [1])
            network.signal([1], signal.SIGKILL, "network-trials")
            time.sleep(4)
            network.heal()
            network.unplugged.add(1)  # Its ranks are not waited for.

        self.run_job(2, 2, "legs", fault)
        self.assert_finishers(range(2))

    def test_a_signal_ends_a_launcher_whose_news_nobody_hears(self) -> None:
        def fault(network: rig.Network) -> None:
            network.power_off([1])
            network.signal([0], signal.SIGKILL, "network-trials")
            time.sleep(3)
            network.signal([0], signal.SIGTERM)

        self.run_job(2, 1, "legs", fault, limit_s=20)
        self.assertIsNotNone(self.outcome.statuses[0])

    def test_stuck_flows_are_replaced_without_an_error(self):
        def fault(network):
            assert network.stick_flows(0), "the job has no connection"

        self.run_job(2, 1, "legs", fault, limit_s=ERROR_S + 5)
        self.assertEqual(self.events("error"), [])
        self.assert_finishers(range(2))

    def test_a_firewall_that_rejects_lets_only_the_majority_go_on(self):
        self.run_job(5, 1, "legs", lambda network: network.reject([0, 1]))
        self.assert_all_fail_in_time("error", range(5))
        self.assert_finishers([2, 3, 4])
        self.assert_one_shrink_each(range(5), SHRINK_S)

    def test_a_process_that_has_no_descriptor_left_takes_no_link_for_broken(self):
        self.run_job(3, 2, "no-files")
        self.assertEqual([(event.error, event.text) for event in self.events("outcome")], [(0, "")] * 6)

    def test_a_process_that_has_no_descriptor_left_finds_a_cut_link_while_its_peer_computes(self):
        # By then its own part has been acknowledged, so no data is on the link.
        delay_s = 3

        def fault(network):
            time.sleep(delay_s)
            network.drop("ip protocol tcp")

        self.run_job(2, 1, "no-files-anywhere", fault, limit_s=ERROR_S)
        ends = [event for event in self.events("outcome") if event.rank == 0]
        self.assertEqual([event.error for event in ends], [PROC_FAILED])
        self.assertLessEqual(ends[0].exit_s - self.outcome.fault_s, delay_s + ERROR_S)

    def test_a_process_with_no_file_or_connection_finds_a_cut_link_and_not_before_the_cut(self):
        self.assert_fails_only_after_a_cut("no-files-or-connections")

    def test_so_does_one_whose_limit_is_lowered_to_fewer_files_than_its_agent_watches(self):
        self.assert_fails_only_after_a_cut("lowered-limit 2")

    def assert_fails_only_after_a_cut(self, trial: str) -> None:
        """Each end still reaches another host, and no host reaches both."""
        delay_s = 9

        def fault(network: rig.Network) -> None:
            time.sleep(delay_s)
            network.black_hole([2, 3], [0, 1], "ip protocol tcp", both_ways=False)

        self.run_job(4, 2, trial, fault, limit_s=ERROR_S)
        ends = self.events("outcome")
        self.assertEqual([event.error for event in ends], [PROC_FAILED])
        self.assertTrue(delay_s <= ends[0].exit_s - self.outcome.fault_s <= delay_s + ERROR_S, ends)

    def test_a_cut_link_that_no_data_needs_is_no_error_to_a_process_with_no_file_or_connection(self):
        self.assert_an_idle_link_may_be_cut("no-files-or-connections")

    def test_nor_to_one_whose_limit_is_lowered_to_fewer_files_than_its_agent_watches(self):
        self.assert_an_idle_link_may_be_cut("lowered-limit 2")

    def assert_an_idle_link_may_be_cut(self, trial: str) -> None:
        """The receive fails only once the sender's host has no TCP at all."""
        delay_s = 9

        def fault(network: rig.Network) -> None:
            time.sleep(delay_s)
            network.black_hole([2], [1], "ip protocol tcp", both_ways=False)
            time.sleep(ERROR_S)
            network.black_hole([2], [0, 1], "ip protocol tcp")

        self.run_job(3, 2, trial, fault, limit_s=ERROR_S)
        ends = self.events("outcome")
        self.assertEqual([event.error for event in ends], [PROC_FAILED])
        self.assertTrue(0 <= ends[0].exit_s - (self.outcome.fault_s + delay_s + ERROR_S) <= ERROR_S, ends)

    def test_a_link_that_loses_only_jumbo_frames_is_found_while_the_sender_computes(self):
        def fault(network):
            network.drop("meta length gt 8000")

        self.run_job(2, 1, "stall 1", fault, before_launch=lambda network: network.set_mtu(9000), limit_s=ERROR_S + 1)
        self.assert_all_fail_in_time("error", [0])

    def test_without_udp_a_job_either_works_or_is_told_so_at_its_start(self):
        self.run_job(3, 2, "legs", before_launch=lambda network: network.drop("ip protocol udp"))
        if self.events("joined"):
            self.assertEqual(self.events("error"), [])
            self.assert_finishers(range(6))
        else:
            self.assertRegex(self.outcome.output, "MPI_Init.*UDP")
            self.assertTrue(all(self.outcome.statuses), f"not every machine failed: {self.outcome.statuses}")


class BusyJobs(JobTest):
    """These keep up to 16 cores busy."""

    def test_transposes_hardly_stall_when_a_hosts_mtu_shrinks(self) -> None:
        def fault(network: rig.Network) -> None:
            time.sleep(2)
            network.ip(1, "link set eth0 mtu 1000")
            time.sleep(ERROR_S)

        self.run_job(6, 2, "transposes-until-go", fault)
        self.assert_transposes_hardly_stall(range(12))

    def test_a_thousand_shrinks_that_wait_for_a_late_rank_on_a_lossy_network_evict_nobody(self):
        self.run_job(16, 1, "shrink 1000 25", lambda network: network.lose(10), limit_s=25 + PATIENCE_S)
        self.assertEqual([(event.value, event.text) for event in self.events("shrink")], [(16, "")] * 16)
        self.assert_one_shrink_each(range(16), SHRINK_S)


class CrowdedJobs(JobTest):
    """These have 352 ranks, and need the machine to themselves."""

    def test_hosts_that_lose_power_hold_up_no_shrink_and_evict_nobody(self):
        """What is sent to them waits for ARP, in socket buffers that the healthy need too."""

        def fault(network):
            network.power_off(range(6, 11))
            network.flush_arp()

        self.run_job(11, 32, "late-legs", fault)
        self.assert_all_fail_in_time("error", range(192))
        self.assert_one_shrink_each(range(192), ERROR_S)
        self.assert_finishers(range(192))


@unittest.skipIf(rig.obstacle(), rig.obstacle())
class Rig(unittest.TestCase):
    """These two would fail in silence, and a job would seem to have survived them."""

    def test_damage_gets_past_tcp(self):
        def changed_bytes():
            network = rig.Network(2)
            network.damage(0)
            receive = "s = socket.create_server(('', 9)); print(flush=True); print(s.accept()[0].makefile('rb').read().count(0))"
            send = f"socket.create_connection(('{rig.address(1)}', 9)).sendall(bytes(9000))"
            receiver = subprocess.Popen(network.on(1, sys.executable, "-c", f"import socket; {receive}"), stdout=subprocess.PIPE)
            assert receiver.stdout
            receiver.stdout.readline()
            rig.run(*network.on(0, sys.executable, "-c", f"import socket; {send}"))
            return 9000 - int(receiver.stdout.read())

        self.assertEqual(rig.isolated(changed_bytes), 2)

    def test_flushing_makes_hosts_forget_addresses(self):
        def tables():
            network = rig.Network(2)
            network.poison_arp(1)
            before = rig.run(*network.on(0, "ip", "neighbour"))
            network.flush_arp()
            return bool(before), bool(rig.run(*network.on(0, "ip", "neighbour")))

        self.assertEqual(rig.isolated(tables), (True, False))


if __name__ == "__main__":
    if rig.obstacle():
        print(f"SKIPPED, so faults of the kernel's network are untested: {rig.obstacle()}", file=sys.stderr)
    unittest.main()
