"""The families for poor networks, repairs and forged deaths: some emulated by `shoal run`, and more on the kernel's own.

Where a family has variants, its runs take them in turn, so that a few laps of the list try all of them.
"""

# As in scenarios.py: later than any error is due.
LATE_MS = 11500
# How long bad weather lasts: time enough for two false alarms.
WEATHER_MS = 15000
# Any one node of these is a minority, even with two more ranks, and no node is emptied by the loss of one rank.
ROOMY_LAYOUTS = ["5x2", "5x3", "6x2", "4x4", "3,2,4,2,3"]
# What a link may lose while it passes the rest.
SELECTIONS = [
    "ip protocol tcp", "meta length gt 1400", "ip protocol udp", "meta length gt 200", "ip protocol tcp meta length gt 100",
    "ip protocol udp meta length gt 100",
]  # fmt: skip


def prepare(s):
    lay_out(s, s.random.choice(ROOMY_LAYOUTS))
    s.options, s.at_ms = [], s.at_ms + 300
    s.settings["stock_buffers"] = 1
    if s.random.random() < 0.5:
        s.settings.update(wide=0, threads=0)


def lay_out(s, layout):
    s.set_layout(layout)
    if s.on_kernel:
        s.machines, s.place = [f"1x{size}" for size in s.sizes], "block"
        s.settings.pop("spares", None)


def in_turn(s, variants):
    return variants[s.lap % len(variants)]


def lightly(s, most_words=1000):
    s.settings.update(wide=0, threads=0, most_words=most_words)


def last_for(s, length_ms):
    s.settings["until_ms"] = max(s.settings["until_ms"], s.at_ms + length_ms)


def nodes(hosts):
    return "node=" + ",".join(map(str, hosts))


def ranks_of(s, node):
    s.place = "block"
    return range(sum(s.sizes[:node]), sum(s.sizes[: node + 1]))


def pause_for(s, victim, after_ms=0, length_ms=LATE_MS):
    s.inject(f"pause:{victim}", after_ms)
    s.inject(f"resume:{victim}", after_ms + length_ms)


def hold_agreement_open(s):
    """A rank dies while rank 1 computes, so the others wait in an agreement from about 1 s until 12 s.

    Returns a time in between, and a node other than the dead rank's."""
    s.at_ms += 700
    s.settings.update(computers=s.ranks, messages=0, wide=0, threads=0)
    s.inject(f"kill:rank={ranks_of(s, s.nodes - 1)[-1]}")
    return s.random.randint(1500, 9000), s.pick(s.nodes - 1)


def hold_shrink_open(s):
    """A rank dies, and another stops inside the shrink, which must then wait for seconds."""
    last = ranks_of(s, s.nodes - 1)
    s.settings.update(trapped=ranks_of(s, s.nodes - 2)[-1], trap="pause", trap_in="renew", trap_us=1)
    s.inject(f"kill:rank={last[-1]}")
    s.inject(f"resume:rank={s.settings['trapped']}", 25000)
    s.settings["until_ms"] = s.at_ms + 4000
    return s.random.randint(500, 3000), s.pick(s.nodes - 2)


# On either network.


def lowest_ranks(s):
    """Whoever acts for a node is likely to be its lowest rank, and the next lowest after that."""
    lay_out(s, s.random.choice(["3x4", "4x4", "3x8"]))
    ranks = ranks_of(s, s.pick(s.nodes))
    kinds, apart_ms = in_turn(s, [("pp", 2000), ("kp", 5), ("ppp", 0), ("pk", 3000), ("kkk", 300), ("ppp", 900)])
    for turn, (kind, rank) in enumerate(zip(kinds, ranks)):
        if kind == "k":
            s.inject(f"kill:rank={rank}", turn * apart_ms)
        else:
            pause_for(s, f"rank={rank}", turn * apart_ms)


def stuttering_leaders(s):
    """Each node's lowest rank, and then its next, pauses for under two seconds. Their pauses must not add up."""
    s.harmless = True
    for turn in range(6):
        for node in range(s.nodes):
            pause_for(s, f"rank={ranks_of(s, node)[turn % 2]}", 2000 * turn, s.random.randint(1000, 1700))


def paused_majority(s):
    """One rank runs on each node, and they go on. When the many wake, they must not go on as well."""
    lay_out(s, s.random.choice(["3x3", "3x4", "4x3"]))
    for node in range(s.nodes):
        for rank in s.random.sample(ranks_of(s, node), s.sizes[node] - 1):
            pause_for(s, f"rank={rank}", length_ms=in_turn(s, [LATE_MS, 20000]))


