"""More checks, for the seeds that have teams or visits. Those seeds are held to checks.py as well."""

import functools
import operator
import re
from collections import defaultdict
from collections.abc import Callable

from checks import CRASH_LIMIT_S, ERROR_LIMIT_S, NAMED, NODE, REMOVALS, first_errors, successes
from reference import LANES, WORD, lanes_digest, operand_bits

PROC_FAILED, REVOKED = 101, 103
FREE_LIMIT_S = 1
STATUS_LIMIT_S = 5
NAP_S = 12  # As in workload/settings.h.
# As docs/capacity.md says: the program's, the service thread and the pulse thread.
THREADS_A_RANK = 3
INTEGER_OPS: dict[str, Callable[[int, int], int]] = {
    "sum": operator.add, "product": operator.mul, "min": min, "max": max, "and": operator.and_, "or": operator.or_,
    "xor": operator.xor, "all": lambda a, b: bool(a and b), "any": lambda a, b: bool(a or b),
    "odd": lambda a, b: bool(a) != bool(b),
}  # fmt: skip


def teams(history):
    return (group for group in history.groups.values() if group.named("leg"))


def rounds(group):
    """The calls of each of a team's agreements."""
    matched = defaultdict(list)
    for call in group.named("leg"):
        matched[call.round].append(call)
    return matched.values()


def events(history, kind):
    return ((process.number, event) for process in history.processes.values() for event in process.events[kind])


def survivors(group, call):
    """The processes that were still members after this agreement, as a success in it or later shows."""
    later = [each for each in group.named("leg") if each.round >= call.round] + group.named("shrink")
    return {each.process for each in successes(later)}


def integers_exact(history):
    for group in history.groups.values():
        for call in successes(group.named("integers")) if group.size > 1 else []:
            lanes = ([operand_bits(call.seed, rank, lane) for rank in range(group.size)] for lane in range(LANES))
            bits = [functools.reduce(INTEGER_OPS[call.op], operands) & WORD for operands in lanes]
            if lanes_digest(bits, call.count) != int(call.result, 16):
                yield f"wrong result: {call}"
    for process, event in events(history, "flushing"):
        if not event["kept"]:
            yield f"process {process} lost its flush-to-zero mode"


def legs_agree(history):
    """Across an intercommunicator each group gets the AND of the other's flags."""
    for group in teams(history):
        went_on = {call.process for call in successes(group.named("shrink"))}
        for calls in rounds(group):
            decided = [call for call in calls if call.succeeded or call.process in went_on]
            sides = {tuple(call.peers): call for call in decided}
            if any(call.error != decided[0].error or call.result != sides[tuple(call.peers)].result for call in decided):
                yield f"no agreement: {list({(call.error, call.result): call for call in decided}.values())}"
            for call in sides.values():
                flags = ([c.value for c in cs if c.rank in range(*call.peers)] for cs in (calls, decided))
                of_all, of_decided = (functools.reduce(operator.and_, each, -1) for each in flags)
                if call.result & ~of_decided or of_all & ~call.result & 0x7FFFFFFF:
                    yield f"not the AND of the survivors' flags: {call}"


def missing_members_fail_agreement(history):
    """An agreement fails exactly if a member is missing that not all the others had acknowledged."""
    acknowledged = {(event["group"], process): event for process, event in events(history, "acknowledged")}
    for group in teams(history):

        def has_acknowledged(call, rank, group=group):
            event = acknowledged.get((group.name, call.process))
            return event is not None and event["round"] <= call.round and not event["live"] >> rank & 1

        for calls in rounds(group):
            if len(successes(calls)) == group.size:
                continue
            living = survivors(group, calls[0])
            decided = [call for call in calls if call.process in living]
            unknown = {rank for rank in range(group.size) if not all(has_acknowledged(call, rank) for call in decided)}
            if successes(calls) and unknown - {call.rank for call in calls}:
                yield f"success though a member was missing: {successes(calls)[0]}"
            if decided and decided[0].error and not unknown - {call.rank for call in decided}:
                yield f"an error though nobody was missing unacknowledged: {decided[0]}"


