"""From a seed to a job and its faults. The seed's remainder picks the family, and the rest is drawn."""

import bisect
import itertools
import random

import agent_scenarios
import batch_scenarios
import exit_scenarios
import field_scenarios
import founding_scenarios
import host_scenarios
import mail_scenarios
import network_scenarios
import outage_scenarios
import recovery_scenarios
import renewal_scenarios
import scripted_scenarios
import stall_scenarios
import storage_scenarios

# Any one node of these is a minority, even with one more rank.
LAYOUTS = ["3x3", "4x2", "5x1", "4x4", "7x1", "8x3", "3,1,2,3", "1,4,2,3,2", "6x2", "5x3"]
MISDEEDS = ["exit", "finalize", "free", "collective", "root", "invalid", "operation", "type", "count", "truncate"]
# Later than any error is due, so that waking a rank or healing a cut cannot be what ends a wait.
LATE_MS = 11500
# From this seed on, the workload makes the wide repertoire's calls.
FIRST_WIDE_SEED = 320
# From this seed on, it also works in teams, and is held to team_checks.py too.
FIRST_TEAM_SEED = 2000
# From this seed on, the only teams are those with a window, which spans nodes and is used by one-sided calls.
FIRST_ONE_SIDED_SEED = 9000
# From these seeds on, the families are those of network_scenarios.py: on an emulated network, and then on the kernel's.
FIRST_WEATHER_SEED, FIRST_KERNEL_SEED = 10000, 20000
# The families of those and of later seeds, by the first seed of their range.
LATER_FAMILIES = {
    FIRST_WEATHER_SEED: network_scenarios.EMULATED_FAMILIES,
    13000: storage_scenarios.FAMILIES,
    14000: network_scenarios.DETOUR_FAMILIES,
    14500: renewal_scenarios.FAMILIES,
    15000: agent_scenarios.EMULATED_FAMILIES,
    16000: agent_scenarios.FAMILIES_OF_DELAYS,
    17000: [agent_scenarios.cut_as_the_job_ends],
    18000: scripted_scenarios.EMULATED_FAMILIES,
    18500: mail_scenarios.FAMILIES,
    18800: founding_scenarios.FAMILIES,
    18900: founding_scenarios.LAST_CALLS,
    19000: [agent_scenarios.spares_that_pause],
    19100: exit_scenarios.FAMILIES,
    19300: founding_scenarios.ROLL_CALLS,
    19400: field_scenarios.FAMILIES,
    19500: recovery_scenarios.FAMILIES,
    19700: stall_scenarios.EMULATED_FAMILIES,
    19800: recovery_scenarios.LAST_AGREEMENTS,
    19900: batch_scenarios.FAMILIES,
    19950: outage_scenarios.FAMILIES,
    FIRST_KERNEL_SEED: network_scenarios.KERNEL_FAMILIES,
    25000: agent_scenarios.KERNEL_FAMILIES,
    26000: scripted_scenarios.KERNEL_FAMILIES,
    27000: [network_scenarios.only_tiny_packets],
    28000: host_scenarios.FAMILIES,
    29000: stall_scenarios.KERNEL_FAMILIES,
}
TRADES = ["mixed", "quiet", "post", "halo", "across", "window"]
# Any one node of these is a minority in each team that spans nodes, and any one rank in its node.
TEAM_LAYOUTS = ["6x3", "6x3", "7x3", "6x4"]
TEAM_MISDEEDS = [
    ("revoke", "mixed"), ("count", "quiet"), ("late", "across"), ("operation", "mixed"), ("revoke", "quiet"),
    ("count", "across"), ("late", "mixed"), ("operation", "quiet"), ("revoke", "across"), ("root", "across"),
]  # fmt: skip
ALGORITHMS = [
    "exchange", "tree", "scatter-allgather", "reduce-scatter", "streamed", "halving", "bruck", "ring", "chain", "straight",
    "owners", "transposed", "flat", "binomial",
]  # fmt: skip
WIDE_MISDEEDS = [
    ("pair", "alltoallv"), ("count", "allgatherv"), ("collective", "scan"), ("pair", "gatherv"), ("root", "scatter"),
    ("pair", "neighbor_alltoallv"), ("operation", "reduce_scatter"), ("invalid", "alltoallv"), ("pair", "scatterv"),
    ("count", "reduce_scatter"), ("pair", "alltoallw"), ("root", "scatterv"), ("count", "gather"), ("count", "exscan"),
    ("invalid", "neighbor_allgather"), ("collective", "gather"), ("pair", "neighbor_alltoallw"), ("operation", "scan"),
    ("collective", "alltoall"), ("count", "reduce_scatter_block"),
]  # fmt: skip