# On the emulated network.


def poor_link(s):
    lightly(s)
    s.options += in_turn(s, [
        ["--loss", "10"], ["--packets", "500"], ["--loss", "5", "--bandwidth", "10mbit", "--latency", "5ms"],
        ["--loss", "10", "--packets", "1500", "--latency", "700us"],
    ])  # fmt: skip


def weather(s):
    s.harmless = True
    poor_link(s)
    last_for(s, WEATHER_MS)


def fault_in_weather(s):
    poor_link(s)
    s.at_ms += 3000
    s.inject(s.random.choice([f"kill:{s.rank_or_node()}", f"pause:{s.rank_or_node()}", f"cut:{s.node()}"]))


def late_rank_in_weather(s):
    """While all wait for one rank, nothing but control traffic shows who is alive."""
    weather(s)
    s.settings["computers"] = s.ranks


def congestion(s):
    """The job's own transposes fill each link for longer than any timeout."""
    s.harmless = True
    lay_out(s, s.random.choice(["3x2", "4x2"]))
    s.settings.update(transpose=1, wide=0, threads=0, misdeed_step=-1)
    s.options += ["--bandwidth", in_turn(s, ["50mbit", "40mbit"])]


def slow_node(s):
    s.harmless = True
    lightly(s)
    s.inject(f"slow:{s.node()}:{in_turn(s, ['rate=1mbit', 'latency=100ms'])}")
    last_for(s, WEATHER_MS)


def resets(s):
    s.harmless = True
    for _ in range(in_turn(s, [1, 30, 5])):
        s.inject(f"reset:{s.node()}", s.random.randint(0, 1500))


def reset_in_transpose(s):
    s.harmless = True
    lay_out(s, s.random.choice(["3x2", "4x2", "5x1"]))
    s.at_ms += 1000
    s.settings["transpose"] = 1
    s.options += ["--bandwidth", "2500mbit"]
    for turn in range(4):
        s.inject(s.random.choice([f"reset:{s.node()}", f"corrupt:{s.node()}"]), 300 * turn)


def swallowed_connections(s):
    s.harmless = True
    a, b = s.random.sample(range(s.nodes), 2)
    s.inject(f"blackhole:{in_turn(s, [f'node={a}', f'from={a}', f'to={a}', f'link={a}-{b}'])}:existing")


def link_without_tcp(s):
    a, b = s.random.sample(range(s.nodes), 2)
    s.inject(f"blackhole:{in_turn(s, [f'link={a}-{b}', f'from={a}:to={b}'])}")
    s.inject("heal", LATE_MS)


def node_without_tcp(s):
    s.inject(f"blackhole:{in_turn(s, ['node', 'from', 'to'])}={s.pick(s.nodes)}")
    s.inject("heal", LATE_MS)


def link_without_large_packets(s):
    a, b = s.random.sample(range(s.nodes), 2)
    s.inject(f"blackhole:{in_turn(s, [f'link={a}-{b}', f'from={a}:to={b}'])}:large")
    s.inject("heal", LATE_MS)
    last_for(s, LATE_MS + 6000)


def node_without_large_packets(s):
    s.inject(f"blackhole:{in_turn(s, ['node', 'from', 'to'])}={s.pick(s.nodes)}:large")
    s.inject("heal", LATE_MS)


def relay_is_lost(s):
    """Two of the three nodes that might relay are lost, while data goes round a link."""
    lay_out(s, s.random.choice(["5x2", "5x3"]))
    a, b, *lost = s.random.sample(range(s.nodes), 4)
    s.inject(s.random.choice([f"cut:link={a}-{b}", f"blackhole:link={a}-{b}:large"]))
    s.inject(f"{in_turn(s, ['kill', 'cut'])}:{nodes(sorted(lost))}", s.random.randint(2500, 5000))


def resets_in_recovery(s):
    after_ms, node = in_turn(s, [hold_agreement_open, hold_shrink_open])(s)
    for turn in range(10):
        s.inject(f"reset:node={node}", after_ms + 100 * turn)


