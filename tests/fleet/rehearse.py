#!/usr/bin/env python3
"""rehearse.py LAYOUT SCENARIO...: runs the trial on an emulated cluster of at least 5 nodes, and judges it.

Besides the single faults below there are `calm` and `three`, which are the runs of the main job in small."""

import math
import shutil
import subprocess
import sys
from pathlib import Path

from history import Fault, History, lines
from judge import report

BUILD = Path(__file__).resolve().parents[2] / "build"
LAUNCH = Path(__file__).resolve().with_name("launch.sh")
BEGINS_S, LASTS_S = 3, 12
SLACK_S = 0.5  # The launcher times its faults from the end of start-up, which the ranks see a little apart.

# The judge's kind of fault and its nodes, then the launcher's words to cause it and to end it.
SCENARIOS = {
    "loss": ("loss", {0}, "kill:node=0", None),
    "freeze": ("freeze", {1}, "pause:node=1", "resume:node=1"),
    "partition": ("partition", {0, 3}, "cut:node=0,3", "heal"),
    "mute": ("mute", {2}, "cut:from=2", "heal"),
    "deaf": ("deaf", {2}, "cut:to=2", "heal"),
}
CALM = ["init", "steps=200,10", "sum", "overlap=1M,120", "halos", "pencils", "flood=2,32", "flood=1,256"]
# One after the other, each with time to recover from the last. Nodes 1 and 2 are neighbours, to try the judge's roster.
THREE = [SCENARIOS["freeze"], ("loss", {2}, "kill:node=2", None), ("partition", {0, 3}, "cut:node=0,3", None)]
APART_S = 21


def launch(layout, options, faults, phases, directory):
    """Returns the faults, for the judge."""
    command = [LAUNCH, directory, BUILD / "prefix/bin/shoal", "run", "--layout", layout, *options]
    times_s = range(BEGINS_S, BEGINS_S + APART_S * len(faults), APART_S)
    for (_, _, cause, cure), at_s in zip(faults, times_s):
        command += ["--fault", f"{cause}@{at_s}s"] + (["--fault", f"{cure}@{at_s + LASTS_S}s"] if cure else [])
    shutil.rmtree(directory, ignore_errors=True)
    subprocess.run([*command, "--", BUILD / "fleet-trial", directory, *phases], timeout=300, check=False)
    inits_s = [float(line.split()[-1]) for line in lines(directory / "log") if line.startswith("init")]
    first_s, last_s = min(inits_s) - SLACK_S, max(inits_s)
    return [
        Fault(kind, nodes, first_s + at_s, last_s + at_s, last_s + at_s + LASTS_S if cure else math.inf)
        for (kind, nodes, _, cure), at_s in zip(faults, times_s)
    ]


def rehearse(layout, scenario, phases, directory):
    return launch(layout, [], [SCENARIOS[scenario]], phases, directory)


def main(layout, *scenarios):
    broken = False
    for scenario in scenarios:
        directory = BUILD / "fleet" / f"{layout}-{scenario}"
        if scenario == "calm":
            faults = launch(layout, [], [], CALM, directory)
        elif scenario == "three":
            # A link so slow that each transpose is still under way when the next fault comes. It needs 7 nodes.
            each = int(layout.partition("x")[2] or max(map(int, layout.split(","))))
            phases = ["init", "overlaps=4M,120,3", "steps=20", "sum"]
            faults = launch(layout, ["--bandwidth", f"{each}mbit"], THREE, phases, directory)
        else:
            faults = rehearse(layout, scenario, ["init", "endure=60,64K,1", "steps=20", "sum"], directory)
        broken |= report(History([directory], faults), bars=scenario not in SCENARIOS)
    return broken


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
