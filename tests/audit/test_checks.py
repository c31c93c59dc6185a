"""The checker can fail: each test doctors the record of a real run, and wants one check to object."""

import itertools
import math
import pickle
import unittest
from types import SimpleNamespace

import checks
import reference
import team_checks
import wide_reference
from audit import BUILD, record
from history import Call, Fault, Group, History
from scenarios import TRADES, Scenario

VICTIM = 4
DOCTORED_CALLS = [(("side", 0), "allreduce"), *((0, name) for name in ("allreduce", "alltoall", "broadcast", "receive"))]


def successes(group: Group, name: str, process: int = 1) -> list[Call]:
    return [call for call in group.named(name) if call.process == process and call.succeeded]


class Doctored(unittest.TestCase):
    genuine: bytes

    @classmethod
    def run_job(cls, faults, layout="3x3", **settings):
        scenario, directory = Scenario(0), BUILD / "audit" / "doctored"
        scenario.set_layout(layout)
        scenario.place, scenario.faults, scenario.plain_crash = "block", faults, bool(faults)
        scenario.settings = {"seed": 0, "messages": 1, **settings}
        record(scenario, directory)
        cls.genuine = pickle.dumps(History(scenario, directory))

    def setUp(self):
        self.history = pickle.loads(self.genuine)

    def objects(self, check):
        self.assertTrue(list(check(self.history)))
        self.assertIn(check, checks.CHECKS + team_checks.CHECKS)


