"""Families that give each rank a script, for requests that the seeded workload never makes."""

from network_scenarios import LATE_MS, in_turn, lay_out, nodes, ranks_of
from script import LAST_TAG, UNWANTED_TAG, WAYS_TO_COLLECT, WORLD, Script

# Below, inside and above the sizes at which a message changes its way: 24 KiB and 64 KiB.
MESSAGE_WORDS = [1, 500, 3072, 4096, 8192, 8193, 40000]


def begin(s, layout):
    lay_out(s, layout)
    s.place, s.settings, s.script = "block", {"until_ms": 0}, Script(s)
    return s.script, s.script.everybody


def in_pairs(everybody, s):
    shuffled = s.random.sample(everybody, len(everybody))
    return list(zip(shuffled[::2], shuffled[1::2]))


def overlapping_shrinks(s):
    """The last node is cut off, and each side shrinks the teams that it has most of. After the heal, it tries the others."""
    script, everybody = begin(s, s.random.choice(["4,2,2", "3,3,3", "2,2,2,3"]))
    few = list(ranks_of(s, s.nodes - 1))
    many = everybody[: few[0]]
    # The few leave out the first rank, in whose name the many leave out the few.
    theirs = [[in_turn(s, [0, 0, s.random.choice(many)]), *few]]
    ours = [[*ranks_of(s, 1), s.random.choice(few)]]
    ours += [sorted([*s.random.sample(many[1:], 2), s.random.choice(few)]) for _ in range(in_turn(s, [0, 0, 2, 1]))]
    teams = [(everybody, WORLD)] + [(members, script.team(members)) for members in ours + theirs]
    teams = [(members, name, next(script.names)) for members, name in teams]
    s.at_ms = 1000
    s.inject(f"cut:{nodes([s.nodes - 1])}")
    s.inject("heal", 16000)
    script.until(everybody, 2000)
    for members, name, shrunk in teams:
        script.recover([rank for rank in members if rank in (few if members in theirs else many)], name, shrunk)
    if s.lap % 3 != 2:
        gone = sorted({rank for members in ours for rank in members if rank in many})
        script.until(gone, 14000)
        script.add(gone, "die")
    script.until(everybody, 24000)
    for members, name, shrunk in teams[1:]:
        script.recover([rank for rank in members if rank in (many if members in theirs else few)], name, shrunk)


def cancels(s):
    """Cancellations race with receivers that wait, or that compute and are woken only by the library."""
    script, everybody = begin(s, in_turn(s, ["1x2", "2x2", "1x4", "4x1"]))
    s.environment["SHOAL_MACHINE"] = "crowding=1"
    spoil_connections(s, 30 * (s.lap > 3), 6000)
    for _ in range(8):
        group = script.make(everybody, "dup", WORLD)
        for sender, receiver in in_pairs(everybody, s):
            for one, other in (sender, receiver), (receiver, sender):
                script.add([one], "send", group, peer=other, tag=LAST_TAG, count=1)
            for one, other in (sender, receiver), (receiver, sender):
                script.add([one], "receive", group, peer=other, tag=LAST_TAG, count=1)
            reply = script.start([sender], "receive", group, peer=receiver, count=4096)
            script.add([receiver], "compute", count=s.random.choice([0, 1, 1500, 1500]))
            script.add([sender], "compute", count=s.random.choice([0, 200, 200]))
            kept = []
            for _ in range(s.random.randint(1, 6)):
                call, words = s.random.choice(["send", "send", "ssend"]), s.random.choice(MESSAGE_WORDS + [4096] * 5)
                slot = script.start([sender], call, group, peer=receiver, count=words)
                if s.random.random() < 0.7:
                    script.add([sender], "cancel", slot=slot)
                else:
                    kept.append(slot)
            script.add([sender], "send", group, peer=receiver, tag=LAST_TAG, count=1)
            script.add([receiver], "drain", group, peer=sender, count=max(MESSAGE_WORDS))
            script.add([receiver], "send", group, peer=sender, count=4096)
            for slot in [*kept, reply]:
                script.add([sender], "wait", slot=slot)


