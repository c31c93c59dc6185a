"""Families in which hundreds of agreements are open at once, or a rebuild must wait for its spares."""

from network_scenarios import LATE_MS, in_turn, lay_out, lightly, pause_for, ranks_of
from scripted_scenarios import begin


def agree_on_all(s, script, groups, is_last=False):
    """Each rank begins its agreements and shrinks in an order of its own, and then uses what they have made."""
    steps = [(members, group, next(script.names), next(script.slots), next(script.slots)) for members, group in groups]
    for rank in script.everybody:
        own = [step for step in steps if rank in step[0]]
        for _, group, name, agreement, shrink in s.random.sample(own, len(own)):
            script.add(
                [rank],
                "agree",
                group,
                agreement,
                count=s.random.getrandbits(31) | s.random.getrandbits(31) | s.random.getrandbits(31),
            )
            script.add([rank], "begin_shrink", group, shrink, peer=name)
            if s.random.random() < 0.03:
                script.add([rank], "compute", count=s.random.choice([10, 100]))
        for _, group, *_ in s.random.sample(own, len(own) // 2 * is_last):
            script.add([rank], "free", group)
        for slot in s.random.sample([slot for step in own for slot in step[3:]], 2 * len(own)):
            script.add([rank], "wait", slot=slot)
    for members, _, name, _, _ in steps:
        script.add(members, "free" if is_last else "allreduce", name, count=3)
    return [(members, name) for members, _, name, _, _ in steps]


def many_groups(s, counts):
    script, everybody = begin(s, s.random.choice(["5x1", "5x2", "7x1", "3,2,2,1,2"]))
    teams = [s.random.sample(everybody, s.random.randint(2, s.ranks)) for _ in range(s.random.choice(counts))]
    groups = [(members, script.team(members)) for members in teams]
    s.at_ms = 4000
    script.until(everybody, s.at_ms)
    return script, groups


def agreements_meet_a_fault(s):
    script, groups = many_groups(s, [40, 300])
    s.options += s.random.choice([[], ["--latency", "5ms"]])
    node, after_ms = s.pick(s.nodes), s.random.randint(0, 400)
    kind, target = in_turn(
        s, [("kill", "node"), ("pause", "node"), ("cut", "node"), ("cut", "to"), ("cut", "from"), ("kill", "rank")]
    )
    s.inject(f"{kind}:{target}={ranks_of(s, node)[0] if target == 'rank' else node}", after_ms)
    if kind != "kill":
        s.inject(f"resume:node={node}" if kind == "pause" else "heal", after_ms + s.random.choice([6800, 7500, LATE_MS]))
    agree_on_all(s, script, agree_on_all(s, script, groups))


def agreements_among_stutters(s):
    """Agents change hands while their bundles are under way, and packets are lost. That excuses no error."""
    s.options += in_turn(s, [[], ["--loss", "10"], ["--latency", "20ms"]])
    # The groups are made and used one after another, and a loss costs each 200 ms.
    script, groups = many_groups(s, [40] if "--loss" in s.options else [40, 300])
    s.harmless = True
    for rank in script.everybody:
        pause_for(s, f"rank={rank}", s.random.randint(0, 1500), s.random.randint(100, 1500))
    agree_on_all(s, script, agree_on_all(s, script, groups))


def agreements_at_the_end(s):
    """Ranks free the parents at once, and finalize as soon as they have their results.
    One is stopped, cut off or lost meanwhile."""
    script, groups = many_groups(s, [40, 300])
    s.options += s.random.choice([[], ["--latency", "5ms"]])
    node, after_ms = s.pick(s.nodes), s.random.randint(0, 300)
    kind, length_ms = in_turn(s, [("pause", 1800), ("cut", 1800), ("kill", 0), ("pause", LATE_MS), ("cut", LATE_MS)])
    s.harmless = length_ms == 1800
    s.inject(f"{kind}:node={node}", after_ms)
    if length_ms:
        s.inject(f"resume:node={node}" if kind == "pause" else "heal", after_ms + length_ms)
    agree_on_all(s, script, groups, is_last=True)


def spares_behind_a_cut(s):
    """The spares' node goes deaf, mute or still as they are welcomed, and is back at about the time when the
    rebuild gives up on it."""
    lay_out(s, "5x2")
    s.place, s.settings["spares"] = "block", 6
    lightly(s)
    s.options += ["--latency", "5ms"]
    s.inject(f"kill:{s.rank_or_node()}")
    begin_ms, length_ms = s.random.randint(20, 200), s.random.choice([3000, 6500, 7200, 8000, 15500])
    fault = in_turn(s, ["cut:to", "cut:from", "pause:node", "cut:node"])
    s.inject(f"{fault}={s.nodes}", begin_ms)
    s.inject(f"resume:node={s.nodes}" if fault == "pause:node" else "heal", begin_ms + length_ms)


def spares_replace_spares(s):
    """Ranks die in quick succession on a lossy network, until only former spares are left."""
    lay_out(s, s.random.choice(["4x1", "2x2"]))
    s.place, s.settings["spares"] = "block", 8
    lightly(s)
    s.options += in_turn(s, [["--loss", "10"], ["--latency", "20ms"], []])
    *first, last = s.random.sample(range(s.ranks), s.ranks)
    after_ms = 0
    for rank in first:
        s.inject(f"kill:rank={rank}", after_ms)
        after_ms += s.random.choice([5, 50, 150, 400])
    s.inject(f"kill:rank={last}", after_ms + 5000)
    s.settings["until_ms"] += 2000


FAMILIES = [agreements_meet_a_fault, agreements_among_stutters, spares_behind_a_cut, spares_replace_spares]
LAST_AGREEMENTS = [agreements_at_the_end]
