#!/usr/bin/env python3
"""faults.py PREFIX: what each kind of fault costs a resilient model, in one run of ten minutes with another fault each minute.

Eight emulated nodes of one rank step for 20 ms, which they sleep, and commit 16 MB each after every 250 steps.
A fault's cost is its minute, less the time that the steps gained in it would have taken before the first fault.
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

MODEL = Path(__file__).resolve().parent.parent / "tests/programs/limping.c"
FIRST_S, PERIOD_S = 30, 60
# Each has what `shoal run` injects, with the seconds from the start of its minute. This script makes those that have nothing.
FAULTS: dict[str, list[tuple[str, int]]] = {
    "A model crashes": [],
    "A node's processes are killed": [("kill:node=1", 0)],
    "A node freezes": [("pause:node=2", 0)],
    "A node pauses for 5 s": [("pause:node=0", 0), ("resume:node=0", 5)],
    "A link is cut": [("cut:link=0-7", 0), ("heal:link=0-7", 50)],
    "A node is cut off": [("cut:node=3", 0), ("heal:node=3", 50)],
    "A link has a tenth of its rate": [("slow:node=5:rate=100mbit", 0)],
    "A node is drained": [],
    "A node pauses for 5 s of every 6": [
        (f"{verb}:node=7", 6 * turn + delay) for turn in range(8) for verb, delay in (("pause", 0), ("resume", 5))
    ],
    # After such a move no other is made for ten minutes.
    "A node computes three times as long": [],
}


def steps_in(log: str) -> list[tuple[float, int]]:
    return [(float(at), int(step)) for step, at in re.findall(r"^step (\d+) at ([\d.]+)$", log, re.MULTILINE)]


def run(shoal: Path, folder: Path) -> tuple[float, str]:
    """Returns when the model began, and all that the job has printed."""
    faults = [
        f"--fault={fault}@{FIRST_S + PERIOD_S * minute + delay}s"
        for minute, injected in enumerate(FAULTS.values())
        for fault, delay in injected
    ]
    network = ["--layout=8x1", "--spares=8", "--latency=50us", "--bandwidth=1gbit"]
    command = [str(shoal), "run", *network, *faults, "--", "./model", "forecast=yes", "state=16000000"]
    log = folder / "log"
    with log.open("w") as output:
        settings = os.environ | {"SHOAL_COMPRESSION": "off", "SHOAL_REPLACE_SLOW_NODES": "on"}
        job = subprocess.Popen(command, cwd=folder, env=settings, stdout=output, stderr=output)
    while not (steps := steps_in(log.read_text())):
        assert job.poll() is None, log.read_text()
        time.sleep(0.05)
    began = steps[0][0]

    def await_minute(minute: int) -> None:
        time.sleep(max(0, began + FIRST_S + PERIOD_S * minute - time.monotonic()))

    await_minute(0)
    os.kill(int(re.findall(r"rank 6 is on .* as (\d+)", log.read_text())[-1]), signal.SIGKILL)
    await_minute(7)
    subprocess.run([shoal, "drain", "node6", str(job.pid)], check=False)
    await_minute(9)
    (folder / "slow-node4").touch()
    await_minute(len(FAULTS))
    (folder / "stop").touch()
    assert job.wait() == 0 and log.read_text().count("is right") == 8, log.read_text()[-3000:]
    return began, log.read_text()


def report(began: float, log: str) -> None:
    steps = steps_in(log)

    def between(start: float, end: float) -> list[tuple[float, int]]:
        return [it for it in steps if start <= it[0] - began < end]

    calm = between(2, FIRST_S - 1)
    pace = (calm[-1][0] - calm[0][0]) / (calm[-1][1] - calm[0][1])
    times = sorted(after[0] - before[0] for before, after in pairwise(calm))
    print(f"A step takes {1e3 * pace:.2f} ms with the commits, and the median one {1e3 * times[len(times) // 2]:.2f}.")
    for minute, name in enumerate(FAULTS):
        start = FIRST_S + PERIOD_S * minute - 1
        some = between(start, start + PERIOD_S)
        gained = some[-1][1] - some[0][1]
        print(f"{name}: {some[-1][0] - some[0][0] - gained * pace:.1f} s, with {len(some) - 1 - gained} steps repeated")
    print(*(line for line in log.splitlines() if line.startswith("shoal:") and " applied at " not in line), sep="\n")


def main() -> None:
    prefix = Path(sys.argv[1]).resolve()
    with tempfile.TemporaryDirectory() as name:
        subprocess.run([prefix / "bin/mpicc", "-O2", MODEL, "-o", f"{name}/model"], check=True)
        report(*run(prefix / "bin/shoal", Path(name)))


if __name__ == "__main__":
    main()