class DoctoredRecords(Doctored):
    @classmethod
    def setUpClass(cls):
        # The tests need a call of each kind from before the crash, which on crowded cores takes over a second.
        for crash_ms in 1000, 4000, 16000:
            cls.run_job([f"kill:rank={VICTIM}@{crash_ms}ms"], until_ms=crash_ms + 200)
            history = pickle.loads(cls.genuine)
            if all(successes(history.groups.get(group, Group(group)), name) for group, name in DOCTORED_CALLS):
                return
            assert not checks.violations(history), checks.violations(history)
        raise AssertionError(f"the job did not make all of {DOCTORED_CALLS} before its crash")

    def setUp(self):
        super().setUp()
        self.old, self.new = self.history.groups[0], self.history.groups[1]
        self.error = checks.first_errors(self.old)[0]

    def call(self, name, process=1, group=None):
        return successes(group or self.old, name, process)[0]

    def test_the_genuine_record_passes(self):
        self.assertEqual(checks.violations(self.history), {})

    def test_the_inputs_tell_the_tree_from_a_running_sum(self):
        x = [[reference.operand(1, rank, lane) for rank in range(7)] for lane in range(6, 100)]
        trees = [((a + b) + (c + d)) + ((e + f) + g) for a, b, c, d, e, f, g in x]
        self.assertEqual(list(map(reference.tree_sum, x)), trees)
        self.assertNotEqual([a + b + c + d + e + f + g for a, b, c, d, e, f, g in x], trees)

    def test_no_shift_of_a_reductions_elements_keeps_its_digest(self):
        bits = [reference.operand_bits(1, 0, lane) for lane in range(reference.LANES)]
        self.assertEqual(len({reference.lanes_digest(bits, 100, shift) for shift in range(1000)}), 1000)

    def test_a_rank_that_waited_out_an_outage_and_was_left_out(self) -> None:
        self.history.scenario.settings["patient"] = 1
        del self.history.processes[VICTIM]
        self.assertFalse(list(checks.outages_evict_nobody(self.history)))
        self.history.processes[1].events["leave"][0]["outcome"] = "left out"
        self.objects(checks.outages_evict_nobody)

    def test_a_lost_rank_that_no_newcomer_has_taken(self) -> None:
        self.history.scenario.settings["joins"] = 1
        self.objects(checks.newcomers_fill_the_ranks)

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

    def test_an_error_soon_after_a_pause_began(self):
        self.history.groups = {0: self.old}
        self.history.faults = [Fault("pause", {VICTIM}, self.error.exit_s - 3)]
        self.assertFalse(list(checks.no_false_alarm(self.history)))
        self.history.faults[0].at_s += 2
        self.objects(checks.no_false_alarm)

    def test_an_error_in_a_group_that_was_made_long_after_a_heal(self):
        self.history.groups, made_s = {0: self.old}, self.old.made_s
        self.history.faults = [Fault("cut", {VICTIM}, made_s - 20, until_s=made_s - 9)]
        self.assertFalse(list(checks.no_false_alarm(self.history)))
        self.history.faults[0].until_s -= 2
        self.objects(checks.no_false_alarm)

    def test_an_error_just_before_a_rank_exits(self):
        self.history.faults = [Fault("exit", {VICTIM}, self.error.exit_s + 0.001, is_own=True)]
        self.objects(checks.no_false_alarm)

    def test_an_error_for_a_few_damaged_frames(self):
        for frames, is_excused in (1000, True), (5, False), (1, False):
            self.history.faults = [Fault("corrupt", {VICTIM}, self.history.faults[0].at_s, frames=frames)]
            self.assertEqual(not list(checks.damage_is_repaired(self.history)), is_excused)
        self.objects(checks.damage_is_repaired)

    def test_an_error_for_a_link_with_a_way_round(self):
        self.history.output = self.history.output.replace(f"kill:rank={VICTIM}", "cut:link=1-2")
        self.history.sort_faults()
        self.assertEqual([hardship.kind for hardship in self.history.hardships], ["detour"])
        self.objects(checks.no_false_alarm)

    def test_an_error_for_a_reset(self):
        self.history.output = self.history.output.replace(f"kill:rank={VICTIM}", "reset:node=1")
        self.history.sort_faults()
        self.objects(checks.no_false_alarm)

    def test_a_slow_repair(self):
        call = self.call("allreduce")
        self.history.faults, self.history.hardships = [], [Fault("reset", set(), call.entry_s)]
        call.exit_s += 10.1
        self.objects(checks.repairs_in_time)

    def test_a_slow_shrink(self):
        self.history.ending["at_s"] += 60
        self.call("shrink").exit_s += 30.1
        self.objects(checks.recovery_is_bounded)

    def test_an_agreement_that_never_returns(self):
        self.history.ending["at_s"] += 60
        vars(self.old.named("agree")[0]).update(error=None, exit_s=float("inf"))
        self.objects(checks.recovery_is_bounded)

    def test_a_minority_that_goes_on(self):
        self.history.scenario.outnumbered = True
        self.objects(checks.forged_deaths_make_no_quorum)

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

    def test_a_rank_that_goes_on_with_the_others_after_it_had_no_quorum(self) -> None:
        vars(self.call("shrink")).update(error=16, text=checks.NO_QUORUM)
        self.objects(checks.failed_ranks_stay_out)

    def test_a_hang(self):
        self.history.ending["hung"] = True
        self.objects(checks.job_ends)

    def test_the_status_of_a_kill_though_others_went_on(self):
        self.history.ending["status"] = checks.KILLED_STATUS
        self.objects(checks.job_ends)

    def test_status_zero_though_all_were_killed(self):
        self.history.faults[0].victims = set(self.history.processes)
        self.objects(checks.job_ends)

    def test_a_process_left_behind(self):
        self.history.ending["left"] = ["/proc/1"]
        self.objects(checks.job_ends)

    def test_status_zero_under_the_default_handler(self):
        self.history.scenario.settings["fatal"] = 1
        self.objects(checks.job_ends)

    def test_a_restarted_machine_that_is_kept_waiting(self):
        self.history.ending.update(restarted_status=2, restarted_s=30)
        self.objects(checks.job_ends)

    def test_an_error_of_finalize_with_no_fault_and_no_earlier_error(self) -> None:
        self.history.faults, self.history.groups = [], {}
        self.history.processes[0].events["end"][0]["error"] = 101
        self.objects(checks.finalize_fails_for_a_cause)

    def strand(self, length_s: float) -> dict:
        """Cuts off process 0 just before it finalizes, in a job with no other fault or call. Returns the record of its end."""
        events = self.history.processes[0].events
        at_s = events["leave"][0]["at_s"] - 0.5
        self.history.faults, self.history.groups = [Fault("cut", {0}, at_s, at_s + length_s)], {}
        self.assertFalse(list(checks.stranded_ranks_do_not_guess(self.history)))
        return events["end"][0]

    def test_status_zero_though_finalize_failed_for_a_rank_that_nobody_left_out(self) -> None:
        end = self.strand(60)
        end.update(error=101, at_s=end["at_s"] + 7)
        self.assertFalse(list(checks.stranded_ranks_do_not_guess(self.history)))
        self.objects(checks.job_ends)

    def test_status_zero_though_a_rank_was_killed_in_finalize(self) -> None:
        self.strand(60)
        self.history.faults[0].kind = "kill"
        self.history.processes[0].events["end"].clear()
        self.objects(checks.job_ends)
        self.history.ending["status"] = checks.KILLED_STATUS
        self.assertFalse(list(checks.job_ends(self.history)))

    def test_a_cut_off_rank_that_finalizes_while_another_works(self) -> None:
        end = self.strand(60)
        self.history.processes[1].events["leave"][0]["at_s"] = end["at_s"] + 1
        self.objects(checks.stranded_ranks_do_not_guess)

    def test_an_error_of_finalize_after_an_outage_that_failed_no_call(self) -> None:
        self.strand(0.1)["error"] = 101
        self.objects(checks.stranded_ranks_do_not_guess)

    def test_an_error_of_finalize_for_a_short_cut_that_lasts_into_it(self) -> None:
        self.strand(0.6)["error"] = 101
        self.objects(checks.stranded_ranks_do_not_guess)

    def test_only_a_machine_that_stays_cut_off_and_has_had_an_error_may_have_status_one(self) -> None:
        process = self.history.processes[VICTIM]

        def passes(kind: str = "cut", until_s: float = math.inf, error: int = 101, status: int = 1, others: int = 0) -> bool:
            vars(self.history.faults[0]).update(kind=kind, until_s=until_s)
            process.events["end"] = [{"error": error}]
            self.history.ending.update(status=status, host_statuses={process.node: status, "other": others})
            return not list(checks.job_ends(self.history))

        self.assertTrue(passes())
        doctored = [passes(kind="pause"), passes(until_s=1e12), passes(error=0), passes(status=137), passes(others=1)]
        self.assertEqual(doctored, [False] * 5)

    def test_status_zero_from_an_emptied_machine_though_the_job_failed(self) -> None:
        self.history.processes[0].events["end"][0]["error"] = 101
        self.history.ending["status"] = checks.UNFINALIZED_STATUS
        self.assertFalse(list(checks.job_ends(self.history)))
        self.history.ending["emptied_status"] = 0
        self.objects(checks.job_ends)

    def test_the_status_of_a_kill_from_an_emptied_machine_though_others_went_on(self):
        self.history.ending["emptied_status"] = checks.KILLED_STATUS
        self.objects(checks.job_ends)


