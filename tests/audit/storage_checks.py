"""The checks for runs on files and windows. Each yields its violations."""

import itertools
import math
from array import array
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import checks
import script_checks
import team_checks
from checks import ERROR_LIMIT_S, RECOVERY_LIMIT_S, successes
from history import Call
from scenarios import Scenario

CELLS, MIXED = 96, -1  # As in storage/cells.h.
FILE_IN_USE, NO_SPACE = 29, 41
RECOVERIES = ("commit", "shrink")


def stamps_in(content: bytes, run_words: int) -> list[int]:
    """The stamp that all the words of each cell have, or MIXED."""
    words = array("Q", content)
    found: list[set[int]] = [set() for _ in range(CELLS)]
    for place, word in enumerate(words):
        found[place // run_words % CELLS].add(word >> 32 if word == 0 or word & 0xFFFFFFFF == place else MIXED)
    return [MIXED if len(stamps) > 1 else max(stamps, default=0) for stamps in found]


class StorageHistory(script_checks.ScriptHistory):
    def __init__(self, scenario: Scenario, directory: Path) -> None:
        super().__init__(scenario, directory)
        run_words = {event["store"]: event["run_words"] for _, event in team_checks.events(self, "shape")}
        # What the job left on its disk, as reads that begin after its end.
        self.last_reads = []
        for path in directory.glob("files/[0-9]*"):
            store = int(path.name)
            stamps = stamps_in(path.read_bytes(), run_words[store])
            self.last_reads.append(Call(store=store, cells=range(CELLS), result=stamps, entry_s=self.ending["at_s"]))

    def work(self) -> list[Call]:
        """The calls on files and windows."""
        return [call for call in self.calls() if call.call not in RECOVERIES]

    def is_hit(self, call: Call) -> bool:
        return any(checks.excuses(fault, call, self.groups[call.group]) for fault in self.faults_of(self.groups[call.group]))

    def meets_a_full_disk(self, call: Call) -> bool:
        changes = sorted((event["at_s"], event["is_full"]) for _, event in team_checks.events(self, "disk"))
        spans = itertools.pairwise([*changes, (math.inf, False)])
        return any(is_full and from_s <= call.exit_s and call.entry_s <= until_s for (from_s, is_full), (until_s, _) in spans)


def reads_find_the_last_write(history: StorageHistory) -> Iterator[str]:
    """A cell has the last write that was confirmed before the read. Or it has all or part of a later one that had begun."""
    writes = defaultdict(list)
    for call in history.calls("write"):
        for cell in call.cells:
            writes[call.store, cell].append(call)
    for read in successes(history.calls("read")) + history.last_reads:
        for cell, stamp in zip(read.cells, read.result, strict=True):
            begun = [write for write in writes[read.store, cell] if write.entry_s <= read.exit_s]
            confirmed = max((write.stamp for write in successes(begun) if write.exit_s <= read.entry_s), default=0)
            later = {write.stamp for write in begun if write.stamp > confirmed}
            if stamp != confirmed and stamp not in later and not (later and stamp == MIXED):
                yield f"cell {cell} has stamp {stamp}, though {confirmed} was confirmed: {read}"


def tickets_count_up(history: StorageHistory) -> Iterator[str]:
    """Fetch-and-op gives each number once, and counts every call that had ended and none that had not begun."""
    counters = defaultdict(list)
    for call in history.calls("ticket"):
        counters[call.store, call.stamp].append(call)
    for calls in counters.values():
        taken = successes(calls)
        for call in taken:
            ended = sum(other.exit_s < call.entry_s for other in taken)
            begun = sum(other.entry_s <= call.exit_s for other in calls)
            if not ended <= call.result < begun or sum(other.result == call.result for other in taken) > 1:
                yield f"a wrong ticket among {sorted(other.result for other in taken)}: {call}"


def verdicts_are_shared(history: StorageHistory) -> Iterator[str]:
    """A collective call waits for every member, and ends alike on all unless a fault falls before its end."""
    for group in history.groups.values():
        for calls in group.collectives():
            last_entry_s = max(call.entry_s for call in calls) if len(calls) == group.size else math.inf
            yield from (f"success before all had entered: {call}" for call in successes(calls) if call.exit_s < last_entry_s)
            if len({call.error for call in calls}) > 1 and not any(map(history.is_hit, calls)):
                yield f"the classes {[call.error for call in calls]} from one call: {calls[0]}"


def errors_have_a_cause(history: StorageHistory) -> Iterator[str]:
    """A file is in use only if a rank that is silent, but alive, had opened it."""
    silent = history.hit("pause", "cut")
    held = {call.store for call in history.calls("open") if call.process in silent}
    for call in (call for call in history.calls() if call.error):
        if call.error == NO_SPACE:
            has_cause = history.meets_a_full_disk(call)
        elif call.error == FILE_IN_USE:
            has_cause = call.store in held and bool(silent - history.members_of(call.group))
        else:
            has_cause = history.is_hit(call)
        if not has_cause:
            yield f"an error with no cause: {call}"


def errors_name_their_cause(history: StorageHistory) -> Iterator[str]:
    """A full disk is named with the file, and a fault by the node of a victim."""
    victims = history.hit(*checks.REMOVALS)
    nodes = {history.processes[victim].node for victim in victims}
    for call in (call for call in history.work() if call.error and call.process not in victims):
        if call.error in (NO_SPACE, FILE_IN_USE):
            is_named = f"/disk/{call.store}" in call.text and (call.error == FILE_IN_USE or "No space left" in call.text)
        else:
            is_named = any(node in nodes for _, node in checks.NAMED.findall(call.text))
        if not is_named:
            yield f"the cause is not named: {call}"


def the_left_out_write_nothing(history: StorageHistory) -> Iterator[str]:
    for shrink in successes(history.calls("shrink")):
        left_out = history.members_of(shrink.group) - history.members_of(shrink.slot)
        for call in successes(history.groups[shrink.group].named("write")):
            if call.process in left_out and call.cells and call.entry_s > shrink.exit_s:
                yield f"a write by a rank that had been left out: {call}"


def waits(history: StorageHistory) -> Iterator[tuple[float, Call]]:
    """Counted from the later of the call's entry and its group's first fault."""
    stopped = history.hit("kill", "pause")
    for group in history.groups.values():
        for fault in history.faults_of(group)[:1]:
            for call in group.calls:
                if call.error is not None and call.process not in stopped:
                    yield call.exit_s - max(call.entry_s, fault.at_s), call


def calls_end_in_time(history: StorageHistory) -> Iterator[str]:
    for wait_s, call in waits(history):
        if wait_s > (RECOVERY_LIMIT_S if call.call in RECOVERIES else ERROR_LIMIT_S):
            yield f"waited {wait_s:.2f} s: {call}"


def the_trouble_was_met(history: StorageHistory) -> Iterator[str]:
    """A run shows nothing if its fault missed the work, or if nobody read afterwards."""
    errors = {call.error for call in history.calls() if call.error}
    if "fills_disk" in history.scenario.settings and NO_SPACE not in errors:
        yield "no call met the full disk"
    if not errors and not history.scenario.harmless:
        yield "no call met the fault"
    if not successes(history.groups[max(history.views)].named("read")):
        yield "the last group read nothing"
    if history.scenario.settings["stores"] == "files" and not history.last_reads:
        yield "no file was left"


def slowest_error_s(history: StorageHistory) -> float:
    return max((wait_s for wait_s, call in waits(history) if call.error and call.call not in RECOVERIES), default=0)


def slowest_recovery_s(history: StorageHistory) -> float:
    return max((wait_s for wait_s, call in waits(history) if call.call in RECOVERIES), default=0)


CHECKS = [
    reads_find_the_last_write, tickets_count_up, verdicts_are_shared, errors_have_a_cause, errors_name_their_cause,
    the_left_out_write_nothing, calls_end_in_time, the_trouble_was_met, script_checks.one_outcome,
    script_checks.survivors_go_on, script_checks.scripts_end, team_checks.finalize_in_time, checks.finalize_fails_for_a_cause,
]  # fmt: skip