class Scenario:
    def __init__(self, seed):
        self.seed, self.random = seed, random.Random(seed)
        self.faults: list[str] = []
        self.options, self.environment = [], {}
        self.visit = None  # What somebody does to the job from outside, as named in visits.py.
        self.script = None  # If there is one, the player runs it in place of the workload.
        self.hunt = []  # What hunts.py does, if that is the visit.
        self.signals = []  # What `send_signals` sends: (a wait in milliseconds, the number, to whom).
        self.hydra = None  # Its options, if it takes the place of `shoal run`.
        self.has_report = False  # The job is run with SHOAL_REPORT.
        self.machines = []  # Each one's layout, if there are several.
        self.lost_machine, self.restarts_machine = None, False
        self.emptied_machine = None  # Its launcher lives, but all its ranks are killed.
        self.harmless = False  # No error is allowed.
        self.plain_crash = False  # Errors are due within a second.
        self.majority = True  # Whoever no fault has hit must finish.
        self.outnumbered = False  # Nobody may get a new group.
        self.on_kernel = seed >= FIRST_KERNEL_SEED
        self.acts = []  # On the kernel's network: (milliseconds, the fault's name for the record, method, arguments).
        self.at_ms = self.random.randint(150, 600)
        self.settings = {"seed": seed, "messages": self.random.randint(0, 1), "until_ms": 0}
        self.set_layout(self.random.choice(LAYOUTS))
        self.place = self.random.choice(["block", "cyclic", f"random:{seed}"])
        if self.random.random() < 0.3:
            self.options += ["--latency", self.random.choice(["50us", "500us"])]
        if self.random.random() < 0.4:
            self.settings["spares"] = self.random.choice([1, 4, 8])
        family = FAMILIES[seed % len(FAMILIES)]
        if seed >= FIRST_WIDE_SEED:
            self.settings.update(wide=1, threads=int(self.random.random() < 0.35))
            family = WIDE_FAMILIES[seed % len(WIDE_FAMILIES)]
        if seed >= FIRST_TEAM_SEED:
            family = TEAM_FAMILIES[seed % len(TEAM_FAMILIES)]
        if seed >= FIRST_ONE_SIDED_SEED:
            family = ONE_SIDED_FAMILIES[seed % len(ONE_SIDED_FAMILIES)]
        if seed >= FIRST_WEATHER_SEED:
            first = max(first for first in LATER_FAMILIES if first <= seed)
            self.lap, place = divmod(seed - first, len(LATER_FAMILIES[first]))
            family = LATER_FAMILIES[first][place]
            network_scenarios.prepare(self)
        self.family = family.__name__
        family(self)
        kinds = {fault.partition("@")[0].partition(":")[0] for fault in self.faults}
        if self.settings.get("spares") and not self.majority and kinds & {"cut", "heal"} == {"cut"}:
            # Idle spares wait for the other side for 30 s longer than this. With the default that would look like a hang.
            self.environment["SHOAL_OUTAGE_DEADLINE"] = "30s"

    def set_layout(self, layout):
        nodes, _, each = layout.partition("x")
        sizes = [int(each)] * int(nodes) if each else [int(size) for size in layout.split(",")]
        self.layout, self.sizes, self.nodes, self.ranks = layout, sizes, len(sizes), sum(sizes)

    def pick(self, count):
        """Favours 0: rank 0, which also leads its node, or that node."""
        return 0 if self.random.random() < 0.3 else self.random.randrange(count)

    def rank(self):
        return f"rank={self.pick(self.ranks)}"

    def node(self):
        return f"node={self.pick(self.nodes)}"

    def rank_or_node(self):
        return self.random.choice([self.rank, self.node])()

    def inject(self, fault, after_ms=0):
        self.faults.append(f"{fault}@{self.at_ms + after_ms}ms")
        self.settings["until_ms"] = max(self.settings["until_ms"], self.at_ms + after_ms + 400)

    def act(self, fault, method, *arguments, after_ms=0):
        """Calls a method of the rig's Network. The checks take it for this fault of `shoal run`'s, or for a hardship."""
        self.acts.append((self.at_ms + after_ms, fault, method, arguments))
        self.settings["until_ms"] = max(self.settings["until_ms"], self.at_ms + after_ms + 400)
        self.settings["until_file"] = "acted"

    def command(self, shoal, workload, directory, layout=None):
        options = ["--layout", layout or self.layout, "--place", self.place, "--spares", str(self.settings.get("spares", 0))]
        options += ["--report", f"{directory}/report.html"] * self.has_report
        options += ["--join-dir", f"{directory}/join"] * (self.visit == "bring_a_node")
        faults = [word for fault in self.faults for word in ("--fault", fault)]
        settings = [f"{name}={value}" for name, value in self.settings.items()]
        return [shoal, "run", *options, *self.options, *faults, "--", workload, directory, *settings]