class DoctoredWideRecords(Doctored):
    """The job takes a fixed number of steps, so it makes the same calls however slow the machine is."""

    @classmethod
    def setUpClass(cls):
        misdeed = {"misdeed": "pair", "misdeed_call": "alltoallv", "misdeed_count": 9, "culprit": VICTIM}
        cls.run_job([], wide=1, threads=1, misdeed_step=80, **misdeed)

    def calls(self):
        return (call for group in self.history.groups.values() for call in group.calls)

    def group(self, kind):
        return next(group for group in self.history.groups.values() if group.keys and group.name[0] == kind)

    def test_the_genuine_record_passes(self):
        self.assertEqual(checks.violations(self.history), {})

    def test_one_wrong_bit_in_each_kind_of_collective(self):
        kinds = {call.call: call for call in self.calls() if call.pattern and call.succeeded}
        self.assertEqual(len(kinds), 21)
        for call in kinds.values():
            call.result = f"{int(call.result, 16) ^ 1:x}"
        self.assertEqual(len(list(checks.exact_results(self.history))), len(kinds))

    def test_a_users_operation_tells_left_from_right_and_the_tree_from_a_running_fold(self):
        chain, blend = wide_reference.USER_OPS["chain"], wide_reference.USER_OPS["blend"]
        self.assertNotEqual(chain(1, 2), chain(2, 1))
        for op in chain, blend:
            self.assertNotEqual(reference.tree(op, [1, 2, 3, 4]), op(op(op(1, 2), 3), 4))

    def test_a_scan_that_stops_one_rank_short(self):
        scans = (call for call in self.calls() if call.call == "exscan" and call.count and call.op == "chain")
        call = next(call for call in scans if call.rank)
        call.call = "scan"
        self.objects(checks.exact_results)

    def test_an_intercommunicator_that_gives_a_half_its_own_data(self):
        calls = self.group("inter").calls
        next(call for call in calls if call.pattern and int(call.result, 16) and call.rank == 0).peers = [0, 4]
        self.objects(checks.exact_results)

    def test_a_neighbour_that_is_not_waited_for(self):
        next(call for call in self.calls() if call.sources).entry_s += 100
        self.objects(checks.all_entered)

    def test_success_with_two_lists_of_counts(self):
        next(call for call in self.calls() if call.call == "allgatherv").skew = 1
        self.objects(checks.mismatches_fail)

    def test_success_with_a_block_of_the_wrong_length(self):
        next(call for call in self.calls() if call.skew).error = 0
        self.objects(checks.wrong_lengths_fail)

    def test_a_wrong_length_that_names_no_node(self):
        next(call for call in self.calls() if call.skew).text = "MPI_Alltoallv: truncated"
        self.objects(checks.wrong_lengths_fail)

    def test_a_wrong_length_blamed_on_another_node(self):
        call = next(call for call in checks.first_errors(self.history.groups[0]) if call.process != VICTIM)
        call.text = "MPI_Alltoallv: alltoallv #7 failed: rank 0 on node node0"
        self.objects(checks.culprit_named)

    def test_intercomm_create_may_name_only_a_member_that_has_already_freed_its_half(self):
        halves = [g for g in self.history.groups.values() if g.keys and g.name[0] == "half" and g.name[2:] == (1, 0)]
        half, world = max(halves, key=lambda group: group.name[1]), self.history.groups[0]
        call = [call for call in world.named("intercomm_create") if call.process == 8][-1]
        call.error = 101

        def passes(culprit, freed_s=call.exit_s):
            call.text, half.frees = f"MPI_Intercomm_create: {culprit} has left", [Fault("free", {6}, freed_s)]
            return not list(checks.culprit_named(self.history))

        self.assertTrue(passes("rank 2 (process 6) on node node2"))
        self.assertFalse(passes("rank 2 (process 6) on node node2", freed_s=call.exit_s + 0.01))
        self.assertFalse(passes("rank 3 (process 7) on node node2"))
        self.assertFalse(passes("rank 3 (process 6) on node node2"))
        self.assertFalse(passes("rank 2 (process 7) on node node2"))
        self.assertFalse(passes("rank 2 (process 6) on node node0"))

    def test_a_late_error_from_create_group(self):
        call = next(call for call in self.calls() if call.call == "create_group")
        call.error, call.exit_s = 101, self.history.faults[0].at_s + 10.1
        self.objects(checks.errors_in_time)

    def test_an_error_in_a_row_that_nothing_had_hit(self):
        self.history.faults[0].at_s += 1
        self.group("row").calls[0].error = 101
        self.objects(checks.no_false_alarm)

    def test_a_write_into_a_gap(self):
        self.history.processes[1].events["spilled"].append({"id": 1})
        self.objects(checks.gaps_untouched)

    def test_an_operation_on_the_librarys_thread(self):
        self.history.processes[1].events["stray"].append({})
        self.objects(checks.operations_run_in_calls)

    def test_a_subset_in_the_wrong_order(self):
        self.group("subset").keys[0] = 100
        self.objects(checks.derived_ranks)

    def test_a_row_with_a_member_too_many(self):
        row = self.group("row")
        row.claims = [(process, rank, size + 1) for process, rank, size in row.claims]
        self.objects(checks.derived_ranks)


