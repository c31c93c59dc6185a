"""Scripted families with the habits of solvers: waits for many requests at once, sparse exchanges, and turns
on a shared machine."""

from mail_scenarios import WORDS, guarded
from network_scenarios import LATE_MS, in_turn, pause_for
from script import WAYS_TO_COLLECT, WORLD
from scripted_scenarios import begin, spoil_connections, tangle


def trouble(s):
    """None of these excuses an error."""
    s.harmless, kind = True, in_turn(s, ["none", "resets", "stutters", "loss"])
    spoil_connections(s, 40 * (kind == "resets"), 3000)
    s.options += ["--loss", "3"] * (kind == "loss")
    for rank in range(s.ranks * (kind == "stutters")):
        for after_ms in range(s.random.randint(-300, 0), 3000, 500):
            pause_for(s, f"rank={rank}", after_ms, s.random.randint(1, 300))


def lose_a_rank(s, script, everybody):
    victim, s.at_ms = s.pick(s.ranks), s.random.randint(2000, 2300)
    if s.lap % 2:
        s.inject(f"pause:rank={victim}")
    s.inject(f"kill:rank={victim}", LATE_MS * (s.lap % 2))
    script.until(everybody, 2000)


def collected_tangle(s):
    script, everybody = guarded(s, ["3x2", "2x3", "4x1", "1x4"])
    trouble(s)
    for _ in range(10):
        groups = [script.make(everybody, "ring", WORLD) for _ in range(2)]
        tangle(s, script, everybody, groups, s.random.choice([10, 60, 200]), collects=True)


def collected_with_a_fault(s):
    """Each request of a list gets its own verdict, and those between survivors still succeed."""
    script, everybody = guarded(s, ["3x2", "5x1", "1x5"])
    rounds = [[script.make(everybody, "ring", WORLD) for _ in range(2)] for _ in range(8)]
    lose_a_rank(s, script, everybody)
    for groups in rounds:
        tangle(s, script, everybody, groups, s.random.choice([60, 200]), collects=True)
    script.recover(everybody, WORLD)


def workers_leave_early(s):
    """Each worker finalizes once it has sent its results, while the master's list still has requests for it and for others."""
    script, everybody = guarded(s, ["3x2", "5x1", "1x5"])
    master = s.pick(s.ranks)
    trouble(s)
    script.add([master], "compute", count=s.random.choice([0, 0, 3000]))
    for worker in (rank for rank in everybody if rank != master):
        script.add([worker], "compute", count=s.random.choice([0, 0, 1500, 4000]))
        for words in s.random.choices(WORDS, k=s.random.choice([1, 40, 100])):
            sender, receiver = (worker, master) if s.random.random() < 0.8 else (master, worker)
            script.start([sender], s.random.choice(["send", "send", "ssend"]), WORLD, peer=receiver, count=words)
            script.start([receiver], "receive", WORLD, peer=sender, count=words)
    for rank in everybody:
        script.add([rank], "collect", count=s.random.randrange(WAYS_TO_COLLECT))


def exchanges(s, script, everybody, group, rounds):
    for tag in range(rounds):
        for rank in everybody:
            for peer in s.random.choices(everybody, k=s.random.choice([0, 1, 3, 12])):
                script.start([rank], "ssend", group, peer=peer, tag=tag, count=s.random.choice(WORDS))
        script.add([s.random.choice(everybody)], "compute", count=s.random.choice([0, 0, 20]))
        script.add(everybody, "exchange", group, tag=tag)


def sparse_exchanges(s):
    script, everybody = guarded(s, ["3x2", "2x3", "5x1", "1x5"])
    trouble(s)
    exchanges(s, script, everybody, WORLD, 30)


def exchanges_with_a_fault(s):
    script, everybody = guarded(s, ["3x2", "5x1", "1x5"])
    group = script.make(everybody, "dup", WORLD)
    lose_a_rank(s, script, everybody)
    exchanges(s, script, everybody, group, 60)
    script.steps(everybody, script.recover(everybody, group), 2)


def suspended_again_and_again(s):
    """A scheduler gives the job short turns. Its processes stop and wake one by one, each within a second of the rest."""
    script, everybody = begin(s, s.random.choice(["2x2", "3x2", "2x3", "4x2"]))
    s.harmless, after_ms = True, 1000
    for _ in range(4):
        length_ms = s.random.choice([2500, 4000, 7000])
        for rank in everybody:
            begin_ms = s.random.choice([0, s.random.randint(0, 1000)])
            pause_for(
                s, f"rank={rank}", after_ms + begin_ms, length_ms - begin_ms + s.random.choice([0, s.random.randint(0, 1000)])
            )
        after_ms += length_ms + 1000 + s.random.choice([100, 500, 1500])
    for at_ms in range(0, s.at_ms + after_ms + 3000, 200):
        script.until([s.random.choice(everybody)], at_ms)
        script.add(everybody, "allreduce", WORLD, count=1)


FAMILIES = [
    collected_tangle,
    collected_with_a_fault,
    workers_leave_early,
    sparse_exchanges,
    exchanges_with_a_fault,
    suspended_again_and_again,
]
