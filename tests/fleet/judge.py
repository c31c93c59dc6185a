#!/usr/bin/env python3
"""Holds the records of a trial against the promises. See README.md."""

import argparse
import bisect
import math
import re
import struct
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass

from history import STOPS, Fault, History

PROMISED_S = 10
SHRINK_S = 30
START_BAR_S, STEPPING_BAR_S, FLOOD_BAR_S = 10, 20, 10
HARMLESS_PAUSE_S = 2
AT_ONCE_S = 2  # A rank may share its core with dozens.
CLOCKS_S = 0.1
FAILURE_CLASSES = (101, 103)  # MPIX_ERR_PROC_FAILED and MPIX_ERR_REVOKED
NAMED = re.compile(r"rank (\d+)(?: \(process \d+\))? on node ([\w./-]*\w)")


def mix(a, b):
    x = ((a + 1) * 0x9E3779B97F4A7C15 + b) % 2**64
    for _ in range(2):
        x = (x ^ x >> 32) * 0xD6E8FEB86659FD93 % 2**64
    return x ^ x >> 32


def reference_sum_digest(size):
    """Adding neighbours, level by level, is the promised tree."""
    level = [math.ldexp((bits >> 11) - 2**52, bits % 16 - 60) for bits in (mix(rank, 0) for rank in range(size))]
    while len(level) > 1:
        level = [a + b for a, b in zip(level[::2], level[1::2])] + level[len(level) & ~1 :]
    return mix(0, int.from_bytes(struct.pack("<d", level[0]), "little")) % 2**32


def birth_s(group):
    return min(member.joined_s for member in group.values())


def faults_of(history, epoch):
    """The faults that can touch a group, each with its victims in it. A short pause touches nothing."""
    roster = set(history.roster(epoch))
    born_s = birth_s(history.groups[epoch])
    for fault in history.faults:
        victims = history.victims(fault) & roster
        harmless = fault.kind == "freeze" and fault.end_s - fault.start_s <= HARMLESS_PAUSE_S
        over = fault.kind not in ("power", "loss") and fault.end_s + PROMISED_S < born_s
        if victims and not harmless and not over:
            yield fault, victims


def must_be_noticed(fault, group):
    """A death is for ever. Any other fault must have lasted for as long as an error may take, in the group's life."""
    return fault.kind in ("power", "loss") or fault.end_s - max(fault.in_force_s, birth_s(group)) > PROMISED_S


def errors(history):
    """Each member's error, with the faults that had begun by then."""
    for epoch, group in history.groups.items():
        faults = list(faults_of(history, epoch)) if group else []
        for member in group.values():
            if member.error:
                yield epoch, member, [(f, v) for f, v in faults if f.start_s <= member.error.exit_s + CLOCKS_S]


def delays(history):
    """How long each survivor waited for its error, from the later of the first fault and its entry."""
    for epoch, member, causes in errors(history):
        if causes and not any(fault.kind in STOPS and member.process in victims for fault, victims in causes):
            fault_s = min(fault.in_force_s for fault, _ in causes)
            yield epoch, member, member.error.exit_s - max(fault_s, member.error.entry_s)


def hit(history, kinds=None):
    return set().union(*(history.victims(fault) for fault in history.faults if not kinds or fault.kind in kinds))


def exact_results(history):
    """Every result is the reference's, and the same on all ranks"""
    yield from (line for line in history.wrong if not line.endswith("message"))
    for epoch, group in history.groups.items():
        digests, expected = defaultdict(set), reference_sum_digest(len(history.roster(epoch)) or 1)
        for member in group.values():
            if member.completed is not None:
                digests[member.completed].add(member.results_digest)
            if member.sum_digest not in (0, expected):
                yield f"process {member.process} has the wrong sum in group {epoch}"
        yield from (f"results differ after {n} calls in group {epoch}" for n, d in digests.items() if len(d) > 1)


