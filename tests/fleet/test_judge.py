#!/usr/bin/env python3
"""Doctors the record of a real run, in which node 0 of five is killed, to show that each check can fail."""

import math
import subprocess
import tempfile
import unittest
from pathlib import Path

import judge
import uneven
from history import Fault, History, numbered
from rehearse import BUILD, launch, rehearse

DIRECTORY = BUILD / "fleet" / "doctored"
VICTIM, SURVIVOR = 0, 5


class Doctored(unittest.TestCase):
    faults: list[Fault]

    @classmethod
    def setUpClass(cls):
        cls.faults = rehearse("5x2", "loss", ["endure=60,4K,1"], DIRECTORY)

    def setUp(self):
        self.history = History([DIRECTORY], list(self.faults))
        self.old, self.new = (self.history.groups[epoch][SURVIVOR] for epoch in (0, 1))
        assert self.old.error
        self.error = self.old.error

    def assert_broken(self, promise):
        self.assertTrue(list(promise(self.history)))

    def test_the_true_record_passes(self):
        self.assertEqual([violation for promise in judge.PROMISES for violation in promise(self.history)], [])

    def test_a_lost_machine_needs_no_record(self):
        for process in (0, 1):
            del self.history.machine[process], self.history.node[process], self.history.groups[0][process]
        self.test_the_true_record_passes()

    def test_a_missing_record_of_a_healthy_rank(self):
        del self.history.machine[SURVIVOR], self.history.groups[0][SURVIVOR], self.history.groups[1][SURVIVOR]
        self.assert_broken(judge.healthy_ranks_finish)

    def test_a_result_that_the_rank_found_wrong(self):
        self.history.wrong.append("wrong 5 0 transpose")
        self.assert_broken(judge.exact_results)

    def test_a_sum_that_is_wrong_everywhere(self):
        for member in self.history.groups[1].values():
            member.sum_digest ^= 1
        self.assert_broken(judge.exact_results)

    def test_results_that_differ(self):
        self.new.results_digest ^= 1
        self.assert_broken(judge.exact_results)

    def test_a_lost_message(self):
        self.new.received -= 1
        self.assert_broken(judge.messages_in_order)

    def test_a_message_that_was_never_sent(self):
        self.old.received += 10
        self.assert_broken(judge.messages_in_order)

    def test_a_success_without_the_victim(self):
        entered = self.history.groups[0][VICTIM].entered
        assert entered is not None
        self.old.completed = entered + 1
        self.assert_broken(judge.all_entered)

    def test_a_late_error(self):
        self.error.exit_s = max(self.faults[0].in_force_s, self.error.entry_s) + 10.01
        self.assert_broken(judge.errors_in_time)

    def test_no_error(self):
        self.old.error = None
        self.assert_broken(judge.errors_in_time)

    def test_no_error_for_a_fault_that_ended_early_in_the_groups_life(self):
        self.old.error, born_s = None, judge.birth_s(self.history.groups[0])
        for kind, lasted_s, is_due in ("freeze", 9, False), ("freeze", 11, True), ("power", 9, True):
            self.history.faults = [Fault(kind, {0}, born_s - 20, born_s - 20, born_s + lasted_s)]
            self.assertEqual(any("no error" in line for line in judge.errors_in_time(self.history)), is_due)

    def test_a_node_name_with_a_slash_is_read_whole(self):
        self.assertEqual(judge.NAMED.findall("rank 3 on node host/1, like"), [("3", "host/1")])

    def test_an_innocent_rank_named(self):
        self.error.text = "MPI_Allreduce: rank 2 on node node1 did not answer rank 0 on node node0"
        self.assert_broken(judge.culprit_named)

    def test_the_wrong_node_named(self):
        self.error.text = "MPI_Allreduce: rank 0 on node node1 has died"
        self.assert_broken(judge.culprit_named)

    def test_an_error_before_the_fault(self):
        self.error.exit_s = self.faults[0].start_s - 1
        self.assert_broken(judge.no_false_alarm)

    def test_an_error_for_a_short_pause(self):
        start_s = self.faults[0].start_s
        self.history.faults = [Fault("freeze", {0}, start_s, start_s, start_s + 1)]
        self.assert_broken(judge.no_false_alarm)

    def test_a_closed_group_that_works(self):
        self.old.retries = [(False, 0)]
        self.assert_broken(judge.refusal)

    def test_two_sides_that_go_on(self):
        self.new.rank = 0
        self.assert_broken(judge.one_new_group)

    def test_another_view_of_the_members(self):
        self.new.members_digest ^= 1
        self.assert_broken(judge.one_new_group)

    def test_a_refused_rank_that_comes_back(self):
        self.old.refused = self.old.error
        self.assert_broken(judge.failed_stay_failed)

    def test_a_restarted_rank_let_in(self):
        self.history.readmitted.append(VICTIM)
        self.assert_broken(judge.restarts_refused)

    def test_a_restarted_machine_that_succeeds(self):
        self.history.faults = [Fault.parse("power:0:100")]
        self.history.launches[0], self.history.exits[0] = [90, 110], [(120, 1)]
        self.history.exits[1] = [(130, 0)]
        self.assertEqual(list(judge.restarts_refused(self.history)), [])
        self.history.exits[0] = [(120, 0)]
        self.assert_broken(judge.restarts_refused)

    def test_a_slow_shrink(self):
        assert self.old.shrink_s
        self.old.shrink_s = self.old.shrink_s[0], self.old.shrink_s[1] + 31
        self.assert_broken(judge.shrinks_in_time)

    def test_a_minority_that_outlives_lost_machines(self):
        self.history.faults = [Fault.parse("loss:0-2:100")]
        self.history.groups[1] = {process: self.history.groups[1][process] for process in range(6, 10)}
        for rank, member in enumerate(self.history.groups[1].values()):
            member.rank, member.size = rank, 4
        self.assert_broken(judge.failed_stay_failed)

    def test_a_lost_machine_without_a_record_beside_one_that_was_left_out(self):
        for process in (2, 3):
            del self.history.machine[process], self.history.groups[0][process], self.history.groups[1][process]
        self.assertEqual(self.history.roster(1), list(range(2, 10)))

    def test_stepping_again_late(self):
        self.assertEqual(list(judge.stepping_again(self.history)), [])
        self.new.going_s = self.faults[0].in_force_s + 20.01
        self.assert_broken(judge.stepping_again)

    def test_a_healthy_rank_that_never_steps_again(self):
        del self.history.groups[1][SURVIVOR]
        self.assert_broken(judge.stepping_again)

    def test_a_machine_that_is_lost_later_with_its_record_was_not_evicted(self):
        self.history.faults.append(Fault("loss", {1}, math.inf, math.inf))
        for process in (2, 3):
            del self.history.machine[process], self.history.groups[0][process], self.history.groups[1][process]
        self.assertEqual(next(judge.recoveries(self.history)).lost, [])

    def test_a_fault_between_transposes(self):
        for offset_s, is_between in (-1, False), (1, True):
            for member in self.history.groups[0].values():
                member.transposing_s = self.faults[0].start_s + offset_s
            self.assertEqual(bool(list(judge.faults_fall_in_transposes(self.history))), is_between)

    def test_a_slow_start(self):
        self.history.phases.append("phase 1 init exact ranks=10 after_last_launch_s=10.20")
        self.assert_broken(judge.quick_start)

    def test_a_slow_flood(self) -> None:
        self.history.phases.append("phase 2 flood exact senders=9 messages=9 bytes=256 took_s=10.200")
        self.assert_broken(judge.quick_floods)

    def test_a_hang(self):
        self.history.done.remove(SURVIVOR)
        self.assert_broken(judge.healthy_ranks_finish)


