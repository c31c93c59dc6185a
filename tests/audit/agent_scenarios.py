"""The families that aim at agents, rebuilds and MPI_Finalize, and at networks that flap, shuffle or leave one way round."""

from network_scenarios import (
    LATE_MS,
    WEATHER_MS,
    hold_agreement_open,
    hold_shrink_open,
    in_turn,
    last_for,
    lay_out,
    lightly,
    pause_for,
    ranks_of,
)  # fmt: skip

# As in workload/settings.h.
COMPUTE_MS = 12000


def hunt(s, plan):
    s.visit, s.hunt, s.place = "hunt", plan, "block"
    s.settings["until_file"] = "visited"
    last_for(s, 400)
    if any(kind == "kill" for _, kind, _ in plan):
        s.settings["trap"] = "kill"  # The launcher did not order these deaths, so its status tells of them.


def in_all_teams(s, layout):
    """Their legs end in agreements, so an agent nearly always has one in hand."""
    lay_out(s, layout)
    s.settings.update(wide=1, threads=1, teams="mixed,quiet,post,halo,across,window", nodes=s.nodes, misdeed_step=0)
    s.settings["calm_ms"] = s.at_ms + 2500


def one_is_slow_to_finalize(s):
    """The others wait in MPI_Finalize from about 1 s until 13 s. Returns a node without the slow rank."""
    slow_node, node = s.random.sample(range(s.nodes), 2)
    s.settings.update(slow_to_finalize=s.random.choice(ranks_of(s, slow_node)), until_ms=300)
    s.has_report = s.random.random() < 0.6
    lightly(s)
    return node


def keep_the_ending(s):
    """A fault is not to prolong the work."""
    s.settings["until_ms"] = 300
    s.settings.pop("until_file", None)


# On the emulated network.


def stuttering_agents(s):
    """Each stop outlasts the lease, so the holder wakes deposed, in the middle of whatever it was doing."""
    s.harmless = True
    in_all_teams(s, "6x3")
    s.settings["calm_ms"] = WEATHER_MS
    nodes = in_turn(s, [[0], range(s.nodes), s.random.sample(range(s.nodes), 2)])
    plan = []
    for _ in range(8):
        plan += [(s.random.randint(0, 30), "pause", node) for node in nodes]
        plan += [(s.random.randint(1000, 1500) * (turn == 0), "resume", node) for turn, node in enumerate(nodes)]
    hunt(s, plan)


def agent_never_runs(s):
    """Every successor is stopped as soon as it takes over, though none for as long as two seconds."""
    s.harmless = True
    lay_out(s, in_turn(s, ["3x4", "5x3"]))
    node = s.pick(s.nodes)
    hunt(s, [(0, "pause", node), *[(0, "pause", node), (s.random.randint(0, 300), "resume", node)] * 12, (0, "resume", node)])


def agents_killed(s):
    """One after another, so that each dies in the recovery from the last."""
    lay_out(s, s.random.choice(["3x8", "4x6"]))
    nodes = in_turn(s, [[0] * 5, [s.pick(s.nodes)] * s.sizes[0], list(range(s.nodes)) * 3])
    hunt(s, [(s.random.choice([0, 0, 1, 3, 10, 100]), "kill", node) for node in nodes])


def agents_killed_in_teams(s):
    in_all_teams(s, "6x4")
    hunt(s, [(s.random.choice([0, 2, 20, 200]), "kill", node) for node in s.random.sample(range(s.nodes), 3)])


def agents_lost_in_agreement(s):
    """The proposer's node loses its holder and that one's successors, while the agreement waits."""
    lay_out(s, "4x6")
    after_ms, node = in_turn(s, [hold_agreement_open, hold_shrink_open])(s)
    node, kinds = s.random.choice([0, node]), [s.random.choice(["kill", "pause"]) for _ in range(4)]
    plan = [(s.random.choice([0, 500]) if turn else after_ms, kind, node) for turn, kind in enumerate(kinds)]
    hunt(s, plan + [(LATE_MS * (turn == 0), "resume", node) for turn in range(kinds.count("pause"))])


def spares_lost_in_rebuild(s):
    """A spare, or its whole node, is lost at about the time when it is reserved and welcomed."""
    lay_out(s, "5x2")
    s.place, s.settings["spares"] = "block", 6
    lightly(s)
    s.options += ["--latency", "5ms"]
    s.inject(f"kill:{s.rank()}")
    fault = in_turn(s, [f"kill:rank={s.ranks}", f"pause:rank={s.ranks}", f"cut:node={s.nodes}", f"pause:node={s.nodes}"])
    s.inject(fault, s.random.randint(30, 150))
    if not fault.startswith("kill"):
        s.inject("heal" if fault.startswith("cut") else fault.replace("pause", "resume"), 2 * LATE_MS)