def failures_listed(history):
    """A survivor lists whoever missed the agreement before, and nobody that no fault had hit."""
    for process, event in events(history, "acknowledged"):
        group = history.groups[event["group"]]
        before = [call for call in group.named("leg") if call.round == event["round"] - 1]
        if process in survivors(group, before[0]):
            listed = {rank for rank in range(group.size) if not event["live"] >> rank & 1}
            healthy = {rank for rank, member in group.members.items() if member not in history.hit(*REMOVALS)}
            absent = set(range(group.size)) - {call.rank for call in before}
            if listed & healthy or absent - listed or event["count"] != len(listed):
                yield f"process {process} lists ranks {sorted(listed)} as failed, and {sorted(absent)} were absent: {event}"


def closed_groups_carry_messages(history):
    """The only messages in a group with acknowledgements are those that its survivors pass round afterwards."""
    hit = history.hit(*REMOVALS)
    for name in {event["group"] for _, event in events(history, "acknowledged")}:
        group = history.groups[name]
        for call in group.named("send", "receive"):
            if call.error and not {call.process, group.members[call.peer]} & hit:
                yield f"an error between live members of a group that nobody had revoked: {call}"


def revocation_arrives(history):
    hit = history.hit(*REMOVALS)
    for process, event in events(history, "is_revoked"):
        if event["flag"] != event["should_be"] and process not in hit:
            yield f"process {process} is wrong about a revocation: {event}"
    for group in teams(history):
        for call in group.named("await_revocation"):
            if call.process not in hit and (call.error != REVOKED or call.exit_s - call.entry_s > ERROR_LIMIT_S):
                yield f"the revocation did not end this in time, with its class: {call}"


def error_classes(history):
    """Where ranks are only lost, errors have one of two classes. Nobody revokes a window or a halo's graph."""
    if any(fault.kind not in REMOVALS for fault in history.faults) or "team_misdeed" in history.scenario.settings:
        return
    for group in history.groups.values():
        allowed = [PROC_FAILED] if group.keys and group.name[0] in ("window", "network") else [PROC_FAILED, REVOKED]
        for call in first_errors(group):
            is_wildcard = call.call == "receive" and call.error == PROC_FAILED + 1
            # A team that works in a window meets its first error in an agreement, which has no quorum behind a cut.
            lacks_quorum = call.call == "leg" and call.process in history.hit("cut") and "for a quorum" in call.text
            if call.error not in allowed and not is_wildcard and not lacks_quorum:
                yield f"not of the classes {allowed}: {call}"


def crashes_reach_teams(history):
    kills = [fault for fault in history.faults if fault.kind == "kill"]
    for group in teams(history) if history.scenario.family == "team_crash" else []:
        for call in first_errors(group):
            if call.process not in history.hit("kill") and call.exit_s - kills[0].at_s >= CRASH_LIMIT_S:
                yield f"a crash took {call.exit_s - kills[0].at_s:.2f} s to reach {call}"


def recovery_in_time(history):
    """Counted from the last fault, or from the entry of the last member to enter while this call waited."""
    stopped = history.hit("kill", "pause")
    for group in teams(history):
        faults = history.faults_of(group)
        for calls in [*rounds(group), group.named("shrink")] if faults else []:
            for call in (call for call in calls if call.error is not None and call.process not in stopped):
                starts_s = [each.entry_s for each in calls] + [fault.at_s for fault in faults]
                if call.exit_s - max(at_s for at_s in starts_s if at_s <= call.exit_s) > ERROR_LIMIT_S:
                    yield f"waited too long for the silent: {call}"
    for group in history.groups.values():
        for call in group.named("lock", "unwanted"):
            starts_s = [call.entry_s] + [fault.at_s for fault in history.faults_of(group)[:1]]
            if call.error is not None and call.process not in stopped and call.exit_s - max(starts_s) > ERROR_LIMIT_S:
                yield f"waited too long: {call}"


