"""Reads the machines' records, and the list of faults, into one history."""

import gzip
import math
import re
import struct
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

SLOT = struct.Struct("=8I")
STOPS = ("freeze", "power", "loss")
CUTS = ("partition", "mute", "deaf")


@dataclass
class Fault:
    kind: str
    machines: set
    start_s: float  # It had not begun before this,
    in_force_s: float  # and had reached all its machines by this.
    end_s: float = math.inf

    @classmethod
    def parse(cls, text):
        """KIND:MACHINES:START[..IN_FORCE][:END], such as partition:0,4-7:1700000000..1700000002."""
        kind, machines, start, *end = text.split(":")
        if kind not in STOPS + CUTS:
            raise ValueError(kind)
        spans = [span.split("-") for span in machines.split(",")]
        numbers = {number for span in spans for number in range(int(span[0]), int(span[-1]) + 1)}
        times = start.split("..")
        return cls(kind, numbers, float(times[0]), float(times[-1]), *map(float, end))


@dataclass
class Error:
    entry_s: float
    exit_s: float
    error_class: int
    text: str
    collective: bool


@dataclass
class Member:
    """What one process did in one group. Only entered and sent are known of one that was killed."""

    process: int
    rank: int
    size: int
    joined_s: float
    going_s: float | None = None  # When its first checked step ended.
    transposing_s: float | None = None  # When it began a transpose that was unfinished at its error.
    shrink_s: tuple | None = None  # Its entry and exit.
    entered: int | None = None
    completed: int | None = None
    sent: int | None = None
    received: int = 0
    members_digest: int = 0
    results_digest: int = 0
    sum_digest: int = 0
    error: Error | None = None
    refused: Error | None = None
    retries: list = field(default_factory=list)  # Of a collective after the error: (failed, seconds).


class History:
    def __init__(self, directories, faults):
        self.faults = faults
        self.groups: dict[int, dict[int, Member]] = defaultdict(dict)  # By epoch, then by process.
        self.machine, self.node = {}, {}  # of each process
        self.launches, self.exits = defaultdict(list), defaultdict(list)  # of each machine
        self.readmitted, self.wrong, self.abandoned, self.phases, self.done = [], [], [], [], set()
        self.overdue = {}  # process -> the group, phase and call in which it gave up
        for machine, directory in numbered(directories):
            self.read_log(machine, directory)
            if (directory / "slots").exists():
                self.read_slots(directory)
        self.size = max((member.size for member in self.groups[0].values()), default=0)

    def read_log(self, machine, directory):
        texts = dict(line.split(" ", 1) for line in lines(directory / "texts"))
        for line in lines(directory / "log"):
            event, *words = line.split()
            if event == "launch":
                self.launches[machine].append(float(words[0]))
            elif event == "exit":
                self.exits[machine].append((float(words[0]), int(words[1])))
            elif event in ("phase", "wrong", "abandoned"):
                {"phase": self.phases, "wrong": self.wrong, "abandoned": self.abandoned}[event].append(line)
            elif event == "init":
                process = int(words[0])
                if process in self.node:
                    self.readmitted.append(process)
                self.node[process] = words[1]
                self.machine[process] = integers(words[1])[-1] if machine is None else machine
            elif event == "overdue":
                self.overdue[int(words[0])] = tuple(words[1:])
            elif event == "done":
                self.done.add(int(words[0]))
            else:
                self.read_group_event(event, int(words[0]), self.groups[int(words[1])], words[2:], texts)

    @staticmethod
    def read_group_event(event, process, group, words, texts):
        if event == "group":
            group[process] = Member(process, int(words[0]), int(words[1]), float(words[2]))
        member = group[process]
        if event == "going":
            member.going_s = float(words[0])
        elif event == "transposing":
            member.transposing_s = float(words[0])
        elif event == "shrink":
            member.shrink_s = float(words[0]), float(words[0]) + float(words[1])
        elif event == "tally":
            member.entered, member.completed, member.sent, member.received = map(int, words[:4])
            member.members_digest, member.results_digest, member.sum_digest = (int(w, 16) for w in words[4:])
        elif event == "retry":
            member.retries.append((words[0] == "1", float(words[1])))
        elif event in ("error", "refused"):
            entry_s, took_s = float(words[0]), float(words[1])
            setattr(member, event, Error(entry_s, entry_s + took_s, int(words[2]), texts[words[3]], words[4] == "1"))

    def read_slots(self, directory):
        for process, _, epoch, entered, sent, *_ in SLOT.iter_unpack((directory / "slots").read_bytes()):
            member = self.groups.get(epoch, {}).get(process)
            if member and member.entered is None:
                member.entered, member.sent = entered, sent

    def unrecorded(self):
        return set(range(self.size)) - self.machine.keys()

    def victims(self, fault):
        """Processes without a record are taken to be those of the lost machines without one."""
        victims = {process for process, machine in self.machine.items() if machine in fault.machines}
        if fault.kind == "loss" and fault.machines - set(self.machine.values()):
            victims |= self.unrecorded()
        return victims

    def roster(self, epoch):
        """A group's processes in rank order. Its gaps are filled from the group before, first with those of lost machines."""
        group = self.groups[epoch]
        if epoch == 0:
            return list(range(self.size))
        known = {member.rank: process for process, member in group.items()}
        before = [process for process in self.roster(epoch - 1) if process is not None]
        position, at = {process: i for i, process in enumerate(before)}, 0
        roster: list[int | None] = []
        size = max(member.size for member in group.values())
        for rank in [*sorted(rank for rank in known if rank < size), size]:
            end, gap = position.get(known[rank], at) if rank < size else len(before), rank - len(roster)
            fillers = sorted(sorted(before[at:end], key=self.machine.__contains__)[:gap])
            roster += fillers + [None] * (gap - len(fillers)) + [known.get(rank)]
            at = end + 1
        return roster[:size]


def lines(path):
    """What launch.sh has compressed, and then what was written since."""
    packed = path.with_suffix(".gz")
    text = gzip.decompress(packed.read_bytes()).decode() if packed.exists() else ""
    return (text + (path.read_text() if path.exists() else "")).splitlines()


def integers(text):
    return [int(digits) for digits in re.findall(r"\d+", str(text))]


def numbered(directories):
    """A machine's number is the one in which the paths differ. In a lone directory, each node is a machine."""
    columns = [column for column in zip(*map(integers, directories)) if len(set(column)) > 1]
    return zip(columns[0] if len(directories) > 1 else [None], map(Path, directories))
