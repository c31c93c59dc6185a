"""Scripted families in which a wait stalls for a rank that computes, so that only the tests of links cross the network."""

from founding_scenarios import found
from network_scenarios import LATE_MS, in_turn, pause_for, ranks_of
from script import ANY, WORLD
from scripted_scenarios import begin

WAITS = ["receive", "halo", "allreduce", "muster", "subset", "take", "dup", "send"]
LATE_UNTIL_MS = 17000


def stall(s, layout, wait):
    """Node 1's first rank is late for what node 0's waits for. Half the time it is in an exit handler, with a request pending."""
    script, everybody = begin(s, layout)
    ring, late = script.make(everybody, "ring", WORLD), ranks_of(s, 1)[0]
    waiter = late - 1
    script.steps(everybody, WORLD, s.random.choice([0, 2]))
    is_exiting = s.random.random() < 0.5
    if is_exiting:
        own = script.start([late], "ssend", ring, peer=late, tag=5, count=10)
        script.add([late], "quit")
    script.until([late], LATE_UNTIL_MS)
    script.until(everybody, 2000)
    if wait in ("receive", "take", "send"):
        sender, receiver = (waiter, late) if wait == "send" else (late, waiter)
        script.add([sender], "send", WORLD, peer=receiver, count=40000)
        script.add(
            [receiver], "take" if wait == "take" else "receive", WORLD, peer=ANY if wait == "take" else sender, count=40000
        )
    elif wait in ("muster", "subset"):
        found(s, script, [waiter, late], wait)
    elif wait == "dup":
        script.make(everybody, wait, WORLD)
    else:
        script.add(everybody, wait, ring, count=4000)
    if is_exiting:
        script.add([late], "receive", ring, peer=late, tag=5, count=10)
        script.add([late], "wait", slot=own)
    script.until(everybody, LATE_UNTIL_MS)
    s.at_ms = s.random.choice([1000, 2500, 5000])


def stall_in_a_suspended_job(s):
    """All nodes stop and wake within a second of each other, when the wait is anything from new to old."""
    stall(s, s.random.choice(["2x1", "3x2", "5x1"]), in_turn(s, WAITS))
    s.harmless, s.at_ms = True, s.random.randint(2000, 9000)
    length_ms = s.random.choice([4000, 7000, LATE_MS])
    for node in range(s.nodes):
        pause_for(s, f"node={node}", s.random.randint(0, 500), length_ms + s.random.randint(0, 500))


def stall_with_few_files(s):
    """A process has more peers to sound than it may have connections, and some stutter."""
    stall(s, s.random.choice(["24x1", "12x2"]), in_turn(s, ["alltoall", "allreduce", "dup"]))
    s.harmless = True
    s.script.before_init(s.script.everybody, "limit_files", s.random.choice([40, 48]))
    for after_ms in range(0, 10000, 2500):
        pause_for(s, s.rank_or_node(), after_ms, s.random.randint(500, 1900))


# On the kernel's network.


def stall_in_weather(s):
    stall(s, s.random.choice(["2x1", "3x4", "3x8"]), s.random.choice(WAITS))
    s.harmless = True
    hardships = [
        ("weather", "lose", 10), ("weather", "throttle", 1, "1mbit"), ("stuck", "stick_flows", 1), ("reset", "reset", 0),
        ("stuck", "ip", 1, "link set eth0 mtu 1000"), ("weather", "limit_packets", 300), ("damage", "damage", 1),
    ]  # fmt: skip
    s.act(*in_turn(s, hardships))


def stall_on_a_bad_link(s):
    """The link loses all that the awaited data would be."""
    wait = in_turn(s, WAITS)
    stall(s, "3x1", wait)
    is_short = wait in ("muster", "subset", "dup")
    match = s.random.choice(["ip protocol tcp", "" if is_short else "meta length gt 1400"])
    s.act("cut:link=0-1", "black_hole", [0], [1], match)
    s.act("heal", "heal", after_ms=LATE_UNTIL_MS - 1000 - s.at_ms)


EMULATED_FAMILIES = [stall_in_a_suspended_job, stall_with_few_files]
KERNEL_FAMILIES = [stall_in_weather, stall_on_a_bad_link]
