#!/usr/bin/env python3
"""Lost packets, and networks that mistreat the datagrams of small collectives."""

import json
import time
import unittest
from collections.abc import Callable

import rig
from job import BUILD, START_S, Job, Outcome
from test_faults import ERROR_S, PATIENCE_S, JobTest

HOSTS, STEPS = 3, 3000
ENDLESS = 2_000_000_000


def meet_while_stepping(job: Job, fault: Callable[[rig.Network], None]) -> None:
    job.wait_until((job.directory / "ready").exists, START_S)
    (job.directory / "go").touch()
    time.sleep(1)
    job.fault_s = time.monotonic()
    fault(job.network)


class Losses(JobTest):
    def take_steps(self, trial: str, fault: Callable[[rig.Network], None]) -> dict[str, int]:
        """Checks that every step succeeds, and returns the counts of packets."""

        def count_and_apply(network: rig.Network) -> None:
            network.count({"steps": rig.STEP_DATAGRAMS, "segments": "ip protocol tcp"})
            fault(network)

        def run() -> tuple[Outcome, dict[str, int]]:
            job = Job(HOSTS, 1, f"{trial} {STEPS}")
            return job.meet(count_and_apply, 2 * PATIENCE_S), job.network.counts()

        self.outcome, counts = rig.isolated(run)
        self.assertEqual(self.events("wrong"), [])
        self.assertEqual([event.error for event in self.events("outcome")], [0] * HOSTS, self.outcome.output)
        return counts

    def test_steps_travel_as_datagrams(self) -> None:
        counts = self.take_steps("steps", lambda network: None)
        self.assertGreater(counts["steps"], STEPS * HOSTS, counts)

    def test_few_lost_packets_wait_for_the_kernels_timer(self) -> None:
        lost = sum(self.take_steps("steps-with-halos", lambda network: network.lose(1)).values()) / 100
        self.assertLess(max(event.value for event in self.events("outcome")), lost / 30)

    def test_datagrams_that_never_arrive_are_given_up(self) -> None:
        counts = self.take_steps("steps", lambda network: network.drop(rig.STEP_DATAGRAMS))
        self.assertIn(counts["steps"], range(1, STEPS // 5), counts)

    def test_late_and_doubled_datagrams_change_no_result(self) -> None:
        self.take_steps("steps-with-halos", lambda network: network.shuffle(["udp"], 5, 2, passes_originals=True))

    def test_datagrams_do_not_hide_a_link_that_loses_tcp(self) -> None:
        def run() -> Outcome:
            job = Job(2, 1, f"steps {ENDLESS}")
            meet_while_stepping(job, lambda network: network.drop("ip protocol tcp"))
            job.wait_until(lambda: len(job.events("done")) == 2, ERROR_S + 5)
            return Outcome(job.events(), job.fault_s, [], job.output())

        self.outcome = rig.isolated(run)
        self.assert_all_fail_in_time("outcome", range(2))
        self.assertLessEqual(max(event.exit_s for event in self.events("outcome")) - self.outcome.fault_s, ERROR_S)

    def verdict(self, fault: Callable[[rig.Network], None]) -> str:
        def run() -> str:
            job = Job(4, 1, f"steps-with-halos {ENDLESS}")
            meet_while_stepping(job, fault)
            command = job.network.on(0, BUILD / "prefix/bin/shoal", "status", "--json", job.launchers[0].pid)
            return json.loads(rig.run(*command))["verdict"]

        return rig.isolated(run)

    def test_status_names_the_host_whose_link_loses_packets(self) -> None:
        verdict = self.verdict(lambda network: network.black_hole([2], [0, 1, 3], "numgen random mod 100 < 2"))
        self.assertRegex(verdict, r"^LOSSY LINK: \d+ packets were lost between host2 and the other nodes")

    def test_status_does_not_blame_a_host_that_only_it_cannot_reach(self) -> None:
        def fault(network: rig.Network) -> None:
            network.black_hole([0], [2])
            time.sleep(ERROR_S)

        verdict = self.verdict(fault)
        self.assertNotIn("does not answer", verdict)

    def test_a_datagram_that_comes_after_its_copy_is_not_called_lost(self) -> None:
        self.assertNotIn("LOSSY", self.verdict(lambda network: network.shuffle(["udp"], 5, 1, passes_originals=False)))


if __name__ == "__main__":
    unittest.main()
