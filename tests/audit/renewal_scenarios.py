"""Families in which a job ends as large as it began: it waits out an outage, or new spares join it."""

from typing import TYPE_CHECKING

from network_scenarios import in_turn, nodes, pause_for

if TYPE_CHECKING:
    from scenarios import Scenario


def outage_is_waited_out(s: "Scenario") -> None:
    """The network falls into two or three equal racks, and heals as that is noticed, or after calls have had no quorum."""
    racks = in_turn(s, [2, 3])
    s.set_layout(f"{racks * s.random.randint(1, 2)}x{s.random.randint(1, 3)}")
    s.settings.pop("spares", None)
    s.settings["patient"] = 1
    for rack in range(1, racks):
        s.inject(f"cut:{nodes(range(rack, s.nodes, racks))}")
    s.inject("heal", s.random.choice([7400, 9000, 14000, 19000]))


def expect_newcomers(s: "Scenario") -> None:
    s.settings.pop("spares", None)
    s.settings["joins"] = 1


def crashed_ranks_are_respawned(s: "Scenario") -> None:
    """Later crashes fall into the votes that admit the earlier ones' successors."""
    expect_newcomers(s)
    s.plain_crash = True
    s.options.append("--respawn")
    for rank in {s.pick(s.ranks) for _ in range(s.random.randint(1, 4))}:
        s.inject(f"kill:rank={rank}", s.random.choice([0, 5, 10, 20, 60, 300]))


def node_joins_near_a_fault(s: "Scenario") -> None:
    """A node crashes, or is paused until it has been replaced. Its replacement applies at about that moment."""
    expect_newcomers(s)
    s.visit, after_ms = "bring_a_node", s.random.choice([-50, 10, 30, 60, 500])
    if in_turn(s, [True, False]):
        s.inject(f"kill:{s.node()}", after_ms)
    else:
        pause_for(s, s.node(), after_ms)


FAMILIES = [outage_is_waited_out, crashed_ranks_are_respawned, node_joins_near_a_fault]
