#!/usr/bin/env python3
"""rehearse.py LAYOUT SCENARIO...: runs the trial on an emulated cluster of at least 5 nodes, and judges it."""

import shutil
import subprocess
import sys
from pathlib import Path

from history import Fault, History, lines
from judge import report

BUILD = Path(__file__).resolve().parents[2] / "build"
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


def rehearse(layout, scenario, phases, directory):
    """Returns the faults, for the judge."""
    kind, nodes, cause, cure = SCENARIOS[scenario]
    command = [BUILD / "prefix/bin/shoal", "run", "--layout", layout, "--fault", f"{cause}@{BEGINS_S}s"]
    if cure:
        command += ["--fault", f"{cure}@{BEGINS_S + LASTS_S}s"]
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    subprocess.run([*command, "--", BUILD / "fleet-trial", directory, *phases], timeout=300, check=False)
    inits_s = [float(line.split()[-1]) for line in lines(directory / "log") if line.startswith("init")]
    fault = Fault(kind, nodes, min(inits_s) + BEGINS_S - SLACK_S, max(inits_s) + BEGINS_S)
    if cure:
        fault.end_s = fault.in_force_s + LASTS_S
    return [fault]


def main(layout, *scenarios):
    broken = False
    for scenario in scenarios:
        directory = BUILD / "fleet" / f"{layout}-{scenario}"
        faults = rehearse(layout, scenario, ["init", "endure=60,64K,1", "steps=20", "sum"], directory)
        broken |= report(History([directory], faults))
    return broken


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