def cancels_after_the_receiver_left(s):
    """It has finalized, or has freed the communicators and thousands more."""
    script, everybody = begin(s, s.random.choice(["2x1", "1x2", "2x2"]))
    groups = [script.make(everybody, "dup", WORLD) for _ in range(s.random.choice([70, 200]))]
    for sender, receiver in in_pairs(everybody, s):
        words = s.random.choice(MESSAGE_WORDS[:4])
        slots = [script.start([sender], "ssend", group, peer=receiver, tag=UNWANTED_TAG, count=words) for group in groups]
        if s.lap % 2:
            for group in groups:
                script.add([receiver], "free", group)
            script.add([receiver], "churn", count=5000)
            script.add([receiver], "compute", count=3000)
        script.add([sender], "compute", count=in_turn(s, [1000, 1000, 0]))
        for slot in slots:
            script.add([sender], "cancel", slot=slot)


def freed_requests(s):
    """Both ends free their requests. Once MPI_Comm_disconnect has returned, the buffers are the program's."""
    script, everybody = begin(s, in_turn(s, ["2x1", "1x2", "2x2"]))
    for _ in range(5):
        group, slots = script.make(everybody, "dup", WORLD), []
        for sender, receiver in in_pairs(everybody, s) * 3:
            words = s.random.choice([*MESSAGE_WORDS, 500000, 500000])
            slots.append((sender, script.start([sender], "send", group, peer=receiver, count=words)))
            slots.append((receiver, script.start([receiver], "receive", group, peer=sender, count=words)))
        for rank, slot in slots:
            script.add([rank], "free_request", slot=slot)
        script.add(everybody, "disconnect", group)
        for rank, slot in slots:
            script.add([rank], "inspect", slot=slot)


def thousands_of_frees(s):
    """A rank does its part, frees the communicator and thousands more, while its peer or its connection is slow."""
    script, everybody = begin(s, s.random.choice(["2x1", "3x1", "2x2"]))
    group, last = script.make(everybody, "dup", WORLD), everybody[-1]
    script.add(everybody, "alltoall", group, count=1)
    if s.lap % 2:
        slot = script.start(everybody, "allreduce", group, count=s.random.choice([1, 100]))
        script.add([last], "compute", count=5000)
        script.add(everybody, "wait", slot=slot)
    else:
        s.at_ms = 2000
        s.inject("blackhole:node=0:existing")
        script.until([0], 2200)
        script.add([0], "send", group, peer=last, count=1)
        script.add([last], "receive", group, peer=0, count=1)
    script.add(everybody, "free", group)
    script.add(everybody, "churn", count=s.random.choice([5000, 50000]))
    script.steps(everybody, WORLD, 2)


def halos_behind_a_backlog(s):
    script, everybody = begin(s, in_turn(s, ["3x1", "1x3", "2x2", "3x2"]))
    ring, slots = script.make(everybody, "ring", WORLD), []
    messages, words = s.random.choice([(64, 4096), (400, 1000), (100, 9000)])
    for rank in everybody:
        slots += [(rank, script.start([rank], "send", ring, peer=(rank + 1) % s.ranks, count=words)) for _ in range(messages)]
    for _ in range(6):
        script.add(everybody, "halo", ring, count=s.random.choice(MESSAGE_WORDS))
    for rank in everybody * messages:
        script.add([rank], "receive", ring, peer=(rank - 1) % s.ranks, count=words)
    for rank, slot in slots:
        script.add([rank], "wait", slot=slot)


def lose_one_and_go_on(s, script, everybody, kind="kill", victim=None):
    victim = s.pick(s.ranks) if victim is None else victim
    s.at_ms += 700
    s.inject(f"{kind}:rank={victim}")
    if kind == "pause":
        s.inject(f"resume:rank={victim}", LATE_MS)
    script.steps(everybody, WORLD, 150, apart_ms=15)
    script.steps(everybody, script.recover(everybody, WORLD), 5)