def crash(s):
    s.plain_crash = True
    s.inject(f"kill:{s.rank_or_node()}")
    if "spares" in s.settings:
        # The first spare is gone by the time that it is needed.
        s.inject(f"{s.random.choice(['kill', 'pause'])}:rank={s.ranks}", -100)


def crashes(s):
    """Up to all but two ranks: the confirmed dead need no majority."""
    s.plain_crash = True
    for rank in s.random.sample(range(s.ranks), s.random.randint(2, s.ranks - 2)):
        s.inject(f"kill:rank={rank}", s.random.choice([0, 0, 1, 2, 3, 5, 10, 50]))


def restart(s):
    s.plain_crash = True
    victim = s.rank_or_node()
    if s.random.random() < 0.5:
        s.inject(f"kill:{victim}")
    s.inject(f"restart:{victim}", s.random.choice([1, 5, 300]))


def freeze(s):
    victim = s.rank_or_node()
    s.inject(f"pause:{victim}")
    if s.random.random() < 0.6:
        s.inject(f"resume:{victim}", LATE_MS)


def borderline(s):
    """Silence that ends at about the time when it is noticed."""
    node, length_ms = s.node(), s.random.randint(4500, 8000)
    begin, end = s.random.choice([(f"pause:{node}", f"resume:{node}"), (f"cut:{node}", "heal")])
    s.inject(begin)
    s.inject(end, length_ms)


def short_pause(s):
    s.harmless = True
    victim = s.rank_or_node()
    s.inject(f"pause:{victim}")
    s.inject(f"resume:{victim}", s.random.randint(500, 2000))


def suspension(s):
    s.harmless = True
    s.settings.pop("spares", None)
    for node in range(s.nodes):
        s.inject(f"pause:node={node}")
        s.inject(f"resume:node={node}", LATE_MS)


def cut(s):
    s.inject(f"cut:{s.random.choice(['node', 'from', 'to'])}={s.pick(s.nodes)}")
    if s.random.random() < 0.5:
        s.inject("heal", LATE_MS)


def deaf_node(s):
    s.inject(f"cut:to={s.pick(s.nodes)}")


def broken_link(s):
    s.set_layout(s.random.choice(["5x1", "6x2", "8x3", "5x3"]))
    a, b = s.random.sample(range(s.nodes), 2)
    s.inject(s.random.choice([f"cut:link={a}-{b}", f"cut:from={a}:to={b}"]))
    s.inject("heal", LATE_MS)


