"""Reads a run's records into processes, groups, calls and faults."""

import json
import math
import re
from collections import defaultdict
from dataclasses import dataclass, field
from types import SimpleNamespace
from typing import Any

SIDE = -1
# These must cost time and no error, so they are kept apart from the faults that may excuse one.
HARDSHIPS = ("reset", "stuck", "damage", "weather", "slow", "detour")
ONE_LINK = re.compile(r"link=\d+-\d+|from=\d+:to=\d+")
APPLIED = re.compile(r"fault (\w+):?(\S*)@\S+ applied at ([\d.]+)")


class Call(SimpleNamespace):
    """The members of an entry and its exit. `error` stays None if the call never returned."""

    error: int | None = None
    result: Any = None
    text, exit_s, sequence = "", math.inf, None
    pattern, sources, skew = None, None, 0  # Only the wide repertoire's collectives have these.
    cancelled_s = -math.inf

    @property
    def succeeded(self):
        return self.error == 0


@dataclass
class Process:
    number: int
    node: str
    pid: int
    started_s: float
    calls: dict = field(default_factory=dict)
    groups: dict = field(default_factory=dict)  # This process's name for a group -> the event that opens it.
    events: dict = field(default_factory=lambda: defaultdict(list))

    @property
    def outcome(self):
        return self.events["leave"][0]["outcome"] if self.events["leave"] else None


@dataclass
class Group:
    name: object  # A count of rebuilds, ("side", colour), or (kind, place in the parent's sequence, colour, parent).
    claims: list = field(default_factory=list)  # (process, rank, size), from each process that believes itself in it.
    calls: list = field(default_factory=list)
    keys: dict = field(default_factory=dict)  # In a derived group, rank -> what should have ordered it.
    frees: list = field(default_factory=list)  # By members that may have left others waiting.
    made_s: float = 0  # When the first member had it.
    closings: list = field(default_factory=list)  # Misdeeds that concern this group alone.

    @property
    def size(self):
        return self.claims[0][2]

    @property
    def members(self):
        return {rank: process for process, rank, _ in self.claims}

    def named(self, *names):
        return [call for call in self.calls if call.call in names]

    def collectives(self):
        """The calls that should match, a list for each place in the group's sequence."""
        matched = defaultdict(list)
        for call in self.calls:
            if call.sequence is not None:
                matched[call.sequence].append(call)
        return list(matched.values())


@dataclass
class Fault:
    kind: str
    victims: set
    at_s: float
    until_s: float = math.inf
    frames: int = 0  # How many it damages.
    is_own: bool = False  # Its victim brought it about, and recorded it first.


def read_process(path):
    # What follows the last newline is a line that a kill cut short.
    start, *events = [json.loads(line) for line in path.read_text().split("\n")[:-1]] or [None]
    if start is None:
        return None
    process = Process(start["process"], start["node"], start["pid"], start["at_s"])
    for event in events:
        kind = event.pop("event")
        if kind == "enter":
            process.calls[event["id"]] = Call(process=process.number, entry_s=event.pop("at_s"), **event)
        elif kind == "exit":
            vars(process.calls[event["id"]]).update(exit_s=event.pop("at_s"), **event)
        elif kind == "group":
            process.groups[event["group"]] = event
        else:
            process.events[kind].append(event)
    return process


