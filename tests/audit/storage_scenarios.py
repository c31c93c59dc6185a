"""Families in which storage/main.c writes and reads files or windows while ranks are lost or the disk fills."""

from __future__ import annotations

from typing import TYPE_CHECKING

from network_scenarios import LATE_MS, in_turn, last_for, pause_for

if TYPE_CHECKING:
    from scenarios import Scenario


def begin(s: Scenario, stores: str = "") -> None:
    """Files and windows take turns, unless `stores` names one."""
    s.settings = {"seed": s.seed, "until_ms": 0, "stores": stores or in_turn(s, ["files", "windows"])}


def set_trap(s: Scenario, trap: str) -> int:
    """A timer kills or stops a rank just after it has entered a call of the second or third leg. Returns that rank."""
    victim, call = s.pick(s.ranks), s.random.choice(["open", "write", "write", "write", "read", "close"])
    s.settings.update(trapped=victim, trap=trap, trap_in=call)
    s.settings.update(trap_leg=s.random.randint(1, 2), trap_us=s.random.choice([30, 100, 300]))
    return victim


def writer_is_killed(s: Scenario) -> None:
    begin(s)
    s.inject(f"kill:{s.rank_or_node()}")
    if s.random.random() < 0.5:
        s.inject(f"kill:{s.rank()}", s.random.choice([2, 20, 300]))


def writer_is_paused(s: Scenario) -> None:
    """It wakes while the survivors still work."""
    begin(s)
    pause_for(s, s.rank_or_node())


def writer_is_cut_off(s: Scenario) -> None:
    """Its node keeps the disk."""
    begin(s)
    s.inject(f"cut:{s.node()}")
    s.inject("heal", LATE_MS)


def writer_is_trapped(s: Scenario) -> None:
    begin(s)
    trap = in_turn(s, ["kill", "kill", "pause", "pause"])
    victim = set_trap(s, trap)
    if trap == "pause":
        # The trap has no fixed time, so this is late enough for a slow machine.
        s.inject(f"resume:rank={victim}", 2 * LATE_MS)


def writer_is_only_delayed(s: Scenario) -> None:
    begin(s)
    s.harmless = True
    pause_for(s, s.rank_or_node(), length_ms=1500)


def disk_fills(s: Scenario) -> None:
    begin(s, "files")
    s.settings["fills_disk"] = 1
    last_for(s, 500)
    if in_turn(s, [False, True]):
        set_trap(s, "kill")


FAMILIES = [writer_is_killed, writer_is_paused, writer_is_cut_off, writer_is_trapped, writer_is_only_delayed, disk_fills]