class DoctoredTeamRecords(Doctored):
    """The victim exits at a fixed leg, so every trade has worked by then however slow the machine is."""

    @classmethod
    def setUpClass(cls):
        teams = {"teams": ",".join(TRADES), "nodes": 4, "lingers": 1, "misdeed_step": 0}
        cls.run_job([], "4x3", wide=1, threads=1, team_misdeed="exit", misdeed_team="quiet", culprit=VICTIM, **teams)

    def setUp(self):
        super().setUp()
        del self.history.scenario.settings["team_misdeed"]
        self.team = next(group for group in team_checks.teams(self.history) if group.named("await_revocation"))
        self.rounds = list(team_checks.rounds(self.team))
        self.failed, self.acknowledged = self.rounds[-3:-1]

    def test_status_zero_though_finalize_failed(self):
        self.history.processes[0].events["end"][0]["error"] = 101
        self.objects(checks.job_ends)

    def test_the_status_of_an_exit_though_the_others_recovered(self):
        self.history.ending["status"] = checks.UNFINALIZED_STATUS
        self.objects(checks.job_ends)

    def test_a_survivors_failure_behind_that_status(self):
        self.history.output += "shoal: 1 more failed later; first, rank 0 on node0 was killed by SIGSEGV\n"
        self.objects(checks.job_ends)

    def test_a_survivors_abort_behind_that_status(self):
        self.history.processes[0].events["end"].clear()
        self.objects(checks.job_ends)

    def call(self, name):
        return next(call for group in self.history.groups.values() for call in group.named(name) if call.succeeded)

    def event(self, kind):
        return next(event for process, event in team_checks.events(self.history, kind) if process != VICTIM)

    def test_the_genuine_record_passes(self):
        self.assertEqual(checks.violations(self.history, checks.CHECKS + team_checks.CHECKS), {})

    def test_one_wrong_bit_among_integers(self):
        self.call("integers").result = f"{int(self.call('integers').result, 16) ^ 1:x}"
        self.objects(team_checks.integers_exact)

    def test_flush_to_zero_switched_off(self):
        self.event("flushing")["kept"] = 0
        self.objects(team_checks.integers_exact)

    def test_two_outcomes_of_a_leg(self):
        self.failed[0].error = 0
        self.objects(team_checks.legs_agree)

    def test_an_intercommunicator_that_gives_a_group_its_own_flags(self):
        inter = next(group for group in team_checks.teams(self.history) if group.name[0] == "inter")
        calls = next(iter(team_checks.rounds(inter)))
        results = {call.result for call in calls}
        for call in calls:
            (call.result,) = results - {call.result}
        self.objects(team_checks.legs_agree)

    def test_an_agreement_that_overlooks_a_missing_member(self):
        for call in self.failed:
            call.error = 0
        self.objects(team_checks.missing_members_fail_agreement)

    def test_an_agreement_that_fails_after_acknowledgement(self):
        for call in self.acknowledged:
            call.error = 101
        self.objects(team_checks.missing_members_fail_agreement)

    def test_a_failure_that_is_not_listed(self):
        self.event("acknowledged").update(live=-1, count=0)
        self.objects(team_checks.failures_listed)

    def test_a_healthy_rank_listed_as_failed(self):
        self.event("acknowledged").update(live=0, count=self.team.size)
        self.objects(team_checks.failures_listed)

    def test_a_message_refused_in_a_closed_group(self):
        self.team.named("receive")[0].error = 101
        self.objects(team_checks.closed_groups_carry_messages)

    def test_a_revocation_that_is_denied(self):
        self.event("is_revoked")["flag"] ^= 1
        self.objects(team_checks.revocation_arrives)

    def test_a_revocation_that_comes_late(self):
        self.team.named("await_revocation")[0].exit_s += 10.1
        self.objects(team_checks.revocation_arrives)

    def test_a_failure_of_another_class(self):
        checks.first_errors(self.team)[0].error = 16
        self.objects(team_checks.error_classes)

    def test_only_the_agreement_of_a_rank_that_is_cut_off_may_lack_a_quorum(self) -> None:
        call = checks.first_errors(self.team)[0]

        def passes(name: str = "leg", kind: str = "cut", offset: int = 0, text: str = checks.NO_QUORUM) -> bool:
            vars(call).update(call=name, error=16, text=text)
            self.history.faults = [Fault(kind, {call.process + offset}, 0)]
            return not list(team_checks.error_classes(self.history))

        self.assertTrue(passes())
        self.assertEqual([passes(name="barrier"), passes(kind="pause"), passes(offset=1), passes(text="")], [False] * 4)

    def test_a_crash_that_is_slow_to_reach_a_team(self):
        self.history.scenario.family = "team_crash"
        self.history.faults = [Fault("kill", {VICTIM}, self.history.faults[0].at_s - 1.1)]
        self.objects(team_checks.crashes_reach_teams)

    def test_a_shrink_that_waits_too_long(self):
        self.team.named("shrink")[0].exit_s += 10.1
        self.objects(team_checks.recovery_in_time)

    def test_a_lock_that_waits_too_long(self):
        self.call("lock").exit_s += 100
        self.objects(team_checks.recovery_in_time)

    def test_a_rank_that_one_team_leaves_out_and_another_keeps(self):
        other = next(g for g in team_checks.teams(self.history) if g.name[0] == "halo" and VICTIM in g.members.values())
        other.calls.append(Call(call="shrink", process=0, error=0, entry_s=self.history.ending["at_s"]))
        self.history.groups["survivors", 0, 0, other.name] = other
        self.objects(team_checks.left_out_everywhere)

    def test_an_eviction_for_a_broken_link(self):
        self.history.faults, self.history.hardships = [], [Fault("detour", set(), 0)]
        self.assertFalse(list(team_checks.links_cost_only_time(self.history)))
        self.history.processes[1].events["leave"] = [{"outcome": "left out"}]
        self.objects(team_checks.links_cost_only_time)

    def test_a_detour_that_takes_too_long(self):
        self.history.faults, self.history.hardships = [], [Fault("detour", set(), 0)]
        self.call("allreduce").exit_s += 11
        self.objects(team_checks.links_cost_only_time)

    def test_a_misdeed_that_nobody_notices(self):
        self.history.successor(self.team).closings.append(Fault("count", {0}, 0))
        self.objects(team_checks.closings_reach_all)

    def test_a_deadline_that_passes_unheeded(self):
        world, self.history.scenario.environment = self.history.groups[0], {"SHOAL_DEADLINE": "4s"}
        world.claims = [(process, rank, size - 1) for process, rank, size in world.claims]
        for call in checks.first_errors(world):
            call.exit_s = 4
        world.closings = [Fault("late", {0}, 0)]
        self.assertFalse(list(team_checks.closings_reach_all(self.history)))
        world.closings[0].at_s -= 2.1
        self.objects(team_checks.closings_reach_all)

    def test_an_unmatched_send_that_is_not_taken_back(self):
        self.call("unwanted").result = 0
        self.objects(team_checks.cancellations_hold)

    def test_a_cancelled_send_that_arrives(self):
        self.call("send").call = "cancelled send"
        self.objects(checks.messages_in_order)

    def test_an_invalid_rank_that_is_accepted(self):
        self.history.processes[1].events["mistakes"].append({"refused": 0})
        self.objects(team_checks.mistakes_are_refused)

    def test_two_holders_of_a_lock(self):
        group = next(group for group in self.history.groups.values() if checks.successes(group.named("lock")))
        group.calls.append(checks.successes(group.named("lock"))[0])
        self.objects(team_checks.locks_exclude)

    def test_a_free_that_waits(self):
        self.event("free")["from_s"] -= 1.1
        self.objects(team_checks.frees_wait_for_nobody)

    def test_a_rank_that_takes_itself_for_a_spare(self):
        self.event("joined")["is_spare"] = 1
        self.objects(team_checks.spares_know_themselves)

    def test_a_rebuild_that_does_not_say_why_it_failed(self):
        self.team.calls.append(Call(call="rebuild", process=0, error=101, text="MPIX_Comm_rebuild: rebuild failed"))
        self.objects(team_checks.spares_know_themselves)

    def test_a_report_that_is_repeated_or_cut_short(self):
        self.history.scenario.family, self.history.faults = "fatal_report", [Fault("kill", {VICTIM}, 0)]
        lines = ["shoal: rank 0: rank 4 on node node1 has died", "  the last calls of rank 4:", "  ranks 0-3: in barrier #1"]

        def passes(*numbers):
            self.history.output = "\n".join(lines[number] for number in numbers)
            return not list(team_checks.one_report(self.history))

        self.assertEqual([passes(0, 1, 2), passes(0, 0, 1, 2), passes(0, 2), passes(0, 1)], [True, False, False, False])

    def test_a_verdict_that_names_another_rank_or_comes_late(self):
        self.history.scenario.visit = "ask_status"

        def passes(culprit, verdict_s):
            self.history.ending.update(verdict=f"HELD UP: rank {culprit} (node0, pid 9) is computing", verdict_s=verdict_s)
            return not list(team_checks.status_names_the_culprit(self.history))

        self.assertEqual([passes(1, 1), passes(2, 1), passes(1, 5.1)], [True, False, False])

    def test_a_hunt_that_finds_nobody(self):
        self.history.scenario.hunt = [(0, "kill", 0)]
        self.objects(team_checks.hunts_strike)

    def test_a_finalize_that_lingers(self):
        self.assertEqual(list(team_checks.finalize_in_time(self.history)), [])
        self.history.processes[0].events["end"][0]["at_s"] += 11
        self.objects(team_checks.finalize_in_time)

    def test_a_report_that_lacks_a_rank_or_is_not_written(self):
        self.history.scenario.has_report, self.history.faults = True, []
        self.objects(team_checks.report_is_whole)
        self.history.output = "shoal: the report is in report.html"
        self.assertEqual(list(team_checks.report_is_whole(self.history)), [])
        self.history.report = "Some ranks are missing: 3."
        self.objects(team_checks.report_is_whole)

    def test_an_answer_to_a_stranger_or_a_thread_too_many_or_too_few(self):
        self.history.scenario.visit = "pester"
        right = {"strangers": 9, "answers": 0, "threads": [3], "ports": 1}
        self.history.ending.update(right)
        self.assertEqual(list(team_checks.strangers_get_nothing(self.history)), [])
        for wrong in {"answers": 1}, {"threads": [4]}, {"threads": [3, 4]}, {"threads": [2, 3]}, {"ports": 2}:
            self.history.ending.update(right | wrong)
            self.objects(team_checks.strangers_get_nothing)