def timer_signals(s):
    """A profiler's timer interrupts every system call of the program's thread, through a fault and the recovery."""
    script, everybody = begin(s, s.random.choice(["3x2", "2x3", "5x1"]))
    script.add(everybody, "handle_signals", count=s.random.choice([500, 2000]))
    lose_one_and_go_on(s, script, everybody, in_turn(s, ["kill", "pause"]))


def warning_signals(s):
    """A batch system signals every process of the job, the launcher's too. The ranks handle it."""
    script, everybody = begin(s, s.random.choice(["3x2", "1x4"]))
    s.visit, s.settings["signal"] = "signal_all", in_turn(s, ["SIGUSR1", "SIGUSR2", "SIGHUP"])
    script.add(everybody, "handle_signals")
    script.steps(everybody, WORLD, 150, apart_ms=20)


def exit_with_calls_pending(s):
    """The rank's exit handlers spoil its buffers, as destructors do, while the others enter."""
    script, everybody = begin(s, in_turn(s, ["2x2", "3x1", "1x3"]))
    others = everybody[1:]
    script.steps(everybody, WORLD, 2)
    script.add(others, "compute", count=300)
    slot = script.start(everybody, s.random.choice(["allreduce", "alltoall"]), WORLD, count=s.random.choice([4000, 12000]))
    script.add([0], "exit")
    script.add(others, "wait", slot=slot)
    script.steps(others, WORLD, 2)


def forked_children(s):
    """Children hold their parents' sockets and memory. Some exit at once, and one outlives its parent's crash."""
    script, everybody = begin(s, s.random.choice(["3x2", "2x3", "5x1"]))
    victim = s.pick(s.ranks)
    script.steps(everybody, WORLD, 5)
    script.add(everybody, "fork", count=s.random.choice([0, 200]))
    script.add([victim], "fork", count=in_turn(s, [3000, 15000]))
    lose_one_and_go_on(s, script, everybody, victim=victim)
    script.until(everybody, in_turn(s, [4000, 16000]))


def crowds_of_requests(s):
    """Hundreds of collectives on many communicators are pending when a rank that never started them is lost."""
    script, everybody = begin(s, s.random.choice(["3x2", "5x1"]))
    groups = [script.make(everybody, "dup", WORLD) for _ in range(in_turn(s, [3, 100, 300]))]
    victim = s.pick(s.ranks)
    others = [rank for rank in everybody if rank != victim]
    slots = [script.start(others, "allreduce", s.random.choice(groups), count=s.random.choice([1, 500])) for _ in range(600)]
    script.until([victim], 4000)
    if s.lap % 2:
        script.add([victim], "die")
    else:
        s.at_ms = 3000
        s.inject(f"pause:rank={victim}")
        s.inject(f"kill:rank={victim}", LATE_MS)
    for slot in s.random.sample(slots, len(slots)):
        script.add(others, "wait", slot=slot)
    for group in s.random.sample(groups, 3):
        script.recover(others, group)


def tangle(s, script, everybody, groups, calls, collects=False):
    """Legal: all start their calls in one order, and each waits and frees in an order of its own, or
    `collects` them all at once."""
    pending: dict[int, list[int]] = {rank: [] for rank in everybody}
    receives = []
    for _ in range(calls):
        call = s.random.choice(["send", "send", "send", "ssend", "allreduce", "alltoall", "halo"])
        group, words = s.random.choice(groups), s.random.choice(MESSAGE_WORDS[:-1])
        if call.endswith("send"):
            sender, receiver, tag = s.random.choice(everybody), s.random.choice(everybody), s.random.randrange(3)
            pending[sender].append(script.start([sender], call, group, peer=receiver, tag=tag, count=words))
            receives.append((receiver, group, dict(peer=sender, tag=tag, count=words)))
        else:
            slot = script.start(everybody, call, group, count=words)
            for slots in pending.values():
                slots.append(slot)
    script.add([s.random.choice(everybody)], "compute", count=s.random.choice([0, 50, 300]))
    # The last tag first. The sort is stable, so each tag's receives keep the order of their sends.
    for receiver, group, arguments in sorted(receives, key=lambda receive: -receive[2]["tag"]):
        pending[receiver].append(script.start([receiver], "receive", group, **arguments))
    for rank, slots in pending.items():
        for group in s.random.sample(groups, s.random.randint(0, len(groups))):
            script.add([rank], "free", group)
        if collects:
            script.add([rank], "collect", count=s.random.randrange(WAYS_TO_COLLECT))
            continue
        for slot in s.random.sample(slots, len(slots)):
            script.add([rank], "wait", slot=slot)


