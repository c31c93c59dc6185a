"""The checks of scripted runs can fail: each test doctors the record of a real run, and wants one check to object."""

import pickle
import unittest

import checks
import founding_scenarios
import script_checks
import scripted_scenarios
from audit import BUILD, record
from scenarios import Scenario
from script import ANY, LAST_TAG, UNWANTED_TAG, WORLD

VICTIM = 3


class DoctoredScripts(unittest.TestCase):
    genuine: bytes
    pairs: int
    sparse: int
    shrunk: int

    @classmethod
    def setUpClass(cls):
        scenario, directory = Scenario(18003), BUILD / "audit" / "doctored-script"
        script, everybody = scripted_scenarios.begin(scenario, "2x2")
        for call in "allreduce", "alltoall":
            script.add(everybody, call, WORLD, count=30)
        script.add(everybody, "halo", script.make(everybody, "ring", WORLD), count=30)
        script.add([0], "cancel", slot=script.start([0], "ssend", WORLD, peer=1, tag=UNWANTED_TAG, count=5))
        for tag in 0, LAST_TAG:
            script.add([0], "send", WORLD, peer=2, tag=tag, count=5)
        script.add([2], "drain", WORLD, peer=0, count=5)
        mail = founding_scenarios.found(scenario, script, [0, 1, 2], "bridge")
        posts = [script.start([0], "post", mail, peer=2, tag=tag, count=5) for tag in (1, 0, 1)]
        for tag, words in (0, 5), (ANY, 5), (ANY, 4):
            script.add([2], "take", mail, peer=ANY, tag=tag, count=words)
        for slot in posts:
            script.add([0], "wait", slot=slot)
        cls.pairs, cls.sparse = (script.make(everybody, "dup", WORLD) for _ in range(2))
        script.start([0], "ssend", cls.pairs, peer=1, count=5)
        script.start([1], "receive", cls.pairs, peer=0, count=5)
        script.add(everybody, "collect")
        script.start([0], "ssend", cls.sparse, peer=2, count=5)
        script.add(everybody, "exchange", cls.sparse)
        script.add(everybody, "agree", script.make(everybody, "dup", WORLD), count=1)
        script.add([VICTIM], "die")
        script.add(everybody, "allreduce", WORLD, count=1)
        cls.shrunk = script.recover(everybody, WORLD)
        record(scenario, directory)
        cls.genuine = pickle.dumps(script_checks.ScriptHistory(scenario, directory))

    def setUp(self):
        self.history = pickle.loads(self.genuine)

    def call(self, name, group=None):
        return next(call for call in self.history.calls(name) if group in (None, call.group))

    def objects(self, check):
        self.assertIn(check.__name__, checks.violations(self.history, script_checks.CHECKS))

    def test_the_genuine_record_passes(self):
        self.assertEqual(checks.violations(self.history, script_checks.CHECKS), {})

    def test_one_wrong_bit_in_each_kind_of_collective(self):
        for call in map(self.call, ["allreduce", "alltoall", "halo"]):
            call.result = f"{int(call.result, 16) ^ 1:x}"
        self.assertEqual(len(list(script_checks.results_are_exact(self.history))), 3)

    def test_a_member_that_is_not_waited_for(self):
        self.call("alltoall").entry_s += 100
        self.objects(script_checks.nobody_succeeds_alone)

    def test_a_cancelled_send_that_arrives(self):
        self.call("send").result = "cancelled"
        self.objects(script_checks.cancelled_or_received)

    def test_an_unmatched_send_that_is_not_taken_back(self):
        self.call("ssend").result = "0"
        self.objects(script_checks.cancelled_or_received)

    def test_status_zero_though_an_outage_lost_a_completed_send(self) -> None:
        self.history.groups = {self.pairs: self.history.groups[self.pairs]}
        self.history.faults[0].kind, self.history.ending["status"] = "cut", 0
        self.assertFalse(list(script_checks.lost_letters_fail_the_job(self.history)))
        self.call("receive").error = 101
        self.assertTrue(list(script_checks.lost_letters_fail_the_job(self.history)))

    def test_both_sides_going_on(self):
        self.history.views[self.shrunk].add((VICTIM,))
        self.objects(script_checks.one_outcome)

    def test_two_flags_from_one_agreement(self):
        self.call("agree", WORLD).result ^= 1
        self.objects(script_checks.one_outcome)

    def test_an_error_in_a_group_without_the_victim(self):
        self.call("allreduce", self.shrunk).error = 101
        self.objects(script_checks.errors_have_a_cause)

    def test_a_message_may_fail_only_for_a_peer_that_had_failed_to_make_its_group(self) -> None:
        send, group = self.call("ssend", self.pairs), self.history.groups[self.pairs]
        makings = [call for call in self.history.calls("dup") if call.slot == self.pairs]
        claims = group.claims

        def is_excused(absent: int | None = 1, failed: int | None = 1, delay_s: float = 0) -> bool:
            group.claims = [claim for claim in claims if claim[0] != absent]
            for call in makings:
                call.error, call.entry_s = 101 * (call.process == failed), send.exit_s + delay_s
            return script_checks.lacks_its_peer(self.history, send)

        self.assertTrue(is_excused())
        doctored = [is_excused(absent=None), is_excused(failed=None), is_excused(2, 2), is_excused(delay_s=1)]
        self.assertEqual(doctored, [False] * 4)

    def test_a_healthy_rank_left_out(self):
        self.history.views[self.shrunk] = {(0, 1)}
        self.objects(script_checks.survivors_go_on)

    def test_a_late_error(self):
        next(call for call in self.history.calls("allreduce") if call.error).exit_s += 10.1
        self.objects(script_checks.calls_end_in_time)

    def test_a_slow_shrink(self):
        self.history.ending["at_s"] += 100
        self.call("shrink").exit_s += 100
        self.objects(script_checks.calls_end_in_time)

    def test_a_wildcard_that_overtakes(self):
        first, _, last = self.history.calls("post")
        first.seed, last.seed = last.seed, first.seed
        self.objects(script_checks.wildcards_keep_the_order)

    def test_a_wildcard_that_gets_a_message_again(self):
        first, second, *_ = self.history.calls("take")
        second.result, second.matched_tag = first.result, first.matched_tag
        self.objects(script_checks.wildcards_keep_the_order)

    def test_a_cancelled_receive_that_uses_up_a_message(self):
        self.call("take").result = "cancelled"
        self.objects(script_checks.wildcards_keep_the_order)

    def test_a_truncation_of_what_fits(self):
        self.history.calls("take")[2].count = 5
        self.objects(script_checks.wildcards_keep_the_order)

    def test_a_group_with_a_member_that_nobody_asked_for(self):
        self.history.views[self.call("bridge").slot] = {(0, 1, 2, 3)}
        self.objects(script_checks.groups_are_as_asked)

    def test_a_group_that_is_made_in_spite_of_an_invalid_argument(self):
        self.history.scenario.script.botched.add(self.call("muster").slot)
        self.objects(script_checks.botched_calls_fail)

    def test_a_signal_that_arrives_twice(self):
        self.history.scenario.signals = [(0, 10, "all")]
        self.history.processes[0].events["signals"].append({"number": 10, "count": 2})
        self.objects(script_checks.signals_arrive_once)

    def test_a_synchronous_send_that_does_not_wait(self):
        self.call("receive", self.pairs).entry_s += 100
        self.objects(script_checks.synchronous_sends_wait)

    def test_a_sparse_exchange_that_ends_too_soon(self):
        self.history.groups[self.sparse].calls.remove(self.call("take", self.sparse))
        self.objects(script_checks.exchanges_miss_nothing)

    def test_a_request_that_is_reported_twice(self):
        self.history.processes[0].events["miscollected"].append({"way": 1})
        self.objects(script_checks.requests_are_reported_once)

    def test_an_agreement_that_a_rank_did_not_live_to_collect(self):
        vars(self.call("agree", WORLD)).update(error=None, result=None)
        self.assertEqual(list(script_checks.one_outcome(self.history)), [])

    def test_a_hang(self):
        self.history.ending["hung"] = True
        self.objects(script_checks.scripts_end)

    def test_a_healthy_rank_that_is_killed(self):
        self.history.processes[0].events["end"].clear()
        self.objects(script_checks.scripts_end)


if __name__ == "__main__":
    unittest.main()