class History:
    def __init__(self, scenario, directory):
        self.scenario = scenario
        self.ending = json.loads((directory / "ending.json").read_text())
        self.output = (directory / "output").read_text(errors="replace")
        self.report = "".join(page.read_text() for page in directory.glob("report.html"))
        self.processes: dict[int, Process] = {}
        self.restarted = []
        for process in sorted(filter(None, map(read_process, directory.glob("*.jsonl"))), key=lambda p: p.started_s):
            if self.processes.setdefault(process.number, process) is not process:
                self.restarted.append(process)
        self.groups = self.find_groups()
        self.sort_faults()

    def sort_faults(self):
        faults = sorted(self.injected_faults() + self.own_faults(), key=lambda fault: fault.at_s)
        self.faults = [fault for fault in faults if fault.kind not in HARDSHIPS]
        self.hardships = [fault for fault in faults if fault.kind in HARDSHIPS]

    def spares_first_groups(self):
        """A spare counts groups from its own first. A roll call at any other member tells which that was."""
        first = dict.fromkeys(range(self.scenario.ranks), 0)
        rolls = [c for p in self.processes.values() for c in p.calls.values() if c.call == "roll" and c.succeeded]
        for roll in sorted(rolls, key=lambda call: call.process):
            for process, name in roll.result if roll.process in first else []:
                first.setdefault(process, first[roll.process] + roll.group - name)
        return first

    def find_groups(self):
        groups: dict[object, Group] = {}
        first = self.spares_first_groups()
        for process in (p for p in self.processes.values() if p.number in first):
            names = {local: first[process.number] + local for local in process.groups}
            if SIDE in names:
                names[SIDE] = ("side", next(c.value for c in process.calls.values() if c.call == "split"))
            for local, event in process.groups.items():
                if "parent" in event:
                    names[local] = (*event["origin"], names[event["parent"]])
                group = groups.setdefault(names[local], Group(names[local], made_s=math.inf))
                group.made_s = min(group.made_s, event["at_s"])
                if "key" in event:
                    group.keys[event["rank"]] = event["key"]
                group.claims.append((process.number, event["rank"], event["size"]))
            for event in process.events["freed"]:
                groups[names[event["group"]]].frees.append(Fault("free", {process.number}, event["at_s"]))
            for event in process.events["closed"]:
                groups[names[event["group"]]].closings.append(Fault(event["kind"], {process.number}, event["at_s"]))
            for event in process.events["acknowledged"] + process.events["is_revoked"]:
                event["group"] = names[event["group"]]
            for event in process.events["cancelled"]:
                vars(process.calls[event["id"]]).update(call="cancelled send", cancelled_s=event["at_s"])
            for call in process.calls.values():
                call.rank, call.group = process.groups[call.group]["rank"], names[call.group]
                groups[call.group].calls.append(call)
        return groups

    def node_name(self, number):
        """Nodes are numbered in the order of their lowest ranks. Those of machines have their hosts' names."""
        if not self.scenario.machines:
            return f"node{number}"
        return list(dict.fromkeys(self.processes[process].node for process in sorted(self.processes)))[number]

    def victims(self, kind, target):
        """For a cut, those on the smaller side, or at both ends of a link."""
        numbers = {int(number) for number in re.findall(r"\d+", target.partition(":frames")[0])}
        if target.startswith("rank") and kind not in ("cut", "corrupt"):
            return numbers
        nodes = {self.processes[n].node if target.startswith("rank") else self.node_name(n) for n in numbers}
        return {process.number for process in self.processes.values() if process.node in nodes}

    def injected_faults(self):
        faults = []
        for kind, target, at_s in APPLIED.findall(self.output):
            if kind == "blackhole":
                kind = "stuck" if target.endswith(":existing") else "cut"
            # No scenario that spoils a link also takes away every third node.
            if kind == "cut" and ONE_LINK.match(target) and self.scenario.nodes > 2:
                kind = "detour"
            victims = self.victims(kind, target) if kind not in HARDSHIPS else set()
            frames = int(target.partition(":frames=")[2] or 1) if kind == "corrupt" else 0
            if kind not in ("resume", "heal"):
                faults.append(Fault("kill" if kind == "restart" else kind, victims, float(at_s), frames=frames))
            for fault in faults:
                if (kind, fault.kind) == ("heal", "cut") or (kind, fault.victims) == ("resume", victims):
                    fault.until_s = float(at_s)
        return faults

    def own_faults(self):
        return [
            Fault(event["kind"], {process.number}, event["at_s"] + event["delay_s"], is_own=True)
            for process in self.processes.values()
            for event in process.events["fault"]
        ]

    def successor(self, group):
        """What a shrink made of a team, if anything."""
        return self.groups.get(("survivors", 0, 0, group.name))

    def hit(self, *kinds):
        """The processes that faults of these kinds have hit."""
        return {victim for fault in self.faults if fault.kind in kinds for victim in fault.victims}

    def faults_of(self, group):
        """The faults that may break a group. One that died before it could say so may be a member."""
        members = set(group.members.values())
        if self.scenario.harmless:
            return []
        faults = [fault for fault in self.faults if len(members) < group.size or fault.victims & members]
        # A member that is unsure whether all have a side or derived group frees it, without joining the others' call.
        return sorted(faults + group.frees + group.closings, key=lambda fault: fault.at_s)
