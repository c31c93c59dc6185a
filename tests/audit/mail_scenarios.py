"""Scripted families in which wildcards, probes and cancellations at both ends meet, in processes with unusual habits."""

from network_scenarios import LATE_MS, in_turn, pause_for
from script import ANY, LAST_TAG, WORLD
from scripted_scenarios import MESSAGE_WORDS, begin, spoil_connections, tangle

WORDS = [0, 1, 1, 30, *MESSAGE_WORDS]
TAGS = 3


def scramble(s, script, everybody, group, calls, words=WORDS, drains=True, favourite=None):
    """Legal: nobody waits for a send until all are drained, and each receive is cancelled if it has found nothing."""
    random, posts = s.random, {}
    for rank in everybody:
        sends, takes = [], []
        for _ in range(calls):
            peer, choice = random.choice(everybody), random.random()
            if choice < 0.45:
                peer = peer if favourite is None or random.random() < 0.2 else favourite
                sends.append(
                    script.start([rank], "post", group, peer=peer, tag=random.randrange(TAGS), count=random.choice(words))
                )
            elif choice < 0.7:
                count = max(words) if random.random() < 0.9 else random.choice(words)
                tag = random.choice([ANY, *range(TAGS)])
                takes.append(script.start([rank], "take", group, peer=random.choice([ANY, peer]), tag=tag, count=count))
            elif choice < 0.9 and (slots := random.choice([sends, takes, takes])):
                script.add([rank], "cancel", slot=slots.pop(random.choice([-1, random.randrange(len(slots))])))
            elif choice < 0.98 and sends + takes:
                script.add([rank], "poll", slot=random.choice(sends + takes))
            else:
                script.add([rank], "compute", count=random.choice([1, 1, 20]))
        for slot in random.sample(takes, len(takes)) + ([] if drains else sends):
            script.add([rank], "cancel", slot=slot)
        posts[rank] = sends
    if drains:
        # Once all have agreed, no wildcard is left that could take a last message.
        script.add(everybody, "agree", group, count=1)
        for rank in everybody:
            posts[rank] += [script.start([rank], "send", group, peer=peer, tag=LAST_TAG, count=1) for peer in everybody]
            for peer in random.sample(everybody, len(everybody)):
                script.add([rank], "drain", group, peer=peer, count=max(words))
            for slot in posts[rank]:
                script.add([rank], "wait", slot=slot)
    script.add(everybody, "free", group)


def scrambles(s, script, everybody, rounds, calls, **options):
    """Some communicators are freed with messages unread, and none of those may reach the next."""
    for _ in range(rounds):
        scramble(s, script, everybody, script.make(everybody, "dup", WORLD), calls, drains=s.random.random() < 0.75, **options)


def guarded(s, layouts):
    script, everybody = begin(s, s.random.choice(layouts))
    script.add(everybody, "guard")
    if s.random.random() < 0.5:
        s.environment["AUDIT_THREADS"] = "1"
    return script, everybody


def scrambled_mail(s):
    script, everybody = guarded(s, ["3x2", "2x2", "4x1", "1x4", "2x1"])
    spoil_connections(s, in_turn(s, [0, 40, 10]), 3000)
    scrambles(s, script, everybody, 10, 150)


def scrambled_flood(s):
    """One rank is sent more than it may hold, and its senders have more waiting than they may copy."""
    script, everybody = guarded(s, ["2x2", "4x1", "1x4"])
    spoil_connections(s, in_turn(s, [0, 20]), 3000)
    scrambles(s, script, everybody, 2, 1200, words=[1, 2000, 3072, 8192, 8192], favourite=s.pick(s.ranks))


def scramble_among_stutters(s):
    """Ranks stop for moments, wherever they are. That excuses no error."""
    script, everybody = guarded(s, ["3x2", "1x4", "2x3"])
    s.harmless = True
    for rank in everybody:
        for after_ms in range(s.random.randint(-300, 0), 4000, 300):
            pause_for(s, f"rank={rank}", after_ms, s.random.randint(1, 200))
    scrambles(s, script, everybody, 10, 150)


def scramble_with_few_files(s):
    """Connections are closed for others all the time."""
    script, everybody = guarded(s, ["20x1", "10x2"])
    script.before_init(everybody, "limit_files", in_turn(s, [40, 48]))
    spoil_connections(s, in_turn(s, [0, 0, 20]), 3000)
    scrambles(s, script, everybody, 3, 150, words=[0, 1, 500, 4096, 9000])


def scramble_with_a_fault(s):
    """The wildcards fail, and must take no message between the others with them."""
    script, everybody = guarded(s, ["3x2", "3x3", "5x1", "1x4"])
    groups = [script.make(everybody, "dup", WORLD) for _ in range(6)]
    victim, s.at_ms = s.pick(s.ranks), s.random.randint(2000, 2400)
    if s.lap % 3 == 2:
        s.inject(f"pause:rank={victim}")
    s.inject(f"kill:rank={victim}", LATE_MS * (s.lap % 3 == 2))
    script.until(everybody, 2000)
    for group in groups:
        scramble(s, script, everybody, group, 150)
    script.recover(everybody, WORLD)


def threads_that_end(s):
    """A process's first thread ends, before MPI_Init or after, and so do those that carry on. Their stacks are small."""
    script, everybody = guarded(s, ["2x2", "1x3", "3x2"])
    s.environment["AUDIT_THREADS"] = "1"
    if s.lap % 2:
        script.before_init(s.random.sample(everybody, 2), "move", 8192)
    for _ in range(4):
        script.add(s.random.sample(everybody, 2), "move", count=in_turn(s, [8192, 8192, 128, 128]))
        tangle(s, script, everybody, [script.make(everybody, "ring", WORLD)], 60)
        script.add(everybody, "alltoall", WORLD, count=100000)
        scrambles(s, script, everybody, 1, 100)


def torn_buffers(s):
    """One rank's buffer has a hole. It may crash, but nobody may succeed with part of its data, or wait for the rest."""
    script, everybody = guarded(s, ["2x2", "1x3", "3x1"])
    victim, other = s.random.sample(everybody, 2)
    call, is_input = in_turn(s, ["send", "alltoall", "allreduce"]), s.lap % 2 == 0
    words = s.random.choice([3000, 8000, 40000, 500000])
    script.steps(everybody, WORLD, 3)
    script.add([victim], "tear", count=1 if is_input else 2)
    if call == "send":
        sender, receiver = (victim, other) if is_input else (other, victim)
        script.add([sender], "send", WORLD, peer=receiver, count=words)
        script.add([receiver], "receive", WORLD, peer=sender, count=words)
    else:
        script.add(everybody, call, WORLD, count=words)
    script.add([victim], "compute", count=LATE_MS)
    script.add([victim], "die")
    script.recover(everybody, WORLD)


FAMILIES = [
    scrambled_mail, scrambled_flood, scramble_among_stutters, scramble_with_few_files, scramble_with_a_fault, threads_that_end,
    torn_buffers,
]  # fmt: skip