class KilledWhileCancelling(unittest.TestCase):
    """From a record of seed 2026, whose sender was to cancel letters 0, 2 and 3, and died with none of that recorded."""

    LETTERS = [  # The seed, the count and the digest of each.
        (6150483943080489444, 4, "1d7dd3e9e01b17094"),
        (17911510007129985534, 4, "e9aa891936958f68"),
        (14569858807768532130, 4, "d023e9fbc235ce78"),
        (9043420942553950875, 8192, "7be645b2bd9ed6cd387000"),
        (18153263200091644457, 40000, "82b47e45eecc6888980b0a0"),
    ]

    def setUp(self):
        self.sender = [Call(call="send", rank=1, peer=4, seed=seed, count=n, entry_s=1) for seed, n, _ in self.LETTERS]

    def passes(self, *arrived, early=0):
        """The first `early` of them arrive at time 0, and the fifth letter is posted at time 1."""
        receives = [Call(call="receive", rank=4, peer=1, error=0, result=self.LETTERS[i][2]) for i in arrived]
        for call in receives[:early]:
            call.exit_s = 0
        history = SimpleNamespace(groups={0: Group(0, calls=self.sender + receives)})
        return not list(checks.messages_in_order(history))

    def test_the_genuine_record_passes(self):
        self.assertTrue(self.passes(1, 2, 3))

    def test_exactly_the_outcomes_that_the_sender_could_have_caused_pass(self):
        possible = [(0, 1, 2, 3, 4), (1, 2, 3, 4), (0, 1, 3, 4), (0, 1, 2, 4)]
        prefixes = {letters[:length] for letters in possible for length in range(6)}
        for length in range(6):
            for arrived in itertools.product(range(5), repeat=length):
                self.assertEqual(self.passes(*arrived), arrived in prefixes, arrived)

    def test_the_loss_of_a_letter_that_was_not_to_be_cancelled(self):
        self.assertFalse(self.passes(0, 2, 3))

    def test_the_loss_of_a_second_letter(self):
        self.assertFalse(self.passes(1, 3))

    def test_a_loss_though_the_sender_went_on_to_receive(self):
        self.sender.append(Call(call="receive", rank=1, peer=10))
        self.assertFalse(self.passes(1, 2, 3))

    def test_a_loss_though_the_send_returned(self):
        self.sender[0].error = 0
        self.assertFalse(self.passes(1, 2, 3))

    def test_a_loss_though_the_sender_went_on_to_cancel_a_later_letter(self):
        self.sender[2].call = "cancelled send"
        self.assertEqual([self.passes(1, 3), self.passes(0, 1, 4), self.passes(0, 1, 2)], [False, True, False])

    def test_a_loss_before_the_last_letter_was_posted(self):
        self.sender.pop()
        self.assertFalse(self.passes(1, 2, 3))

    def test_a_loss_that_showed_before_the_cancelling_began(self):
        self.assertFalse(self.passes(1, 2, 3, early=1))
        self.assertEqual([self.passes(0, 1, 3, early=early) for early in range(4)], [True, True, True, False])

    def test_a_loss_that_showed_before_an_earlier_letter_was_cancelled(self):
        self.sender[-1].entry_s = -1
        vars(self.sender[0]).update(call="cancelled send", cancelled_s=1)
        self.assertEqual([self.passes(1, 3, early=early) for early in range(3)], [True, True, False])

    def test_where_waits_fail_no_letter_may_be_missing(self):
        for letter in self.sender:
            letter.error, letter.text = team_checks.REVOKED, "MPI_Wait: send to rank 4 failed"
        self.sender.append(Call(call="receive", rank=1, peer=10))
        prefixes = {tuple(range(length)) for length in range(6)}
        for length in range(6):
            for arrived in itertools.product(range(5), repeat=length):
                self.assertEqual(self.passes(*arrived), arrived in prefixes, arrived)
        self.assertFalse(self.passes(1, 2, 3, early=1))

    def test_a_cancellation_that_is_recorded_after_the_letter_was_overtaken(self):
        vars(self.sender[0]).update(call="cancelled send", cancelled_s=2)
        self.assertEqual([self.passes(1, 2, early=early) for early in range(2)], [True, False])

    def test_a_loss_among_sends_that_are_not_letters(self):
        self.sender[0].seed += 1
        self.assertFalse(self.passes(1, 2, 3))


if __name__ == "__main__":
    unittest.main()
