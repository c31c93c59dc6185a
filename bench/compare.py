#!/usr/bin/env python3
"""Times Shoal and its peers in turn on the testbed, then writes build/compare.json and draws build/compare.svg."""

import argparse
import json
import re
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import plot

BENCH = Path(__file__).resolve().parent
BUILD = BENCH.parent / "build"

PEERS = "mpich", "mpich-ucx", "openmpi", "openmpi-flat", "intel"
NEAR_PEERS = "mpich", "openmpi", "intel"  # The other settings make no difference to messages inside a node.
YIELDING_PEERS = "openmpi", "intel"  # MPICH spins, so beating it on shared cores would say nothing.


class Trial(NamedTuple):
    title: str
    peers: tuple
    layout: str
    command: list
    figures: dict  # From the first word and the key of a line that the program prints, to a label.


SWEEP = {
    "allreduce/8192": "Sum of 8 KiB",
    "bcast/256": "Broadcast of 256 B",
    "reduce/8388608": "Sum of 8 MiB to one rank, in fixed order",
}
TRIALS = {
    "main": Trial(
        "The main job, 8 nodes of 3",
        PEERS,
        "8x3",
        ["tidal", 2000, 48, 1],
        {
            "overlap mean_us": "Step during a transpose",
            "overlap max_us": "Longest stall during it",
            "allreduce mean_us": "Step alone (8-byte allreduce)",
            "transpose seconds": "Transpose of 48 MiB a rank",
        },
    ),
    "crowded": Trial(
        "4 nodes of 64 on shared cores; Shoal under Hydra",
        YIELDING_PEERS,
        "4x64",
        ["tidal", 1000, 0.375, 1],
        {
            "transpose seconds": "Transpose of 384 KiB a rank",
            "allreduce mean_us": "Step alone",
        },
    ),
    "sweep": Trial(
        "Other collectives, 8 nodes of 3",
        PEERS,
        "8x3",
        ["sweep", 8 << 20, *SWEEP],
        {f"{row} us": label for row, label in SWEEP.items()},
    ),
    "tiny": Trial(
        "Tiny calls in a loop, nodes of 7, 1, 5, 3 and 8",
        PEERS,
        "7,1,5,3,8",
        [BENCH / "alltoallv.c", "tiny", "tiny_gatherv"],
        {
            "tiny us": "Alltoallv",
            "tiny_gatherv us": "Gatherv",
        },
    ),
    "pair": Trial(
        "Two ranks of one node",
        NEAR_PEERS,
        "1x2",
        [BENCH / "pingpong.c"],
        {
            "near-4096 stream_us": "Stream of 4 KiB messages",
            "near-8 latency_us": "Latency of 8 B",
            "near-8 stream_us": "Stream of 8 B messages",
        },
    ),
    "halo": Trial(
        "16 ranks of one node",
        NEAR_PEERS,
        "1x16",
        [BENCH / "halo.c"],
        {
            "halo-4096 mean_us": "Halo exchange of 4 KiB",
            "halo-8 mean_us": "Halo exchange of 8 B",
        },
    ),
}


def timings_us(library, trial):
    """One run's figures. A run that fails ends the comparison: without it, a peer's absence could pass for a win."""
    command = [BENCH / "testbed/testbed", "--lib", library, "--layout", trial.layout, *trial.command]
    result = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, text=True)
    if result.returncode:
        sys.exit(f"compare: {library} failed in: {trial.title}\n{result.stdout}")
    return {
        f"{line.split()[0]} {key}": round(float(value) * (1e6 if key == "seconds" else 1), 3)
        for line in result.stdout.splitlines()
        for key, value in re.findall(r"\b(\w*us|seconds)=([\d.]+)", line)
    }


def measure(trial, prefix, runs):
    """For each label, each library's runs in microseconds."""
    libraries = {"shoal": prefix} | {peer: peer for peer in trial.peers}
    rows: dict[str, dict[str, list[float]]] = {label: {name: [] for name in libraries} for label in trial.figures.values()}
    for run in range(runs):
        for name, library in libraries.items():
            print(f"{trial.title}: {name}, run {run + 1} of {runs}", file=sys.stderr)
            timings = timings_us(library, trial)
            for figure, label in trial.figures.items():
                rows[label][name].append(timings[figure])
    return rows


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", help="where Shoal is installed")
    parser.add_argument("trials", nargs="*", default=TRIALS, help=f"some of {', '.join(TRIALS)}; the rest keep their figures")
    parser.add_argument("--runs", type=int, default=3, help="of each library, in turn")
    args = parser.parse_args()
    if unknown := set(args.trials) - set(TRIALS):
        parser.error(f"there is no trial {unknown.pop()}")
    record = BUILD / "compare.json"
    figures = json.loads(record.read_text()) if record.exists() else {}
    for trial in (TRIALS[name] for name in args.trials):
        figures[trial.title] = measure(trial, args.prefix, args.runs)
        for label, runs_us in figures[trial.title].items():
            print(f"{label:44}{plot.Row(runs_us)}")
    figures = {trial.title: figures[trial.title] for trial in TRIALS.values() if trial.title in figures}
    record.write_text(re.sub(r"\[[^]]*]", lambda runs: json.dumps(json.loads(runs[0])), json.dumps(figures, indent=1)) + "\n")
    runs = min(len(runs_us["shoal"]) for rows in figures.values() for runs_us in rows.values())
    method = "One run each" if runs == 1 else f"Medians of {runs} runs, with a dot for each of Shoal's"
    (BUILD / "compare.svg").write_text(plot.draw(figures, f"One machine; links of 50 µs and 2,500 Mbit/s. {method}"))


if __name__ == "__main__":
    main()
