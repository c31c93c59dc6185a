"""Scripted families in which traffic is broken off while every rank lives: by a revocation, or by an outage
that ends just as it is noticed."""

from mail_scenarios import WORDS, guarded
from network_scenarios import in_turn, nodes
from script import WAYS_TO_COLLECT, WORLD


def revoked_at_any_moment(s):
    """Each of a few ranks revokes at a point of its own among pending calls, and some forget the old communicators meanwhile."""
    script, everybody = guarded(s, ["3x2", "2x3", "4x1", "1x4"])
    s.harmless = True
    s.options += ["--latency", "2ms"] * (s.lap % 2)
    for _ in range(12):
        group, calls = script.make(everybody, "ring", WORLD), s.random.choice([5, 40])
        revokers = {rank: s.random.randrange(calls) for rank in s.random.sample(everybody, s.random.randint(1, 2))}
        for turn in range(calls):
            script.add([rank for rank, own_turn in revokers.items() if own_turn == turn], "revoke", group)
            call, words = s.random.choice(["send", "ssend", "allreduce", "alltoall", "halo"]), s.random.choice(WORDS)
            if call.endswith("send"):
                sender, receiver = s.random.choices(everybody, k=2)
                script.start([sender], call, group, peer=receiver, count=words)
                script.start([receiver], "receive", group, peer=sender, count=words)
            else:
                script.start(everybody, call, group, count=words)
            script.add(revokers, "compute", count=s.random.choice([0, 0, 3]))
        for rank in everybody:
            script.add([rank], "collect", count=s.random.randrange(WAYS_TO_COLLECT))
        shrunk = script.recover(everybody, group)
        script.add(everybody, "free", group)
        script.add([s.random.choice(everybody)], "churn", count=s.random.choice([0, 100, 4300]))
        script.steps(everybody, shrunk, 2)


def letters_outlive_an_outage(s):
    """Nobody revokes, and all go on sending and receiving after their errors. No letter may arrive behind one that was lost."""
    script, everybody = guarded(s, ["3x1", "4x1", "3x2"])
    kind, length_ms, s.at_ms = in_turn(s, ["cut", "blackhole"]), s.random.choice([6500, 7100, 7400, 7700, 8200]), 1000
    s.inject(f"{kind}:{nodes([s.pick(s.nodes)])}")
    s.inject("heal", length_ms)
    for at_ms in range(0, s.at_ms + length_ms + 3000, 100):
        script.until(everybody, at_ms)
        for _ in everybody:
            (sender, receiver), words = s.random.sample(everybody, 2), s.random.choice(WORDS)
            script.start([sender], s.random.choice(["send", "send", "ssend"]), WORLD, peer=receiver, count=words)
            script.start([receiver], "receive", WORLD, peer=sender, count=words)
    for rank in everybody:
        script.add([rank], "collect", count=s.random.randrange(WAYS_TO_COLLECT))


FAMILIES = [revoked_at_any_moment, letters_outlive_an_outage]