def partition(s):
    s.set_layout(s.random.choice(["4x2", "6x2", "5x3", "7x1", "2x4"]))
    s.majority = s.nodes % 2 == 1
    s.inject("cut:node=" + ",".join(map(str, sorted(s.random.sample(range(s.nodes), s.nodes // 2)))))
    if s.random.random() < 0.5:
        s.inject("heal", s.random.choice([7500, 9000, LATE_MS]))


def corruption(s):
    for _ in range(s.random.randint(1, 3)):
        s.inject(f"corrupt:{s.node()}:frames={s.random.choice([1, 1, 5])}", s.random.randint(0, 200))


def several(s):
    s.set_layout(s.random.choice(["8x3", "7x1", "9x2"]))
    for node in s.random.sample(range(s.nodes), 3):
        kind = s.random.choice(["kill:node", "pause:node", "cut:node", "cut:from", "cut:to", "corrupt:node"])
        s.inject(f"{kind}={node}", s.random.choice([0, 0, 2, 100, 3000, 6700]))


def during_recovery(s):
    first, second = s.random.sample(range(s.ranks), 2)
    s.inject(f"{s.random.choice(['kill', 'kill', 'pause'])}:rank={first}")
    s.settings.update(
        trapped=s.random.choice([second, int(first == 0)]),
        trap=s.random.choice(["kill", "kill", "pause"]),
        trap_in=s.random.choice(["agree", "renew", "renew"]),
        trap_us=s.random.choice([1, 50, 200, 500, 1000, 3000]),
    )


def while_computing(s):
    """Every second or third rank is away from MPI for 12 seconds."""
    s.at_ms += 700
    s.settings["computers"] = s.random.choice([2, 3])
    s.inject(s.random.choice([f"kill:{s.rank()}", f"pause:{s.rank_or_node()}", f"cut:{s.node()}"]))


def misdeed(s):
    kind = MISDEEDS[s.seed // len(FAMILIES) % len(MISDEEDS)]
    s.harmless = kind == "truncate"
    s.settings.update(misdeed=kind, culprit=s.pick(s.ranks), misdeed_count=s.random.choice([1, 1000, 70000]))


def default_handler(s):
    s.settings["fatal"] = 1
    s.inject(s.random.choice([f"kill:{s.rank_or_node()}", f"pause:{s.rank_or_node()}", f"cut:{s.node()}"]))
    s.settings["until_ms"] = 60000


def any_fault(s, victim):
    kind = s.random.choice(["kill", "kill", "pause", "cut", "corrupt"])
    s.plain_crash = kind == "kill"
    s.inject(f"{kind}:{victim}")


def full_nodes(s):
    s.set_layout(s.random.choice(["2x64", "1x64", "3x64"]))
    s.at_ms += 1000
    if s.nodes == 3:
        any_fault(s, s.rank_or_node())
    else:
        kind = s.random.choice(["kill", "pause"])
        s.plain_crash = kind == "kill"
        s.inject(f"{kind}:{s.rank()}")


def transpose(s):
    s.set_layout(s.random.choice(["3x2", "4x2", "5x1"]))
    s.at_ms += 1000
    s.settings["transpose"] = 1
    s.options += ["--bandwidth", "2500mbit"]
    any_fault(s, s.rank_or_node())


def wide_misdeed(s):
    turn = 2 * (s.seed // len(WIDE_FAMILIES)) + s.seed % 2
    kind, call = WIDE_MISDEEDS[turn % len(WIDE_MISDEEDS)]
    s.settings.update(misdeed=kind, misdeed_call=call, misdeed_mode=s.random.randrange(3))
    s.settings.update(culprit=s.pick(s.ranks), misdeed_count=s.random.choice([1, 1000, 20000]))


def long_messages(s):
    """A slow link, so that the fault finds heads and their messages under way."""
    s.set_layout(s.random.choice(["5x1", "7x1", "4x2"]))
    s.settings["messages"] = 1
    s.options += ["--bandwidth", "1000mbit"]
    any_fault(s, s.node())


def on_machines(s):
    """One node a machine, on the loopback interface."""
    s.set_layout(s.random.choice(["3x3", "4x2", "3,1,2,3", "5x1"]))
    s.machines, s.place, s.options = [f"1x{size}" for size in s.sizes], "block", []
    s.settings.pop("spares", None)


def machines(s):
    on_machines(s)
    victim = s.rank_or_node()
    machine = int(victim.partition("=")[2])
    if victim.startswith("rank"):
        machine = bisect.bisect(list(itertools.accumulate(s.sizes)), machine)
    s.plain_crash = s.random.random() < 0.5
    s.inject(f"{'kill' if s.plain_crash else 'pause'}:{victim}")
    if not s.plain_crash:
        s.inject(f"resume:{victim}", LATE_MS)
    elif victim.startswith("node") or s.sizes[machine] == 1:
        s.emptied_machine = machine


def lost_machine(s):
    """A launcher is killed, and perhaps started again while the job goes on."""
    on_machines(s)
    s.plain_crash, s.lost_machine = True, s.pick(s.nodes)
    s.restarts_machine = s.random.random() < 0.6
    # A refusal is promised only while the job runs, so the job outlasts the time allowed for one.
    s.settings["until_ms"] = s.at_ms + (LATE_MS if s.restarts_machine else 1000)


def in_teams(s, trades=None):
    """Every other run has all trades at once. In the rest each in turn has the only thread."""
    lap, place = divmod(s.seed, len(TEAM_FAMILIES))
    if FIRST_ONE_SIDED_SEED <= s.seed < FIRST_WEATHER_SEED:
        trades, s.settings["one_sided"] = ["window"], s.random.choice(["allocate", "create"])
    trades = trades or (TRADES if (lap + place) % 2 else [TRADES[(lap // 2 + place) % len(TRADES)]])
    s.set_layout(s.random.choice(TEAM_LAYOUTS))
    s.at_ms += 300
    s.settings.update(teams=",".join(trades), threads=int(len(trades) > 1), nodes=s.nodes, misdeed_step=0)
    s.settings["calm_ms"] = s.at_ms + 400


def team_victim(s):
    """On one of the first four nodes, which take part in every trade."""
    s.place = s.random.choice(["block", "cyclic"])
    node, slot = s.pick(4), s.random.randrange(s.sizes[0])
    rank = node * s.sizes[0] + slot if s.place == "block" else slot * s.nodes + node
    return node, rank


def team_crash(s):
    in_teams(s)
    node, rank = team_victim(s)
    s.settings["lingers"] = 1
    s.inject(s.random.choice([f"kill:rank={rank}", f"kill:rank={rank}", f"kill:node={node}", f"restart:rank={rank}"]))


def team_silence(s, begin, end):
    """The teams that it misses work on until the others have recovered."""
    s.settings["lingers"] = 1
    s.inject(begin)
    s.settings["until_ms"] += 8000
    if s.random.random() < 0.5:
        s.inject(end, LATE_MS)


def team_freeze(s):
    in_teams(s)
    node, rank = team_victim(s)
    victim = s.random.choice([f"rank={rank}", f"node={node}"])
    team_silence(s, f"pause:{victim}", f"resume:{victim}")


def team_cut(s):
    in_teams(s)
    team_silence(s, f"cut:{s.random.choice(['node', 'from', 'to'])}={s.pick(4)}", "heal")


def team_borderline(s):
    in_teams(s)
    borderline(s)


def team_corruption(s):
    in_teams(s)
    corruption(s)


def team_link(s):
    in_teams(s, TRADES)
    a, b = s.random.sample(range(s.nodes), 2)
    s.inject(s.random.choice([f"cut:link={a}-{b}", f"cut:from={a}:to={b}"]))
    s.inject("heal", LATE_MS)


def team_recovery(s):
    """A second rank is lost inside a team's agreement or shrink. Nodes 0 and 2 share every team that spans nodes."""
    in_teams(s)
    s.place, each, node = "block", s.sizes[0], s.random.choice([0, 2])
    s.inject(f"kill:rank={node * each + s.random.randrange(each)}")
    s.settings.update(
        trapped=(2 - node) * each + s.random.randrange(each),
        trap=s.random.choice(["kill", "kill", "pause"]),
        trap_in=s.random.choice(["leg", "shrink", "shrink"]),
        trap_us=s.random.choice([1, 50, 200, 500, 1000, 3000]),
    )


def team_computing(s):
    in_teams(s)
    s.at_ms += 700
    node, rank = team_victim(s)
    s.settings["team_computers"] = s.random.choice([2, 5])
    s.inject(s.random.choice([f"kill:rank={rank}", f"pause:rank={rank}", f"pause:node={node}", f"cut:node={node}"]))


def team_short_pause(s):
    in_teams(s, TRADES)
    short_pause(s)


def team_misdeed(s):
    """Only one team may notice. After a late rank all teams end at once, so nobody else meets the deadline."""
    in_teams(s, TRADES)
    turn = s.seed // len(TEAM_FAMILIES)
    kind, s.settings["misdeed_team"] = TEAM_MISDEEDS[turn % len(TEAM_MISDEEDS)]
    s.settings.update(team_misdeed=kind, culprit=team_victim(s)[1], until_ms=s.at_ms + 1500)
    if kind == "root":
        # Only the root's own word counts on its side of an intercommunicator.
        s.settings["culprit"] = 0
    if kind == "late":
        s.environment["SHOAL_DEADLINE"] = "4s"
        s.settings["until_ms"] = LATE_MS


def forced_algorithm(s):
    turn = 2 * (s.seed // len(TEAM_FAMILIES)) + s.seed % 2
    s.environment["SHOAL_ALGORITHM"] = ALGORITHMS[turn % len(ALGORITHMS)]
    s.environment["SHOAL_SINGLE_COPY"] = s.random.choice(["on", "off"])
    s.at_ms += 700
    any_fault(s, s.rank_or_node())


def late_link(s):
    """Ranks at both ends of the link compute, so that it may be long before data has to cross it."""
    s.set_layout(s.random.choice(["4x2", "8x3", "5x3"]))
    s.at_ms += 700
    s.place, s.settings["computers"] = "block", s.sizes[0]
    a, b = s.random.sample(range(s.nodes), 2)
    s.inject(s.random.choice([f"cut:link={a}-{b}", f"cut:from={a}:to={b}"]))
    s.inject("heal", 15000)


def outlived(s):
    """One node computes behind a cut while the others go on and finish. It then finds them all dead."""
    s.set_layout(s.random.choice(["3x3", "4x2", "5x1"]))
    s.at_ms += 700
    s.place, s.settings["computers"] = "cyclic", s.nodes
    s.inject("cut:node=1")
    until_ms = s.settings["until_ms"]
    s.inject("heal", 9000)
    s.settings["until_ms"] = until_ms


def many_nodes(s):
    s.set_layout(s.random.choice(["40x1", "34x2"]))
    s.at_ms += 1000
    any_fault(s, s.node())


def patience(s):
    """Nothing here may fail, and `shoal status` must name whoever is keeping the others waiting."""
    s.harmless, s.visit = True, "ask_status"
    s.settings.pop("spares", None)
    s.settings["threads"] = 0
    turn = s.seed // len(TEAM_FAMILIES) % 3
    if turn == 0:
        s.environment["SHOAL_TIMEOUTS"] = "off"
        victim = s.rank_or_node()
        s.inject(f"pause:{victim}")
        s.inject(f"resume:{victim}", LATE_MS)
    elif turn == 1:
        s.settings.update(computers=s.ranks, messages=0)
    else:
        s.visit = None
        s.settings.update(slow_operation=0, until_ms=2000)


def strangers(s):
    s.harmless, s.visit, s.options = True, "pester", []
    s.settings.update(threads=0, until_ms=3000, until_file="visited")


def fatal_report(s):
    s.settings.update(fatal=1, threads=0)
    s.inject(f"kill:{s.rank_or_node()}")
    s.settings["until_ms"] = 60000


FAMILIES = [
    crash, freeze, during_recovery, corruption, misdeed, transpose, deaf_node, default_handler, restart, short_pause,
    partition, crashes, while_computing, several, cut, broken_link, borderline, suspension, full_nodes, during_recovery,
]  # fmt: skip
WIDE_FAMILIES = [
    crash, corruption, wide_misdeed, wide_misdeed, machines, freeze, long_messages, lost_machine, restart, cut, crashes,
    transpose, partition, several, during_recovery, short_pause, while_computing, broken_link, full_nodes, borderline,
]  # fmt: skip
TEAM_FAMILIES = [
    team_crash, team_freeze, team_misdeed, team_crash, team_cut, team_corruption, team_recovery, team_recovery,
    forced_algorithm, forced_algorithm, team_computing, team_borderline, team_link, team_short_pause, late_link, outlived,
    many_nodes, patience, strangers, fatal_report,
]  # fmt: skip
ONE_SIDED_FAMILIES = [team_crash, team_freeze, team_cut, team_corruption, team_computing, team_short_pause]
