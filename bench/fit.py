#!/usr/bin/env python3
"""Fits the forecast's costs to runs of the main job on some layouts of the testbed, and checks it on others.

The runs go to journal/forecast.json, the factors to the forecast's fitted.txt, and a table to the standard output.
The exit status is 1 if a cell of a checked layout is more than 25% out."""

import argparse
import json
import math
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from statistics import median
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[1]
RECORD = ROOT / "journal/forecast.json"
FITTED = ROOT / "crates/sim/src/forecast/fitted.txt"
FORECAST = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "release/forecast"

TOLERANCE = 0.25
FACTORS = "message", "cold", "socket", "copy"
ROUTES = {"staged": "streamed:copies=2", "direct": "flat:copies=2"}
FIGURES = "Allreduce, us", "Transpose, ms", "With steps, ms", "Step during it, us"
MBIT_A_RANK = 16_000  # What the gauge reads on --direct. Both sides plan for it.
STEPS_PER_POLL = 32  # As in tidal.c.
TRUST_IN_TRACES = 0.3  # A factor's distance from 100% weighs this much against one cell's error.


class Case(NamedTuple):
    layout: str
    route: str
    network: str = "direct"
    mib: int = 48

    def __str__(self):
        return f"{self.layout} {self.route}" + ("" if self.network == "direct" else f", {self.network}")

    def testbed_options(self):
        return {"direct": ["--direct"], "wire": [], "express": ["--express", 46]}[self.network]

    def forecast_options(self):
        if self.network != "direct":
            return ["--network", "testbed", "--mbit", 2500] + ["--priorities"] * (self.network == "express")
        ranks = max(map(int, self.layout.split("x")[-1].split(",")))
        return ["--network", "direct", "--mbit", MBIT_A_RANK * ranks]


FIT = [Case(layout, route) for layout in ("2x16", "8x4") for route in ROUTES]
CHECK = [Case(layout, route) for layout in ("4x8", "16x2", "3x10", "12,4,9,7", "6x4", "2x8") for route in ROUTES]
CHECK += [Case("8x3", "staged", network, 24) for network in ("wire", "express")]


def output(*command, **environment):
    words = list(map(str, command))
    return subprocess.run(words, env=os.environ | environment, stdout=subprocess.PIPE, text=True, check=True).stdout


def forecast(case, *options):
    job = ["--layout", case.layout, "--mib", case.mib, "--algorithms", case.route]
    return output(FORECAST, *job, *case.forecast_options(), "--threads", 1, "--first-ms", 0, *options)


def measure(case, prefix):
    """One run's figures, with the plans of the simulation."""
    machine = re.search(r"SHOAL_MACHINE=(.*)", forecast(case, "--parts", "allreduce"))[1]
    testbed = [ROOT / "bench/testbed/testbed", "--lib", prefix, "--layout", case.layout, *case.testbed_options()]
    steps = 10_000 if case.network == "direct" else 2000
    text = output(*testbed, "tidal", steps, case.mib, 3, SHOAL_MACHINE=machine, SHOAL_ALGORITHM=ROUTES[case.route])
    figure = lambda line, key, scale: round(scale * float(re.search(rf"^{line}.* {key}=(\S+)", text, re.M)[1]), 1)
    # The median, since two ranks often share a core for the first 100 ms, until the scheduler parts them.
    return [figure("allreduce", "p50_us", 1), figure("transpose", "seconds", 1e3),
            figure("overlap", "seconds", 1e3), figure("overlap", "mean_us", 1)]


def as_text(percents):
    return ",".join(f"{name}={percent}" for name, percent in zip(FACTORS, percents))


@cache
def simulate(case, percents):
    text = forecast(case, "--parts", "allreduce,transpose,both", "--costs", as_text(percents))
    alone_us, during_us = map(float, re.findall(r"mean (\S+) us", text))
    alone_ms, during_ms = map(float, re.findall(r"link: (\S+) ms", text))
    # tidal asks whether the transpose has ended with one more allreduce, which it does not count, and so goes on
    # for half a batch too long.
    surplus = (STEPS_PER_POLL + 1) / 2
    counted = (1000 * during_ms / during_us + surplus) * STEPS_PER_POLL / (STEPS_PER_POLL + 1)
    total_us = 1000 * during_ms + surplus * alone_us
    return [alone_us, alone_ms, total_us / 1000, total_us / counted]


def fit(medians, pool):
    """A pattern search for the least squares of the cells' logarithmic errors."""

    def misfit(percents):
        ratios = [ours / real for case in FIT for ours, real in zip(simulate(case, percents), medians[case])]
        drift = sum(math.log(percent / 100) ** 2 for percent in percents)
        return sum(math.log(ratio) ** 2 for ratio in ratios) + TRUST_IN_TRACES * drift

    def scaled(percents, index, scale):
        return tuple(round(percent * scale) if at == index else percent for at, percent in enumerate(percents))

    best = (100,) * len(FACTORS)
    for step in 1.3, 1.12, 1.05:
        last = None
        while best != last:
            moves = [best] + [scaled(best, index, scale) for index in range(len(best)) for scale in (step, 1 / step)]
            last, best = best, min(zip(pool.map(misfit, moves), moves))[1]
    return best


def check(runs, medians, percents, pool):
    """Prints every cell, and returns how many of those that are checked miss."""
    print(f"Simulated / emulated (least to most), with {as_text(percents)}\n")
    print("| | " + " | ".join(FIGURES) + " |\n" + "|---" * (1 + len(FIGURES)) + "|")
    misses = 0
    for case, simulated in zip(FIT + CHECK, pool.map(lambda case: simulate(case, percents), FIT + CHECK)):
        cells = []
        for ours, real, each in zip(simulated, medians[case], zip(*runs[str(case)])):
            error = ours / real - 1
            bold = "**" * (abs(error) > TOLERANCE)
            misses += bool(bold) and case in CHECK
            cells.append(f"{ours:.0f} / {real:.0f} ({min(each):.0f}-{max(each):.0f}) {bold}{error:+.0%}{bold}")
        print(f"| {case}{' (fitted)' * (case in FIT)} | " + " | ".join(cells) + " |")
    print(f"\n{misses} of {len(CHECK) * len(FIGURES)} checked cells are more than {TOLERANCE:.0%} out.")
    return misses


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", help="where Shoal is installed")
    parser.add_argument("--runs", type=int, default=5, help="of each case, in turn")
    parser.add_argument("--keep", action="store_true", help="add to the runs on record, which must be of the same library")
    parser.add_argument("--measure-only", action="store_true", help="only this part needs a quiet machine")
    args = parser.parse_args()
    runs = json.loads(RECORD.read_text()) if args.keep else {}
    for run in range(args.runs):
        print(f"run {run + 1} of {args.runs}", file=sys.stderr)
        for case in FIT + CHECK:
            runs.setdefault(str(case), []).append(measure(case, args.prefix))
    RECORD.write_text(json.dumps(runs).replace(']], "', ']],\n "') + "\n")
    if args.measure_only:
        return 0
    medians = {case: [median(each) for each in zip(*runs[str(case)])] for case in FIT + CHECK}
    with ThreadPoolExecutor(8) as pool:
        percents = fit(medians, pool)
        FITTED.write_text(as_text(percents) + "\n")
        return int(check(runs, medians, percents, pool) > 0)


if __name__ == "__main__":
    sys.exit(main())