def left_out_everywhere(history):
    """Once a process has seen a shrink leave somebody out, no shrink that it enters later keeps that one."""
    shrinks = defaultdict(list)
    for group in teams(history):
        for call in successes(group.named("shrink")):
            new = history.successor(group)
            if new and len(new.members) == new.size:
                shrinks[call.process].append((call, set(group.members.values()), set(new.members.values())))
    for seen in shrinks.values():
        for first, before, after in seen:
            for later, _, members in seen:
                if later.entry_s > first.exit_s and (before - after) & members:
                    yield f"processes {sorted((before - after) & members)} were left out by {first}, but kept by {later}"


def links_cost_only_time(history):
    """A link with a way round excuses no error, which `no_false_alarm` holds. Nor may it hold up a call that all have entered."""
    breaks_s = [hardship.at_s for hardship in history.hardships if hardship.kind == "detour"]
    if not breaks_s or history.faults:
        return
    for calls in (calls for group in history.groups.values() for calls in group.collectives()):
        due_s = max(*breaks_s, *(call.entry_s for call in calls))
        for call in (call for call in successes(calls) if call.exit_s > due_s + ERROR_LIMIT_S):
            yield f"a detour took {call.exit_s - due_s:.2f} s: {call}"
    for process in history.processes.values():
        if process.outcome == "left out":
            yield f"process {process.number} was evicted by a broken link"


def closings_reach_all(history):
    """Every member fails the call that one revoked or got wrong, or that it was too late for, at the deadline."""
    deadline_s = float(history.scenario.environment.get("SHOAL_DEADLINE", "0s")[:-1])
    for group in (group for group in history.groups.values() if group.closings):
        closing, errors = group.closings[0], first_errors(group)
        if len(errors) < group.size:
            yield f"only {len(errors)} members of {group.name} got an error after {closing}"
        for call in (call for call in errors if call.process not in closing.victims):
            if closing.kind == "revoke" and call.error != REVOKED:
                yield f"not the class of a revocation: {call}"
            if closing.kind == "late" and not deadline_s - 1 < call.exit_s - closing.at_s < deadline_s + 2:
                yield f"failed {call.exit_s - closing.at_s:.2f} s after a rank fell behind: {call}"


def cancellations_hold(history):
    """For sends that race with their receiver, messages_in_order holds that exactly the others arrive."""
    for group in history.groups.values():
        for call in successes(group.named("unwanted")):
            if not call.result:
                yield f"not taken back, though nothing could match it: {call}"


def mistakes_are_refused(history):
    """That they leave the group usable is held by no_false_alarm."""
    for process, event in events(history, "mistakes"):
        if not event["refused"]:
            yield f"process {process} got no error for an invalid rank or count"


def locks_exclude(history):
    """Tickets are taken once each. Only a holder that never said which it took may leave a gap."""
    for group in history.groups.values():
        by_owner = defaultdict(list)
        for call in group.named("lock"):
            by_owner[call.peer].append(call)
        for owner, calls in by_owner.items():
            tickets = [call.result for call in successes(calls)]
            if len(set(tickets)) < len(tickets) or max(tickets, default=0) >= len(calls):
                yield f"the tickets under rank {owner}'s lock in {group.name} are {sorted(tickets)}"


def frees_wait_for_nobody(history):
    for process, event in events(history, "free"):
        if event["at_s"] - event["from_s"] > FREE_LIMIT_S and process not in history.hit("pause"):
            yield f"a free took process {process} {event['at_s'] - event['from_s']:.2f} s"


def spares_know_themselves(history):
    for process, event in events(history, "joined"):
        if event["is_spare"] != (process >= history.scenario.ranks):
            yield f"process {process} is wrong about being a replacement"
    for group in history.groups.values():
        shrank = {call.process for call in successes(group.named("shrink"))}
        for call in group.named("rebuild"):
            if call.error and call.process in shrank and "spare" not in call.text:
                yield f"the rebuild does not say that spares are too few: {call}"