def silence_in_recovery(s):
    lay_out(s, s.random.choice(["6x2", "5x3"]))
    after_ms, node = in_turn(s, [hold_agreement_open, hold_shrink_open])(s)
    s.inject(s.random.choice([f"pause:node={node}", f"cut:node={node}", f"cut:to={node}", f"cut:from={node}"]), after_ms)


def pauses_across_a_partition(s):
    """The side with fewer members has more that run. Whichever goes on, the other must not, even once it wakes."""
    lay_out(s, "5x3")
    s.majority = False
    s.inject("cut:node=0,1")
    for node in 2, 3, 4:
        for rank in s.random.sample(ranks_of(s, node), 2):
            pause_for(s, f"rank={rank}", length_ms=in_turn(s, [LATE_MS, 8000, 20000]))


# On the kernel's network.


def bad_weather(s, length_ms):
    """It begins a moment before any fault."""
    lightly(s)
    acts = in_turn(s, [
        [("lose", 10)],
        [("limit_packets", 1000)],
        [("throttle", host, "5mbit") for host in range(s.nodes)],
        [("throttle", s.pick(s.nodes), "1mbit", "1s")],
        [("lose", 5), ("limit_packets", 1500)],
    ])  # fmt: skip
    for method, *arguments in acts:
        s.act("weather", method, *arguments, after_ms=-300)
    s.act("weather", "heal", after_ms=length_ms)


def real_weather(s):
    s.harmless = True
    bad_weather(s, WEATHER_MS)
    if s.random.random() < 0.4:
        s.settings["computers"] = s.ranks


def power_off_in_weather(s):
    bad_weather(s, 25000)
    victim = s.pick(s.nodes)
    s.act(f"kill:node={victim}", "power_off", [victim], after_ms=3000)


def real_congestion(s):
    s.harmless = True
    lay_out(s, s.random.choice(["3x2", "4x2"]))
    s.settings.update(transpose=1, wide=0, threads=0)
    for host in range(s.nodes):
        s.act("weather", "throttle", host, "20mbit", in_turn(s, ["20ms", "1s"]))
    s.act("weather", "heal", after_ms=WEATHER_MS)


def real_resets(s):
    s.harmless = True
    for _ in range(in_turn(s, [1, 30, 5])):
        s.act("reset", "reset", s.pick(s.nodes), after_ms=s.random.randint(0, 1500))


def real_damage(s):
    s.harmless = True
    for turn in range(3):
        s.act("damage", "damage", s.pick(s.nodes), after_ms=300 * turn)


def stuck_flows(s):
    """In the last variant the connections that replace the first get stuck in their turn."""
    s.harmless, victim = True, s.pick(s.nodes)
    ways, times = in_turn(s, [("both", 1), ("in", 1), ("out", 1), ("both", 2)])
    for turn in range(times):
        s.act("stuck", "stick_flows", victim, ways, after_ms=8000 * turn)


def dead_path(s):
    """A new connection passes fifteen times in sixteen."""
    s.harmless = True
    s.act("stuck", "lose_path", 16)
    last_for(s, 3000)


def selective_link(s):
    a, b = s.random.sample(range(s.nodes), 2)
    s.act(f"cut:link={a}-{b}", "black_hole", [a], [b], in_turn(s, SELECTIONS), s.random.random() < 0.5)
    s.act("heal", "heal", after_ms=LATE_MS)


def selective_node(s):
    victim = s.pick(s.nodes)
    ends = [victim], [host for host in range(s.nodes) if host != victim]
    s.act(f"cut:node={victim}", "black_hole", *s.random.sample(ends, 2), in_turn(s, SELECTIONS), s.random.random() < 0.5)
    s.act("heal", "heal", after_ms=LATE_MS)


def only_tiny_packets(s):
    """Heartbeats get out of the node, or into it, but neither data nor perhaps the news of an error."""
    victim = s.pick(s.nodes)
    ends = [[victim], [host for host in range(s.nodes) if host != victim]][:: 1 if s.lap % 3 else -1]
    s.act(f"cut:node={victim}", "black_hole", *ends, f"meta length gt {88 + 4 * (s.lap % 8)}", False)
    s.act("heal", "heal", after_ms=15000)


def no_new_connections(s):
    """A reset that cannot be repaired, while datagrams pass and show that both ends live."""
    victim = s.pick(s.nodes)
    others = [host for host in range(s.nodes) if host != victim]
    s.act(f"cut:node={victim}", "black_hole", [victim], others, "tcp flags & syn == syn")
    s.act("reset", "reset", victim, after_ms=200)
    s.act("heal", "heal", after_ms=LATE_MS + 200)


