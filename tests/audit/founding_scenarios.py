"""Scripted families in which overlapping subsets make groups in every way, with the same tags, while some come seconds late."""

from network_scenarios import LATE_MS, in_turn, pause_for, ranks_of
from script import WORLD
from scripted_scenarios import begin, spoil_connections

WITHOUT_THE_WORLD = ["muster", "muster_across", "bridge"]
NO_RESULT, NO_LABEL, NO_GROUP = 1, 2, 3  # As in the player.


def mask(processes):
    return sum(1 << process for process in processes)


def draw_tag(s):
    return s.random.choice([0, 0, 0, 1])


def found(s, script, members, call, name=None, tag=None):
    """Only the members call. The sides of a bridge are made first, and the lower ranks are the low side."""
    name, tag = name or next(script.names), draw_tag(s) if tag is None else tag
    if call in ("subset", "muster"):
        script.add(members, call, WORLD, name, tag=tag, count=mask(members))
        return name
    border = s.random.randint(1, len(members) - 1)
    for side in members[:border], members[border:]:
        parent = found(s, script, side, "muster") if call == "bridge" else WORLD
        script.add(side, call, parent, name, peer=mask(members[:border]), tag=tag, count=mask(members))
        if call == "bridge":
            script.add(side, "free", parent)
    return name


def copy_in_the_background(s, script, members, group):
    """Copies are made without blocking, between sums. Each rank frees the parent and waits in an order of its own."""
    names = [next(script.names) for _ in range(s.random.randint(1, 3))]
    slots = []
    for name in names:
        slots.append(script.start(members, s.random.choice(["idup", "idup", "ishrink"]), group, peer=name))
        slots.append(script.start(members, "allreduce", group, count=s.random.choice([1, 5000])))
    script.add(s.random.sample(members, s.random.randint(0, len(members))), "free", group)
    for rank in members:
        for slot in s.random.sample(slots, len(slots)):
            script.add([rank], "wait", slot=slot)
    return names


def foundings(s, script, among, calls, count, delays_ms):
    """Legal: all make their calls in one order."""
    late = dict(zip(s.random.sample(range(count), len(delays_ms)), delays_ms))
    for turn in range(count):
        members = sorted(s.random.sample(among, s.random.randint(2, min(5, len(among)))))
        if turn in late:
            script.add([s.random.choice(members)], "compute", count=late[turn])
        groups = [found(s, script, members, s.random.choice(calls))]
        if s.random.random() < 0.4:
            groups = copy_in_the_background(s, script, members, groups[0])
        for group in groups:
            script.steps(members, group, 1)
            script.add(s.random.sample(members, s.random.randint(len(members) - 1, len(members))), "free", group)


def late_founders(s):
    script, everybody = begin(s, s.random.choice(["3x2", "7x1", "2x4", "1x6"]))
    spoil_connections(s, in_turn(s, [0, 30]), 10000)
    foundings(s, script, everybody, [*WITHOUT_THE_WORLD, "subset"], 120, [400, 400, 1200, 3500, 8000])


def founders_beside_the_lost(s):
    """An outsider is lost first. It shares the world with them all, and a team with some."""
    script, everybody = begin(s, s.random.choice(["3x3", "7x1", "2x4"]))
    victim, s.at_ms = s.pick(s.ranks), 1500
    others = [rank for rank in everybody if rank != victim]
    script.team([victim, *s.random.sample(others, 3)])
    if s.lap % 2:
        s.inject(f"pause:rank={victim}")
    s.inject(f"kill:rank={victim}", 2 * LATE_MS * (s.lap % 2))
    script.until([victim], 30000)
    script.until(others, 1300)
    foundings(s, script, others, WITHOUT_THE_WORLD, 120, [400, 1200, 3500, 8000, 8000])


def founder_is_lost(s):
    """Calls with the lost rank fail, and leave nothing behind that a later call of the others could take for its own."""
    script, everybody = begin(s, s.random.choice(["3x3", "7x1", "2x4"]))
    victim, s.at_ms = s.pick(s.ranks), s.random.randint(1500, 1800)
    s.inject(f"kill:rank={victim}")
    script.until(everybody, 1500)
    foundings(s, script, everybody, ["muster", "muster_across"], 150, [30, 100, 100, 400, 400, 1200, 3500])


def last_call(s):
    """All make one call over a poor network, so that some return long before others. Returns the group that it makes, if any."""
    script, everybody = begin(s, s.random.choice(["4x1", "3x2", "5x1"]))
    s.options += s.random.choice([["--latency", "20ms"], ["--loss", "10"], []])
    s.at_ms = 2500
    if s.random.random() < 0.5:
        s.inject(f"blackhole:{s.node()}:existing")
    call = in_turn(s, ["shrink", "agree", "dup", "ring", "idup", "subset", *WITHOUT_THE_WORLD])
    parent = script.make(everybody, "dup", WORLD)
    script.add(everybody, "alltoall", parent, count=1)
    script.until(everybody, 2700)
    if call == "agree":
        return script.add(everybody, call, parent, count=1)
    if call == "idup":
        name = next(script.names)
        script.add(everybody, call, parent, peer=name)
        return name
    return script.make(everybody, call, parent) if call in ("shrink", "dup", "ring") else found(s, script, everybody, call)


