"""Scripted families about the ends of a process: exit handlers that go on with the program, signals, and Hydra."""

import signal

import founding_scenarios
import mail_scenarios
import scripted_scenarios
from network_scenarios import LATE_MS, in_turn
from script import BLOCKING, NO_GROUP, WORLD
from scripted_scenarios import MESSAGE_WORDS, begin

WAYS_OUT = 3  # As in the player: exit, errx, and a return from main.
COUNTED = [signal.SIGUSR1, signal.SIGUSR2, signal.SIGHUP, signal.SIGTERM, signal.SIGRTMIN + 1]
RECIPIENTS = ["launcher", "all", "all, the launcher last"]


def in_handlers(s, family):
    """Each rank exits with 0 somewhere in its script, and plays the rest in a row of handlers.
    Each begins by spoiling the inputs."""
    family(s)
    for lines in s.script.lines:
        first = next(index for index, line in enumerate(lines) if line.startswith("init")) + 1
        for _ in range(s.random.choice([0, 1, 5, 40])):
            lines.insert(s.random.randint(first, len(lines)), f"quit {NO_GROUP} {BLOCKING} {s.random.randrange(WAYS_OUT)} 0 0 0")


def tangle_in_handlers(s):
    in_handlers(s, in_turn(s, [scripted_scenarios.tangled_program] * 2 + [scripted_scenarios.halos_behind_a_backlog]))


def mail_in_handlers(s):
    in_handlers(
        s,
        s.random.choice([mail_scenarios.scrambled_mail, mail_scenarios.scrambled_flood, mail_scenarios.scramble_among_stutters]),
    )


def partings_in_handlers(s):
    in_handlers(
        s, s.random.choice([scripted_scenarios.freed_requests, scripted_scenarios.last_words, founding_scenarios.late_founders])
    )


def faults_in_handlers(s):
    in_handlers(s, s.random.choice([scripted_scenarios.tangle_with_a_fault, mail_scenarios.scramble_with_a_fault]))


def slow_handler(s):
    """A handler computes for longer than an error may take, with data on its way in both directions.
    It is no fault, and hides none."""
    script, everybody = begin(s, s.random.choice(["3x1", "2x2", "1x3", "3x2"]))
    slow, victim = s.random.sample(everybody, 2)
    script.steps(everybody, WORLD, 2)
    script.add([rank for rank in everybody if rank != slow], "compute", count=s.random.choice([0, 500]))
    slots = [
        (everybody, script.start(everybody, call, WORLD, count=s.random.choice([1, 100000])))
        for call in ("alltoall", "allreduce")
    ]
    for other in (rank for rank in everybody if rank != slow):
        for sender, receiver in [(slow, other), (other, slow)] * 2:
            words = s.random.choice([*MESSAGE_WORDS, 500000])
            slots.append(([sender], script.start([sender], "send", WORLD, peer=receiver, count=words)))
            slots.append(([receiver], script.start([receiver], "receive", WORLD, peer=sender, count=words)))
    script.add([slow], "quit", peer=s.random.randrange(WAYS_OUT))
    script.add([slow], "compute", count=14000)
    s.at_ms = 1500
    if s.lap % 3 == 1:
        scripted_scenarios.spoil_connections(s, 5, 4000)
    if s.lap % 3 == 2:
        s.inject(f"pause:rank={victim}")
        s.inject(f"kill:rank={victim}", LATE_MS)
    for ranks, slot in slots:
        script.add(ranks, "wait", slot=slot)
    script.recover(everybody, WORLD)


def signals_in_turn(s):
    """Each signal goes to the launcher alone or to every process, and must reach each rank once."""
    script, everybody = begin(s, s.random.choice(["3x2", "1x4"]))
    s.visit, waits_ms = "send_signals", in_turn(s, [[600], [0, 600]])
    # Two of one number merge if both are pending, so those are always far apart.
    for _ in range(2):
        numbers = s.random.sample(COUNTED, 4)
        s.signals += [
            (s.random.choice(waits_ms if index else [1000]), number, s.random.choice(RECIPIENTS))
            for index, number in enumerate(numbers)
        ]
    script.add(everybody, "handle_signals")
    script.steps(everybody, WORLD, 200, apart_ms=20)
    script.add(everybody, "await_visit")
    script.add(everybody, "compute", count=2000)
    for number in COUNTED:
        script.add(everybody, "count_signals", count=number)


def crashes_under_hydra(s):
    """Its hosts are all on this machine. Ranks die one after another, and some of the rest are exiting."""
    if s.lap % 2:
        in_handlers(s, scripted_scenarios.shrinks_of_shrinks)
    else:
        scripted_scenarios.shrinks_of_shrinks(s)
    hosts = ",".join(f"127.0.0.{node + 1}:{size}" for node, size in enumerate(s.sizes))
    s.hydra = ["-disable-auto-cleanup", "-launcher", "fork", "-hosts", hosts, "-n", str(s.ranks)]


FAMILIES = [
    tangle_in_handlers, mail_in_handlers, partings_in_handlers, faults_in_handlers, slow_handler,
    signals_in_turn, crashes_under_hydra,
]  # fmt: skip