def messages_in_order(history):
    """Messages arrive once, unmodified and in order: all of them, or a prefix and then an error"""
    yield from (line for line in history.wrong if line.endswith("message"))
    for epoch, group in history.groups.items():
        by_rank = {member.rank: member for member in group.values()}
        for member in group.values():
            sender = by_rank.get((member.rank - member.size // 3 - 1) % member.size)
            if sender and sender.sent is not None and member.completed is not None:
                if member.received > sender.sent or (member.received < sender.sent and not member.error):
                    yield f"process {member.process} got {member.received} of {sender.sent} in group {epoch}"


def all_entered(history):
    """No collective succeeds unless every member entered it"""
    for epoch, group in history.groups.items():
        entered = min((member.entered for member in group.values() if member.entered is not None), default=0)
        for member in group.values():
            if (member.completed or 0) > entered:
                yield f"process {member.process} completed call {member.completed} of group {epoch} too soon"


def errors_in_time(history):
    """Every survivor gets an error within 10 s of the later of the fault and its entry"""
    for epoch, member, delay_s in delays(history):
        if delay_s > PROMISED_S:
            yield f"process {member.process} waited {delay_s:.2f} s in group {epoch}: {member.error.text}"
    stopped = hit(history, STOPS)
    for epoch, group in history.groups.items():
        faults = faults_of(history, epoch) if group else ()
        if any(must_be_noticed(fault, group) for fault, _ in faults):
            for process in group.keys() - stopped:
                if not group[process].error:
                    yield f"process {process} got no error in group {epoch}"


def culprit_named(history):
    """The error has a failure's class, and names the call and the culprit's rank and node"""
    rosters = {epoch: dict(enumerate(history.roster(epoch))) for epoch in history.groups}
    for epoch, member, causes in errors(history):
        if not causes or any(member.process in victims for _, victims in causes):
            continue
        pairs = [(rosters[epoch].get(int(rank)), node) for rank, node in NAMED.findall(member.error.text)]
        named = [process if history.node.get(process, node) == node else None for process, node in pairs]
        # The accused comes first. Which end of a cut is to blame, nobody can tell.
        guilty = any(victims.intersection(named[:1] if fault.kind in STOPS else named) for fault, victims in causes)
        if not guilty or not member.error.text.startswith("MPI") or member.error.error_class not in FAILURE_CLASSES:
            yield f"process {member.process} in group {epoch}: {member.error}"


def no_false_alarm(history):
    """There is no error without a fault, or for a pause of 2 s"""
    for epoch, member, causes in errors(history):
        if not causes:
            yield f"process {member.process} in group {epoch}: {member.error}"
    yield from history.abandoned


def refusal(history):
    """After an error the group refuses collectives, at once"""
    stopped = hit(history, STOPS)
    for epoch, member, _ in errors(history):
        limit_s = math.inf if member.process in stopped else AT_ONCE_S if member.error.collective else PROMISED_S
        for failed, took_s in member.retries:
            if not failed or took_s > limit_s:
                yield f"process {member.process} in group {epoch}: refused={failed} after {took_s} s"


def one_new_group(history):
    """All who go on get the same group, in their old order, so at most one side goes on"""
    for epoch, group in history.groups.items():
        members = sorted(group.values(), key=lambda member: member.process)
        if len({member.size for member in members}) > 1:
            yield f"group {epoch} has sizes {sorted({member.size for member in members})}"
        if any(a.rank >= b.rank for a, b in zip(members, members[1:])):
            yield f"the ranks of group {epoch} repeat or are out of order"
        digests = {member.members_digest for member in members} - {0}
        if members and len(members) == members[0].size:
            digests.add(sum(mix(member.process, member.rank) for member in members) % 2**32)
        if len(digests) > 1:
            yield f"the members of group {epoch} disagree on who they are"


def failed_stay_failed(history):
    """A process that was left out is in no later group, and no minority goes on"""
    for epoch in range(1, len(history.groups)):
        before, group = history.groups[epoch - 1], history.groups[epoch]
        for process in group:
            if process not in before or before[process].refused:
                yield f"process {process} came back in group {epoch}"
        # A machine that is lost tells nobody, so its ranks' deaths are never confirmed and still count.
        if 2 * len(history.roster(epoch)) <= len(history.roster(epoch - 1)):
            yield f"group {epoch} is a minority of the {len(history.roster(epoch - 1))} before it"


def shrinks_in_time(history):
    """A shrink returns within 30 s of the last survivor's entry or the last fault"""
    stopped = hit(history, STOPS)
    for epoch, group in history.groups.items():
        calls = {p: member.shrink_s for p, member in group.items() if member.shrink_s and p not in stopped}
        starts_s = sorted([entry_s for entry_s, _ in calls.values()] + [fault.in_force_s for fault in history.faults])
        for process, (_, exit_s) in calls.items():
            took_s = exit_s - starts_s[bisect.bisect(starts_s, exit_s) - 1]
            if took_s > SHRINK_S:
                yield f"process {process} waited {took_s:.2f} s in the shrink of group {epoch}"


def phases_end_in_time(history):
    """Every phase ends within its limit"""
    frozen = hit(history, ("freeze",))
    places = Counter(place for process, place in history.overdue.items() if process not in frozen)
    for (epoch, phase, call), count in places.most_common():
        yield f"{count} ranks gave up in {call}, in phase {phase} of group {epoch}"


def restarts_refused(history):
    """A machine that is started again is refused"""
    yield from (f"process {process} got through MPI_Init twice" for process in history.readmitted)
    ends_s = [at_s for exits in history.exits.values() for at_s, status in exits if status == 0]
    for fault in history.faults:
        for machine in fault.machines if fault.kind == "power" else ():
            launches = history.launches[machine]
            statuses = [status for at_s, status in history.exits[machine] if at_s >= max(launches, default=0)]
            if len(launches) < 2:
                yield f"machine {machine} has no record of a second launch"
            elif not any(at_s > launches[-1] for at_s in ends_s):
                yield f"machine {machine} was started again only after the job had ended, which shows nothing"
            elif not statuses or 0 in statuses:
                yield f"machine {machine} was started again and did not end with an error"


def healthy_ranks_finish(history):
    """Nothing hangs, and ranks that no fault hit go on to the end"""
    if not history.size:
        yield "there is no record"
        return
    victims, killed, last = hit(history), hit(history, ("power", "loss")), history.groups[max(history.groups)]
    asleep = set().union(*(history.victims(f) for f in history.faults if f.kind == "freeze" and f.end_s == math.inf))
    for process in range(history.size):
        if process not in victims and (process not in last or last[process].error):
            yield f"process {process} did not go on to the end"
        elif process not in history.done and process not in killed and process not in asleep:
            yield f"process {process} did not get through MPI_Finalize"


PROMISES = [
    exact_results, messages_in_order, all_entered, errors_in_time, culprit_named, no_false_alarm, refusal,
    one_new_group, failed_stay_failed, shrinks_in_time, restarts_refused, healthy_ranks_finish, phases_end_in_time,
]  # fmt: skip


@dataclass
class Recovery:
    """What came of one fault. Its survivors are those of the group that it hit that no fault so far has touched."""

    fault: Fault
    survivors: int
    errors_s: list  # When each survivor got its error.
    slowest_wait_s: float
    transposing: int  # Survivors that had begun a transpose before the fault, and could not finish it.
    lost: list  # Survivors that did not step again.
    stepping_s: float  # When the last of the others did.


def recoveries(history):
    groups = {epoch: group for epoch, group in sorted(history.groups.items()) if group}
    rosters = {epoch: set(history.roster(epoch)) for epoch in groups}
    for fault in history.faults:
        victims = history.victims(fault)
        if fault.kind == "freeze" and fault.end_s - fault.start_s <= HARMLESS_PAUSE_S or not groups:
            continue
        before = max((epoch for epoch, group in groups.items() if birth_s(group) <= fault.start_s), default=0)
        # The group that got over it lacks the victims, unless the fault had ended and they stepped too.
        steppers = {e: {p for p, member in group.items() if member.going_s} for e, group in groups.items() if e > before}
        over = (e for e, stepped in steppers.items() if stepped and victims & rosters[e] <= stepped)
        after = groups.get(next(over, None), {})
        until_s = birth_s(after) if after else fault.in_force_s + STEPPING_BAR_S
        survivors = rosters[before].difference(*(history.victims(f) for f in history.faults if f.start_s < until_s))
        # Of a machine that was lost later, with its record, nothing can be said.
        survivors -= history.unrecorded() & hit(history, ("loss",))
        members = [member for process, member in groups[before].items() if process in survivors and member.error]
        steps_s = {process: member.going_s for process, member in after.items() if member.going_s}
        yield Recovery(
            fault,
            len(survivors),
            [member.error.exit_s for member in members],
            max((m.error.exit_s - max(m.error.entry_s, fault.in_force_s) for m in members), default=math.inf),
            sum((member.transposing_s or math.inf) < fault.start_s for member in members),
            sorted(survivors - steps_s.keys()),
            max(steps_s.values(), default=math.inf),
        )


def quick_start(history):
    """The job starts within 10 s of the last launch"""
    starts_s = [float(found) for line in history.phases for found in re.findall(r"after_last_launch_s=(\S+)", line)]
    if not starts_s or starts_s[0] >= START_BAR_S:
        yield f"the start took {starts_s[0]} s" if starts_s else "there is no record of the phase init"


def quick_floods(history: History) -> list[str]:
    """Rank 0 receives each flood within 10 s"""
    times_s = [found for line in history.phases for found in re.findall(r"senders=.* took_s=(\S+)", line)]
    return [f"a flood took {took_s} s" for took_s in times_s if float(took_s) >= FLOOD_BAR_S]


def faults_fall_in_transposes(history):
    """Each fault fell in the middle of a transpose, for most survivors"""
    for recovery in recoveries(history):
        if 2 * recovery.transposing <= recovery.survivors:
            yield f"{recovery.fault.kind}: only {recovery.transposing} of {recovery.survivors} were in one"


def stepping_again(history):
    """Within 20 s of each fault, every healthy rank is stepping again"""
    for recovery in recoveries(history):
        took_s = recovery.stepping_s - recovery.fault.in_force_s
        if recovery.lost:
            yield f"{recovery.fault.kind}: {len(recovery.lost)} healthy ranks did not step, such as {recovery.lost[:5]}"
        elif took_s > STEPPING_BAR_S:
            yield f"{recovery.fault.kind}: stepping again after {took_s:.2f} s"


# What a run at full size must show, beyond the promises.
BARS = [quick_start, quick_floods, faults_fall_in_transposes, stepping_again]


def print_recoveries(history):
    row = "{:<10}{:>9}{:>10}{:>12}{:>8}{:>9}{:>9}{:>12}{:>6}{:>12}".format
    if history.faults:
        print("Times are in seconds from when the fault was in force; a wait counts from the call's entry if that is later.")
        print(row("fault", "applying", "survivors", "transposing", "errors", "first", "last", "worst wait", "lost", "stepping"))
    for r in recoveries(history):
        at_s = r.fault.in_force_s
        first_s, last_s = (pick(r.errors_s, default=math.inf) - at_s for pick in (min, max))
        times = [f"{s:.2f}" for s in (at_s - r.fault.start_s, first_s, last_s, r.slowest_wait_s, r.stepping_s - at_s)]
        print(row(r.fault.kind, times[0], r.survivors, r.transposing, len(r.errors_s), *times[1:4], len(r.lost), times[4]))


def print_figures(history):
    print(*sorted(history.phases), sep="\n")
    waits = defaultdict(list)
    for epoch, member, delay_s in delays(history):
        waits[epoch].append((delay_s, member.error.exit_s, member.error.text))
    for epoch, waited in sorted(waits.items()):
        fault_s = min(fault.start_s for fault, _ in faults_of(history, epoch))
        delay_s, _, text = max(waited)
        last_s = max(exit_s for _, exit_s, _ in waited)
        print(f"group {epoch}: {len(waited)} survivors' errors, the slowest after {delay_s:.2f} s,", end=" ")
        print(f"the last {last_s - fault_s:.2f} s after the fault began: {text}")
        refused = sum(member.refused is not None for member in history.groups[epoch].values())
        going = [member.going_s for member in history.groups.get(epoch + 1, {}).values() if member.going_s]
        again = f", {max(going) - fault_s:.2f} s after the fault began" if going else ""
        print(f"  {refused} were refused a new group; {len(going)} went again{again}")


def report(history, bars=False):
    """Returns whether a promise was broken."""
    print(f"{history.size} ranks, with records from {len(set(history.machine.values()))} machines")
    print_figures(history)
    print_recoveries(history)
    broken = False
    for promise in PROMISES + (BARS if bars else []):
        violations = list(promise(history))
        print(f"BROKEN {len(violations)} times:" if violations else "held:", promise.__doc__)
        for violation in violations[:4]:
            print("   ", violation)
        broken |= bool(violations)
    return broken


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+")
    parser.add_argument("--fault", type=Fault.parse, action="append", default=[], help=Fault.parse.__doc__)
    parser.add_argument("--bars", action="store_true", help="also hold the run to the bars for the main job")
    arguments = parser.parse_args()
    return report(History(arguments.directories, arguments.fault), arguments.bars)


if __name__ == "__main__":
    sys.exit(main())