def one_report(history):
    """A killed rank's last calls are lost only with its whole node."""
    if history.scenario.family != "fatal_report":
        return
    reports, victims = re.findall(r"^shoal: rank .*", history.output, re.MULTILINE), history.hit("kill")
    nodes = {history.processes[victim].node for victim in victims}
    has_witness = any(p.node in nodes and p.number not in victims for p in history.processes.values())
    if len(reports) != 1 or not nodes & {node for _, node in NAMED.findall(reports[0])}:
        yield f"not one report that names the culprit: {reports}"
    if has_witness and f"the last calls of rank {min(victims)}:" not in history.output:
        yield f"no last calls of rank {min(victims)} in: {history.output[-1000:]}"
    if not re.search(r"^  ranks? [\d,-]+.*: ", history.output, re.MULTILINE):
        yield f"nothing about the other ranks in: {history.output[-1000:]}"


def status_names_the_culprit(history):
    if history.scenario.visit != "ask_status":
        return
    verdict, culprit = history.ending["verdict"], history.processes[min(history.hit("pause") or {1})]
    is_named = re.search(rf"\branks? {culprit.number}\b", verdict) and culprit.node in re.findall(NODE, verdict)
    if not is_named or not verdict.startswith(("HELD UP", "STOPPED", "SILENT")):
        yield f"the verdict does not name rank {culprit.number} on {culprit.node}: {verdict}"
    if history.ending["verdict_s"] > STATUS_LIMIT_S:
        yield f"the verdict took {history.ending['verdict_s']:.2f} s"


def strangers_get_nothing(history):
    """That they change nothing is held by all the other checks, since the scenario allows no error."""
    ending = history.ending
    if history.scenario.visit == "pester":
        if not ending["strangers"] or ending["answers"]:
            yield f"no stranger got through, or a datagram was answered: {ending}"
        if ending["threads"] != [THREADS_A_RANK] or ending["ports"] != 1:
            yield f"a rank has not exactly {THREADS_A_RANK} threads and one port: {ending}"


def hunts_strike(history):
    """A hunt that found no holder would pass in silence."""
    planned = sum(kind != "resume" for _, kind, _ in history.scenario.hunt)
    if 2 * history.ending.get("strikes", 0) < planned:
        yield f"the hunt struck {history.ending.get('strikes', 0)} times of {planned}"


def finalize_in_time(history):
    """Counted from the last fault, or from the last entry before it returned."""
    starts_s = [fault.at_s for fault in history.faults] + [event["at_s"] for _, event in events(history, "leave")]
    starts_s += [fault.at_s + NAP_S for fault in history.faults if fault.kind == "nap"]
    starts_s += [hardship.at_s for hardship in history.hardships if hardship.kind == "detour"]
    for process, event in events(history, "end"):
        wait_s = event["at_s"] - max(at_s for at_s in starts_s if at_s <= event["at_s"])
        if wait_s > ERROR_LIMIT_S and process not in history.hit("pause"):
            yield f"MPI_Finalize took process {process} {wait_s:.2f} s"


def report_is_whole(history):
    """Without a fault it is written once, and lacks no rank."""
    if history.scenario.has_report and not history.faults:
        if history.output.count("the report is in") != 1 or "Some ranks are missing" in history.report:
            yield f"not one report of all ranks, with: {history.output[-500:]}"


CHECKS = [
    integers_exact, legs_agree, missing_members_fail_agreement, failures_listed, closed_groups_carry_messages,
    revocation_arrives, error_classes, crashes_reach_teams, recovery_in_time, left_out_everywhere, links_cost_only_time,
    closings_reach_all, cancellations_hold, locks_exclude, frees_wait_for_nobody, spares_know_themselves, one_report,
    mistakes_are_refused, status_names_the_culprit, strangers_get_nothing, hunts_strike, finalize_in_time,
    report_is_whole,
]  # fmt: skip
