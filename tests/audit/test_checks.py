"""The checker can fail: each test doctors the record of a real run, and wants one check to object."""

import copy
import unittest

import checks
import reference
from audit import BUILD, record
from history import Fault, History
from scenarios import Scenario

VICTIM = 4


class DoctoredRecords(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        scenario, directory = Scenario(0), BUILD / "audit" / "doctored"
        scenario.set_layout("3x3")
        scenario.place, scenario.faults = "block", [f"kill:rank={VICTIM}@1s"]
        scenario.settings = {"seed": 0, "messages": 1, "until_ms": 1200}
        record(scenario, directory)
        cls.genuine = History(scenario, directory)

    def setUp(self):
        self.history = copy.deepcopy(self.genuine)
        self.old, self.new = self.history.groups[0], self.history.groups[1]
        self.error = checks.first_errors(self.old)[0]

    def call(self, name, process=1, group=None):
        return next(call for call in (group or self.old).named(name) if call.process == process and call.succeeded)

    def objects(self, check):
        self.assertIn(check.__name__, checks.violations(self.history))

    def test_the_genuine_record_passes(self):
        self.assertEqual(checks.violations(self.history), {})

    def test_the_inputs_tell_the_tree_from_a_running_sum(self):
        x = [[reference.operand(1, rank, lane) for rank in range(7)] for lane in range(6, 100)]
        trees = [((a + b) + (c + d)) + ((e + f) + g) for a, b, c, d, e, f, g in x]
        self.assertEqual(list(map(reference.tree_sum, x)), trees)
        self.assertNotEqual([a + b + c + d + e + f + g for a, b, c, d, e, f, g in x], trees)

    def test_one_wrong_bit(self):
        call = self.call("allreduce")
        call.result = f"{int(call.result, 16) ^ 1:x}"
        self.objects(checks.exact_results)

    def test_another_ranks_share_of_a_transpose(self):
        self.call("alltoall").result = self.call("alltoall", process=2).result
        self.objects(checks.exact_results)

    def test_a_broadcast_that_does_not_wait_for_a_member(self):
        self.call("broadcast").entry_s += 100
        self.objects(checks.all_entered)

    def test_success_with_two_roots(self):
        self.call("broadcast").root += 1
        self.objects(checks.mismatches_fail)

    def test_a_gap_in_the_messages(self):
        self.call("receive").error = 101
        self.objects(checks.messages_in_order)

    def test_a_message_that_arrives_twice(self):
        self.old.calls.append(self.call("receive"))
        self.objects(checks.messages_in_order)

    def test_a_late_error(self):
        for call in self.old.calls:
            call.exit_s += 10.1 * bool(call.error)
        self.objects(checks.errors_in_time)

    def test_a_slow_report_of_a_crash(self):
        self.history.faults[0].at_s -= 1.1
        self.objects(checks.crashes_are_quick)

    def test_an_error_in_a_group_without_the_victim(self):
        self.call("allreduce", group=self.history.groups["side", 0]).error = 101
        self.objects(checks.no_false_alarm)

    def test_an_error_for_a_short_pause(self):
        self.history.scenario.harmless = True
        self.objects(checks.no_false_alarm)

    def test_the_wrong_culprit(self):
        self.error.text = "MPI_Wait: barrier #1 failed: rank 5 on node node1 has died"
        self.objects(checks.culprit_named)

    def test_a_collective_after_an_error(self):
        self.call("roll").error = 101
        self.objects(checks.refusal)

    def test_a_late_write(self):
        self.history.processes[1].events["touched"].append({"id": 1})
        self.objects(checks.buffers_untouched)

    def test_both_sides_of_a_partition_going_on(self):
        self.new.claims = [(process, rank % 4, 4) for process, rank, _ in self.new.claims]
        self.objects(checks.same_group)

    def test_a_shrink_that_reorders(self):
        self.new.claims = [(process, size - 1 - rank, size) for process, rank, size in self.new.claims]
        self.objects(checks.ranks_kept)

    def test_two_outcomes_of_an_agreement(self):
        self.call("agree", group=self.new).result ^= 1
        self.objects(checks.agreement)

    def test_a_healthy_rank_evicted(self):
        self.history.faults = [Fault("cut", {VICTIM}, 0)]
        self.history.processes[1].events["leave"] = [{"outcome": "left out"}]
        self.objects(checks.healthy_ranks_finish)

    def test_a_restarted_rank_let_in(self):
        self.history.restarted.append(self.history.processes[VICTIM])
        self.objects(checks.failed_ranks_stay_out)

    def test_a_rank_that_goes_on_after_being_left_out(self):
        self.call("shrink").error = 101
        self.objects(checks.failed_ranks_stay_out)

    def test_a_hang(self):
        self.history.ending["hung"] = True
        self.objects(checks.job_ends)

    def test_a_process_left_behind(self):
        self.history.ending["left"] = ["/proc/1"]
        self.objects(checks.job_ends)

    def test_status_zero_under_the_default_handler(self):
        self.history.scenario.settings["fatal"] = 1
        self.objects(checks.job_ends)


if __name__ == "__main__":
    unittest.main()
