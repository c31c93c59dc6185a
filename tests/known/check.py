#!/usr/bin/env python3
"""check.py [--small] [NAME...]: runs the tests of docs/known-issues.md, which are all expected to fail.

Each folder here has a `run PREFIX` that exits with 1 if its bug shows, 0 if the promise holds, and 2 if it could not be staged.
This script fails if one has begun to pass. Many depend on a race, so that takes three passes in a row.
With --small, those that need hundreds of processes or several minutes are left out. Most need root."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import compress
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
LARGE = set((HERE / "large.txt").read_text().split())
SMALL_LIMIT_S, LARGE_LIMIT_S = 150, 600
CORES_EACH = 2
TRIES = 3
# Where `tests/run known-issues` has put the other libraries and a Python with mpi4py.
os.environ.setdefault("PEERS", str(ROOT / "build"))
OUTCOMES = {1: "fails, as expected", 0: "passes"}


def run(name: str) -> int:
    limit_s = LARGE_LIMIT_S if name in LARGE else SMALL_LIMIT_S
    command: list[str | Path] = ["timeout", "-k", "10", str(limit_s), HERE / name / "run", ROOT / "build/prefix", ROOT]
    # A file and not a pipe, which a process that is left behind would keep open.
    with open(ROOT / "build" / f"known-{name}.log", "w+", errors="replace") as log:
        status = subprocess.call(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        log.seek(0)
        last = (log.read().strip().splitlines() or [""])[-1]
    print(f"{name}: {OUTCOMES.get(status, 'could not be staged')} ({last[:160]})", flush=True)
    return status


def has_begun_to_pass(name: str) -> bool:
    return all(run(name) == 0 for _ in range(TRIES))


def main(words):
    known = sorted(script.parent.name for script in HERE.glob("*/run"))
    named = [word for word in words if word != "--small"]
    if unknown := set(named) - set(known):
        sys.exit(f"There is no test of a known issue called {', '.join(unknown)}.\n\n{__doc__}")
    chosen = named or known
    small = [name for name in chosen if name not in LARGE]
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_EACH)) as pool:
        passing = list(compress(small, pool.map(has_begun_to_pass, small)))
    if "--small" not in words:
        passing += [name for name in chosen if name in LARGE and has_begun_to_pass(name)]
    if passing:
        sys.exit(f"These have begun to pass, so make each a standing test, and remove its known issue: {', '.join(passing)}")


main(sys.argv[1:])