def spares_that_pause(s):
    """A spare sleeps through its welcome. It wakes in time or too late, and the last old member may be lost meanwhile."""
    lay_out(s, "3" if s.lap % 3 else s.random.choice(["3x2", "3x3"]))
    s.place, s.settings["spares"] = "block", 6
    lightly(s)
    s.at_ms += 500
    first, second, third = s.random.sample(range(s.ranks), 3)
    s.settings["until_ms"] = 3000
    pause_for(s, f"rank={s.ranks + s.lap % 2}", -300, in_turn(s, [5500, 5500, 2000, LATE_MS, 2 * LATE_MS]))
    s.inject(f"kill:rank={first}")
    s.inject(f"kill:rank={second}")
    if s.lap % 3:
        s.inject(f"kill:rank={third}", s.random.randint(300, 1500))


def slow_to_finalize(s):
    s.harmless = True
    one_is_slow_to_finalize(s)
    s.has_report = True
    s.options += in_turn(s, [[], ["--loss", "10"]])


def lost_in_finalize(s):
    """A rank is killed or stopped in its first moments there."""
    trap = in_turn(s, ["kill", "pause"])
    s.settings.update(trapped=s.pick(s.ranks), trap=trap, trap_in="finalize", trap_us=s.random.choice([1, 100, 1000, 5000]))
    s.has_report = s.lap % 4 < 2
    lightly(s)
    if trap == "pause":
        s.inject(f"resume:rank={s.settings['trapped']}", 45000)
    keep_the_ending(s)


def fault_in_finalize(s):
    node = one_is_slow_to_finalize(s)
    after_ms, rank = s.random.choice([2000, COMPUTE_MS - 2000]), ranks_of(s, node)[0]
    fault = in_turn(s, [
        (f"kill:rank={rank}", f"kill:node={node}"), (f"pause:rank={rank}", f"pause:node={node}"),
        (f"cut:node={node}", f"cut:from={node}"), (f"cut:link={node}-{(node + 1) % s.nodes}", f"blackhole:node={node}"),
    ])[s.seed % 2]  # fmt: skip
    s.inject(fault, after_ms)
    if fault.startswith("pause"):
        s.inject(fault.replace("pause", "resume"), 55000)
    keep_the_ending(s)


def in_a_handler(s):
    """A rank's thread spends 12 s in a signal handler, most likely inside a call and with the library's lock."""
    s.harmless = True
    call = in_turn(s, ["step", "step", "agree", "finalize"])
    s.settings.update(trapped=s.pick(s.ranks), trap="nap", trap_in=call, trap_us=s.random.choice([20, 200, 2000]))
    if s.lap % 4 == 1:
        lay_out(s, "3x2")
        s.settings.update(transpose=1, wide=0, threads=0, trap_us=s.random.randint(50000, 300000))
    s.settings["until_ms"] = 1500


def stuttering_nodes(s):
    """Whole nodes stop for under two seconds, again and again, and run only for moments in between."""
    s.harmless = True
    if s.random.random() < 0.5:
        s.settings["computers"] = s.ranks
    for node in in_turn(s, [[0], range(s.nodes), s.random.sample(range(s.nodes), 2)]):
        after_ms = s.random.randint(0, 1000)
        while after_ms < WEATHER_MS:
            pause_for(s, f"node={node}", after_ms, length_ms := s.random.randint(1400, 1900))
            after_ms += length_ms + s.random.randint(200, 400)


def fatal_without_agent(s):
    """The job must end with its report, though the culprit drove an agent, and so did another that is lost with it."""
    lightly(s)
    first, second = s.random.sample(range(s.nodes), 2)
    kinds = in_turn(s, [("pause", "pause"), ("kill", "pause"), ("pause", "kill"), ("kill", "kill")])
    hunt(s, [(0, kinds[0], first), (s.random.choice([0, 6500]) * (kinds[0] == "pause"), kinds[1], second * (s.lap % 2))])
    s.options += s.random.choice([[], ["--loss", "10"]])
    s.settings.update(fatal=1, until_ms=60000)


def death_as_the_job_ends(s):
    """Some may hear of it before they gather the report, and some after."""
    lightly(s)
    s.has_report = True
    s.options += ["--latency", s.random.choice(["1ms", "10ms", "30ms"])]
    s.settings.update(trapped=s.pick(s.ranks), trap=in_turn(s, ["kill", "kill", "pause"]), trap_in="finalize", until_ms=300)
    s.settings["trap_us"] = s.random.choice([2000, 20000, 60000, 200000])
    if s.settings["trap"] == "pause":
        s.inject(f"resume:rank={s.settings['trapped']}", 70000)
    keep_the_ending(s)


def cut_as_the_job_ends(s):
    """Just before the last rank enters MPI_Finalize, or while links are timed and figures gathered."""
    node = one_is_slow_to_finalize(s)
    s.has_report, s.place = True, s.random.choice(["block", "cyclic"])
    s.options += ["--latency", "30ms"]
    node = s.random.choice([0, node, s.random.randrange(s.nodes)])
    fault = in_turn(
        s, [f"cut:node={node}", f"cut:link=0-{node or 1}", f"cut:from={node}", f"cut:link={node}-{(node + 1) % s.nodes}"]
    )
    s.inject(fault, COMPUTE_MS + s.random.randint(-500, 2500))
    keep_the_ending(s)