class Trial(unittest.TestCase):
    def test_every_phase_is_exact(self):
        phases = ["init", "link=64K", "steps=50", "sum", "transpose=64K", "overlap=64K", "flood", "endure=0"]
        phases += ["overlaps=64K,0", "halos=5", "pencils=64K"]
        command: list[Path | str] = [BUILD / "prefix/bin/shoal", "run", "--layout", "3,1,3", "--", BUILD / "fleet-trial"]
        with tempfile.TemporaryDirectory() as directory:
            output = subprocess.check_output([*command, directory, *phases], text=True, timeout=120)
        self.assertEqual(output.count(" exact "), len(phases))

    def test_halos_and_pencils_are_exact_on_a_grid(self):
        with tempfile.TemporaryDirectory() as directory:
            launch("5,3,4", [], [], ["halos=5,100K", "pencils=64K"], Path(directory))
            phases = History([directory], []).phases
        self.assertEqual(sum(" exact ranks=12 grid=4x3 " in line for line in phases), 2)

    def test_a_phase_that_outlasts_its_limit_ends_the_job(self):
        with tempfile.TemporaryDirectory() as directory:
            launch("2x1", ["--bandwidth", "1mbit"], [], ["sum", "limit=2", "transpose=64M"], Path(directory))
            self.assertIn("transpose", next(judge.phases_end_in_time(History([directory], []))))

    def test_uneven_machines_hold_a_thousand_nodes(self):
        for machines in 57, 700, 1000:
            self.assertEqual(sum(uneven.layout(machine, machines).count(",") + 1 for machine in range(machines)), 1000)

    def test_machines_are_numbered_by_what_differs_in_their_paths(self):
        self.assertEqual([number for number, _ in numbered(["run7/m2/a1", "run7/m10/a1"])], [2, 10])


if __name__ == "__main__":
    unittest.main()
