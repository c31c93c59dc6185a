"""Scripted families in which all pending calls share one array, whose interior another thread updates meanwhile."""

from batch_scenarios import lose_a_rank, trouble
from network_scenarios import LATE_MS, in_turn, nodes
from script import WAYS_TO_COLLECT, WORLD
from scripted_scenarios import begin

HOMES, COLUMN_WORDS = 3, 1 << 15  # As in player/field.h.
# Each takes up to four of a rank's 48 columns.
MOST_CALLS = 11


def open_field(s, layouts):
    """Its columns are single words, or runs of them that end inside cache lines and pages."""
    script, everybody = begin(s, s.random.choice(layouts))
    s.environment.update(AUDIT_THREADS="1", SHOAL_SINGLE_COPY=s.random.choice(["on", "on", "off"]))
    run_words = s.random.choice([1, 2, 32, 256, 2048])
    script.add(everybody, "open_field", peer=s.lap % HOMES, count=run_words)
    return script, everybody, run_words


def time_step(s, script, everybody, group, run_words):
    """Edges, halos and transposes are all under way during the sum that gives the next step's length."""
    for tag in range(s.random.randint(1, MOST_CALLS)):
        call = s.random.choice(["send", "send", "ssend", "halo", "alltoall"])
        most_runs = COLUMN_WORDS // run_words // {"halo": 2, "alltoall": s.ranks}.get(call, 1)
        words = run_words * s.random.choice([1, s.random.randint(1, most_runs), most_runs])
        if call.endswith("send"):
            shift = s.random.randrange(s.ranks)
            for rank in everybody:
                script.start([rank], call, group, peer=(rank + shift) % s.ranks, tag=tag, count=words)
                script.start([rank], "receive", group, peer=(rank - shift) % s.ranks, tag=tag, count=words)
        else:
            script.start(everybody, call, group, count=words)
    script.add([s.random.choice(everybody)], "compute", count=s.random.choice([0, 0, 30]))
    script.start(everybody, "allreduce", group, count=1)
    for rank in everybody:
        script.add([rank], "collect", count=s.random.randrange(WAYS_TO_COLLECT))


def calls_share_a_field(s):
    script, everybody, run_words = open_field(s, ["2x2", "3x2", "4x1", "1x4", "2x1"])
    trouble(s)
    group = script.make(everybody, "ring", WORLD)
    for _ in range(25):
        time_step(s, script, everybody, group, run_words)
    script.add(everybody, "close_field")


def shared_field_with_a_fault(s):
    """The columns of calls that have failed go to the next calls at once, and to those of the survivors' new ring."""
    script, everybody, run_words = open_field(s, ["3x2", "5x1"])
    group = script.make(everybody, "ring", WORLD)
    if in_turn(s, [False, False, False, False, True]):
        s.at_ms = s.random.randint(2000, 2300)
        s.inject(f"cut:{nodes([s.pick(s.nodes)])}")
        s.inject("heal", 2 * LATE_MS)
        script.until(everybody, 2000)
    else:
        lose_a_rank(s, script, everybody)
    for _ in range(25):
        time_step(s, script, everybody, group, run_words)
    ring = script.make(everybody, "ring", script.recover(everybody, WORLD))
    for call in 5 * ["halo", "alltoall"]:
        script.add(everybody, call, ring, count=2048)
    script.add(everybody, "close_field")


FAMILIES = [calls_share_a_field, shared_field_with_a_fault]