def rejecting_firewall(s):
    """In a tie either side may go on, or neither."""
    layout, count = in_turn(s, [("5x2", 2), ("3x3", 1), ("4x2", 2), ("7x1", 3)])
    lay_out(s, layout)
    side, s.majority = sorted(s.random.sample(range(s.nodes), count)), s.nodes % 2 == 1
    s.act(f"cut:{nodes(side)}", "reject", side, s.random.choice(["port-unreachable", "host-unreachable", "admin-prohibited"]))
    if s.random.random() < 0.5:
        s.act("heal", "heal", after_ms=LATE_MS)


def brief_firewall(s):
    """For a moment every port seems closed. That may close the group, but all can be reached again, so all must go on."""
    victim = s.pick(s.nodes)
    s.act(f"refusal:node={victim}", "reject", [victim])
    s.act("reset", "reset", victim, after_ms=100)
    s.act("weather", "heal", after_ms=s.random.randint(300, 1000))


def power_off(s):
    lay_out(s, in_turn(s, ["5x2", "7x3", "5x16", "9x1"]))
    victims = sorted(s.random.sample(range(s.nodes), s.random.randint(1, s.nodes // 2)))
    s.act(f"kill:{nodes(victims)}", "power_off", victims)
    if s.random.random() < 0.6:
        s.act("weather", "flush_arp")
    if s.random.random() < 0.4:
        s.act("weather", "power_on", victims, after_ms=s.random.choice([500, 3000, 7000]))


def majority_rebooted(s):
    """Its ports refuse connections, but so would a firewall's, and nobody has vouched for a death."""
    lay_out(s, s.random.choice(["5x2", "3x3"]))
    s.majority, s.outnumbered = False, True
    victims = sorted(s.random.sample(range(s.nodes), s.nodes // 2 + 1))
    s.act(f"kill:{nodes(victims)}", "power_off", victims)
    s.act("weather", "power_on", victims, after_ms=in_turn(s, [100, 3000]))


def frozen_host(s):
    """Its launcher stops too, while its kernel goes on accepting connections and acknowledging data."""
    victim = s.pick(s.nodes)
    s.act(f"pause:node={victim}", "freeze", [victim])
    s.act(f"resume:node={victim}", "thaw", [victim], after_ms=in_turn(s, [LATE_MS, 7000, 20000]))


def stale_arp(s):
    victim = s.pick(s.nodes)
    s.act(f"cut:node={victim}", in_turn(s, ["poison_arp", "silence_arp"]), victim)
    s.act("heal", "heal", after_ms=LATE_MS)


def forgetful_arp(s):
    s.harmless = True
    for turn in range(10):
        s.act("weather", "flush_arp", after_ms=300 * turn)


def fault_in_recovery(s):
    lay_out(s, s.random.choice(["6x2", "5x3"]))
    after_ms, node = s.random.choice([hold_agreement_open, hold_shrink_open])(s)
    others = [host for host in range(s.nodes) if host != node]
    fault, method, *arguments = in_turn(s, [
        (f"kill:node={node}", "power_off", [node]), (f"cut:node={node}", "reject", [node]), ("stuck", "stick_flows", node),
        (f"cut:node={node}", "black_hole", [node], others), ("reset", "reset", node),
    ])  # fmt: skip
    s.act(fault, method, *arguments, after_ms=after_ms)


# New families go into new ranges of seeds: a longer list would give these seeds other meanings.
EMULATED_FAMILIES = [
    weather, fault_in_weather, late_rank_in_weather, congestion, slow_node, resets, reset_in_transpose, resets_in_recovery,
    silence_in_recovery, lowest_ranks, stuttering_leaders, paused_majority, pauses_across_a_partition,
    swallowed_connections, link_without_tcp, node_without_tcp,
]  # fmt: skip
DETOUR_FAMILIES = [link_without_large_packets, node_without_large_packets, relay_is_lost]
KERNEL_FAMILIES = [
    real_weather, power_off_in_weather, real_congestion, real_resets, real_damage, stuck_flows, dead_path, selective_link,
    selective_node, no_new_connections, rejecting_firewall, brief_firewall, power_off, majority_rebooted, frozen_host,
    stale_arp, forgetful_arp, fault_in_recovery, lowest_ranks, paused_majority,
]  # fmt: skip