def spoil_connections(s, times, within_ms):
    for _ in range(times * (s.nodes > 1)):
        s.inject(f"{s.random.choice(['reset', 'reset', 'corrupt'])}:{s.node()}", s.random.randint(-400, within_ms))


def tangled_program(s):
    script, everybody = begin(s, s.random.choice(["3x2", "2x3", "4x1", "1x4"]))
    spoil_connections(s, in_turn(s, [0, 20, 5]), 1500)
    for _ in range(12):
        groups = [script.make(everybody, "ring", WORLD) for _ in range(3)]
        tangle(s, script, everybody, groups, s.random.choice([10, 60, 200]))


def tangle_with_a_fault(s):
    """Collectives end with an error, while the messages between the others go on."""
    script, everybody = begin(s, s.random.choice(["3x2", "3x3", "5x1"]))
    rounds = [[script.make(everybody, "ring", WORLD) for _ in range(2)] for _ in range(8)]
    victim, s.at_ms = s.pick(s.ranks), s.random.randint(2000, 2600)
    if s.lap % 2:
        s.inject(f"pause:rank={victim}")
    s.inject(f"kill:rank={victim}", LATE_MS * (s.lap % 2))
    script.until(everybody, 2000)
    for groups in rounds:
        tangle(s, script, everybody, groups, s.random.choice([60, 200]))
    script.recover(everybody, WORLD)


def last_words(s):
    """Senders finalize at once, some with freed requests. The receiver comes late, and connections fail meanwhile."""
    script, everybody = begin(s, s.random.choice(["3x2", "4x1", "2x2"]))
    group, receiver = script.make(everybody, "dup", WORLD), s.pick(s.ranks)
    script.add(everybody, "alltoall", group, count=1)
    s.at_ms = 1000
    if s.lap % 2:
        s.inject(f"blackhole:{s.node()}:existing")
    spoil_connections(s, in_turn(s, [0, 0, 10]), 3000)
    script.until(everybody, 1100)
    script.add([receiver], "compute", count=in_turn(s, [12000, 0, 2000, 12000]))
    for sender in (rank for rank in everybody if rank != receiver):
        for words in s.random.choices(MESSAGE_WORDS, k=30):
            slot = script.start([sender], "send", group, peer=receiver, count=words)
            script.add([sender], "wait" if words <= 8192 else "free_request", slot=slot)
            script.add([receiver], "receive", group, peer=sender, count=words)
        script.add([sender] * s.random.randint(0, 1), "free", group)
        script.add([sender], "churn", count=s.random.choice([0, 5000]))


def disconnect_from_the_lost(s):
    """MPI_Comm_disconnect waits for freed requests, but not for those of a peer that is lost."""
    script, everybody = begin(s, s.random.choice(["3x2", "1x4", "5x1"]))
    group, victim = script.make(everybody, "dup", WORLD), s.pick(s.ranks)
    others, s.at_ms = [rank for rank in everybody if rank != victim], 1500
    if s.lap % 2:
        s.inject(f"pause:rank={victim}")
    s.inject(f"kill:rank={victim}", LATE_MS * (s.lap % 2))
    script.until([victim], 20000)
    for call in "send", "ssend", "receive":
        slot = script.start(others, call, group, peer=victim, count=s.random.choice(MESSAGE_WORDS))
        script.add(others, "free_request", slot=slot)
    script.add(others, "disconnect", group)
    script.recover(others, WORLD)