def death_on_return(s):
    """A node's ranks die as soon as their call has returned, when it may be the only one that knows the outcome."""
    made, script = last_call(s), s.script
    script.add(ranks_of(s, s.pick(s.nodes)), "die")
    if made:
        script.steps(script.everybody, made, 1)
        script.recover(script.everybody, made)
    script.recover(script.everybody, WORLD)


def finalize_on_return(s):
    """Each frees what it has got and finalizes at once. That may fail nobody who is still in the call."""
    if made := last_call(s):
        s.script.add(s.script.everybody, "free", made)


def crowd(s, layouts):
    """So many that the tree of a muster has three levels."""
    script, everybody = begin(s, s.random.choice(layouts))
    script.steps(everybody, WORLD, 1)
    return script, everybody


def roll_call_finds_the_lost(s):
    """A member is lost or deserts behind others that compute. Then the rest make the call again without it."""
    script, everybody = crowd(s, ["12x1", "4x5", "9x3"])
    victim, *late = s.random.sample(everybody, 4)
    late = {*late, s.random.choice([0, 1])} - {victim}
    kind, s.at_ms = in_turn(s, ["desert", "pause", "desert", "die"]), s.random.choice([1500, 3000, 5000])
    if kind == "pause":
        s.inject(f"pause:rank={victim}")
        s.inject(f"kill:rank={victim}", 20000)
    script.until([victim], s.at_ms + 30000 * (kind == "pause"))
    script.add([victim], "desert" if kind == "desert" else "die")
    script.until(late, s.at_ms + 12000)
    script.until(everybody, 2000)
    found(s, script, everybody, ["muster", "subset", "muster_across"][s.lap % 3])
    others = [rank for rank in everybody if rank != victim]
    script.until(others, s.at_ms + 13000)
    for call in s.random.sample(WITHOUT_THE_WORLD, 3):
        script.steps(others, found(s, script, others, call), 1)


def roll_call_spares_the_quick(s):
    """The call has stalled for long, and those who get their group first finalize while others are stopped or stuck."""
    script, everybody = crowd(s, ["12x1", "4x5", "9x3"])
    s.harmless, s.at_ms = True, s.random.choice([5000, 6500, 9000])
    s.options += s.random.choice([["--latency", "20ms"], ["--loss", "10"], []])
    for rank in s.random.sample(everybody, 3):
        pause_for(s, f"rank={rank}", s.random.randint(-300, 300), s.random.randint(500, 1900))
    if s.lap % 2:
        s.inject(f"blackhole:{s.node()}:existing", s.random.randint(-300, 100))
    script.until(s.random.sample(everybody, 2), s.at_ms)
    made = found(s, script, everybody, s.random.choice([*WITHOUT_THE_WORLD, "subset"]))
    script.add(s.random.sample(everybody, s.ranks // 2), "free", made)


def botched_musters(s):
    """Some members give invalid arguments. All go straight on to the next call, which often has the same members and label.
    One that gives no label or no group bars the later calls that fit its other argument, so those must fail too."""
    script, everybody = crowd(s, ["3x2", "6x1", "4x3"])
    members, flaw = everybody, in_turn(s, [NO_RESULT, NO_LABEL, NO_GROUP])
    bars: set[tuple] = set()
    for _ in range(14):
        if s.random.random() < 0.4:
            members = sorted(s.random.sample(everybody, s.random.randint(2, s.ranks)))
        name, culprits = next(script.names), []
        if s.random.random() < 0.4:
            culprits = s.random.sample(members, s.random.choice([1, 1, 2]))
            script.add(culprits, "botch", count=flaw)
        script.add([s.random.choice(members)], "compute", count=s.random.choice([0, 0, 0, 300, 1500]))
        tag = draw_tag(s)
        clue = {NO_RESULT: name, NO_LABEL: tuple(members), NO_GROUP: tag}[flaw]
        bars.update((culprit, clue) for culprit in culprits)
        if any((member, clue) in bars for member in members):
            script.botched.add(name)
        script.steps(members, found(s, script, members, "muster", name, tag), 1)


FAMILIES = [late_founders, founders_beside_the_lost, founder_is_lost]
LAST_CALLS = [death_on_return, finalize_on_return]
ROLL_CALLS = [roll_call_finds_the_lost, roll_call_spares_the_quick, botched_musters]