# On the kernel's network.


def flapping(s):
    """Outages of up to two seconds, again and again, are short pauses. They must not add up."""
    s.harmless, victim, after_ms = True, s.pick(s.nodes), 0
    match, others = in_turn(s, ["ip protocol udp", "ip protocol tcp", ""]), [host for host in range(s.nodes) if host != victim]
    if s.random.random() < 0.5:
        s.settings["computers"] = s.ranks
    while after_ms < 2 * WEATHER_MS:
        s.act("weather", "black_hole", [victim], others, match, s.random.random() < 0.5, after_ms=after_ms)
        s.act("weather", "heal", after_ms=(after_ms := after_ms + s.random.randint(1200, 1900)))
        after_ms += s.random.randint(500, 1000)


def borderline_flapping(s):
    """Each outage ends at about the time when it is noticed, or when a node that has noticed would give up."""
    victim, after_ms = s.pick(s.nodes), 0
    match, others = in_turn(s, ["ip protocol udp", ""]), [host for host in range(s.nodes) if host != victim]
    for _ in range(4):
        s.act(f"cut:node={victim}", "black_hole", *s.random.sample([[victim], others], 2), match, False, after_ms=after_ms)
        s.act("heal", "heal", after_ms=(after_ms := after_ms + s.random.randint(6500, 7800)))
        after_ms += s.random.randint(600, 1500)


def shuffled(s):
    s.harmless = True
    lightly(s)
    protocols, longest_ms, copies = in_turn(s, [(["udp"], 1000, 2), (["udp", "tcp"], 20, 2), (["udp"], 300, 5)])
    s.act("weather", "shuffle", protocols, longest_ms, copies, False)
    last_for(s, WEATHER_MS)


def echoes(s):
    """Every control packet comes again, up to 5 s later, when its agreement has been forgotten."""
    s.harmless = True
    in_all_teams(s, "6x3")
    s.settings["calm_ms"] = WEATHER_MS
    s.act("weather", "shuffle", ["udp"], 5000, 1, True)
    last_for(s, WEATHER_MS)


def recovery_among_shuffled(s):
    in_all_teams(s, "6x3") if s.lap % 2 else lightly(s)
    s.act("weather", "shuffle", ["udp"], *s.random.choice([(200, 3, False), (5000, 2, True)]))
    first, second = s.random.sample(range(s.nodes), 2)
    s.inject(f"kill:rank={ranks_of(s, first)[0]}", 1500)
    s.act(f"kill:node={second}", "power_off", [second], after_ms=s.random.randint(1500, 2500))
    last_for(s, WEATHER_MS)


def reset_storm(s):
    """Every connection of every host, several times a second, while transposes are under way."""
    s.harmless = True
    lay_out(s, s.random.choice(["3x2", "4x2"]))
    s.settings.update(transpose=1, wide=0, threads=0)
    for turn in range(WEATHER_MS // 100):
        s.act("reset", "reset", in_turn(s, [turn % s.nodes, 0]), after_ms=100 * turn)


def lifeline(s):
    """One host loses every link but one. It can be reached by way of a third node, so it must stay."""
    lay_out(s, in_turn(s, ["5x2", "8x1", "12x1"]))
    victim, hub = s.random.sample(range(s.nodes), 2)
    others = [host for host in range(s.nodes) if host not in (victim, hub)]
    s.act(f"refusal:node={victim}", "black_hole", [victim], others)
    s.act("heal", "heal", after_ms=40000)


def one_way_ring(s):
    """Each host's packets to the next are lost. Any two can still talk by way of a third."""
    lay_out(s, in_turn(s, ["5x2", "7x1", "6x2"]))
    for host in range(s.nodes):
        s.act(f"refusal:node={host}", "black_hole", [host], [(host + 1) % s.nodes], "", False)
    s.act("heal", "heal", after_ms=2 * LATE_MS)


def power_off_in_finalize(s):
    node = one_is_slow_to_finalize(s)
    s.act(f"kill:node={node}", "power_off", [node], after_ms=in_turn(s, [2000, COMPUTE_MS - 2000]))
    keep_the_ending(s)


EMULATED_FAMILIES = [
    stuttering_agents, agent_never_runs, agents_killed, agents_killed_in_teams, agents_lost_in_agreement,
    spares_lost_in_rebuild, slow_to_finalize, lost_in_finalize, fault_in_finalize, fault_in_finalize,
]  # fmt: skip
FAMILIES_OF_DELAYS = [in_a_handler, stuttering_nodes, fatal_without_agent, death_as_the_job_ends]
KERNEL_FAMILIES = [
    flapping, borderline_flapping, shuffled, echoes, recovery_among_shuffled, reset_storm, lifeline, one_way_ring,
    power_off_in_finalize, flapping,
]  # fmt: skip