def teams_in_turmoil(s):
    """All recover the world and overlapping teams again and again, while two of five nodes come and go."""
    script, everybody = begin(s, s.random.choice(["5x2", "5x1", "3,2,2,1,2"]))
    groups = [WORLD] + [script.team(s.random.sample(everybody, s.random.randint(2, 5))) for _ in range(4)]
    s.random.shuffle(groups)
    s.at_ms, after_ms = 1500, 0
    for node in s.random.sample(range(s.nodes), 2):
        kind, length_ms = s.random.choice(["cut:node", "cut:to", "cut:from", "pause:node"]), s.random.randint(5000, 13000)
        s.inject(f"{kind}={node}", after_ms)
        s.inject(f"resume:node={node}" if kind.startswith("pause") else "heal", after_ms + length_ms)
        after_ms += s.random.choice([0, 3000, length_ms + 500])
    for turn in range(6):
        script.until(everybody, 2000 + 4000 * turn)
        groups = [script.recover(everybody, group) for group in groups]


def shrinks_of_shrinks(s):
    """Ranks die one after another between recoveries, and the old communicators are shrunk again at the end."""
    script, everybody = begin(s, s.random.choice(["3x3", "4x2", "7x1"]))
    groups = [WORLD, script.make(everybody, "dup", WORLD)]
    for victim in s.random.sample(everybody, s.ranks - 2):
        script.add([victim], "die")
        if s.random.random() < 0.5:
            script.add(everybody, "revoke", groups[-1])
        script.steps(everybody, groups[-1], 1)
        groups.append(script.recover(everybody, groups[-1]))
        script.add(everybody, "churn", count=in_turn(s, [0, 5000]))
    script.recover(everybody, WORLD)


# On the kernel's network.


def full_link(s):
    """Plain messages from all ranks of one node fill a switch port that drops what it cannot queue."""
    script, everybody = begin(s, in_turn(s, ["2x16", "2x32"]))
    half, slots = s.ranks // 2, []
    s.at_ms = 0
    s.act("weather", "throttle_port", 1, "10mbit", 150000)
    script.until(everybody, 1500)
    for rank in range(half):
        for peer in (half + (rank + step) % half for step in range(4)):
            slots.append((rank, script.start([rank], "send", WORLD, peer=peer, count=16384)))
            slots.append((peer, script.start([peer], "receive", WORLD, peer=rank, count=16384)))
    for rank, slot in slots:
        script.add([rank], "wait", slot=slot)
    script.add(everybody, "allreduce", WORLD, count=1)


def small_packets_while_computing(s):
    """A link begins to drop full-sized packets while the rank that would send them computes."""
    script, everybody = begin(s, "3x1")
    script.steps(everybody, WORLD, 3)
    s.at_ms = 1500
    s.act("cut:link=0-1", "black_hole", [0], [1], f"meta length gt {in_turn(s, [1400, 600])}", False)
    s.act("heal", "heal", after_ms=24000)
    script.until([0], 15000)
    script.until(everybody, 2000)
    script.add(everybody, "alltoall", WORLD, count=2048)


def another_user(s):
    """See stranger.py. The ports of ranks that die are free for the taking."""
    script, everybody = begin(s, "2x3")
    s.visit, s.settings["stranger"] = "let_a_stranger_in", in_turn(s, ["descriptors", "ports"])
    script.steps(everybody, WORLD, 100, apart_ms=20)
    if s.lap % 2:
        script.add([0, s.random.choice([1, 2])], "die")
        shrunk = script.recover(everybody, WORLD)
        script.add([s.random.choice([4, 5])], "compute", count=12000)
        script.steps(everybody, shrunk, 2)


EMULATED_FAMILIES = [
    overlapping_shrinks, cancels, cancels_after_the_receiver_left, freed_requests, thousands_of_frees, halos_behind_a_backlog,
    timer_signals, warning_signals, exit_with_calls_pending, forked_children, crowds_of_requests, tangled_program,
    shrinks_of_shrinks, tangle_with_a_fault, last_words, disconnect_from_the_lost, teams_in_turmoil,
]  # fmt: skip
KERNEL_FAMILIES = [full_link, small_packets_while_computing, another_user]
