#!/usr/bin/env python3
"""Cuts off, pauses and kills a node, during a transpose and during a halo exchange, among real processes on emulated
nodes. Fails unless every survivor gets an error within 10 s, and none gets one before the fault.

It also spoils one link. Then nobody may get an error, and no call may take over 5 s longer than those before the fault."""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUILD = Path(__file__).resolve().parents[2] / "build"
PROMISED_S = 10
STALL_S = 5
START_S = 120
# From the fault. The late rank of trial.c is back well before then.
PATIENCE_S = 35
POLL_S = 0.2

Trial = namedtuple("Trial", "name fault lost program")
Error = namedtuple("Error", "entry_s exit_s text")


def trials(nodes):
    # The middle node has the next one beside it in the grid.
    victim = nodes // 2
    beside, far = victim + 1, nodes - 1
    for call in "transpose", "halo":
        yield Trial(f"{call}-cut", f"blackhole:node={victim}", None, [call])
        yield Trial(f"{call}-pause", f"pause:node={victim}", victim, [call])
        yield Trial(f"{call}-kill", f"kill:node={victim}", victim, [call])
    yield Trial("halo-idle-cut", f"blackhole:node={victim}", None, ["halo", str(victim)])
    yield Trial("transpose-detour", f"cut:link={victim}-{far}", None, ["checked"])
    yield Trial("transpose-large", f"blackhole:link={victim}-{far}:large", None, ["checked"])
    yield Trial("halo-detour", f"cut:link={victim}-{beside}", None, ["halo"])


def rows(log, event):
    # What follows the last newline may still be being written.
    return [line.split(" ", 4)[1:] for line in log.read_text().split("\n")[:-1] if line.startswith(event)]


def fault_time(output):
    applied = re.search(r" applied at ([0-9.]+)", output.read_text(errors="replace"))
    return applied and float(applied[1])


def stage(trial, nodes, fault_after_s, log, output):
    """Runs the job until all survivors have failed, or have had their time."""
    command: list[Path | str] = [BUILD / "prefix/bin/shoal", "run", "--layout", f"{nodes}x1", "--bandwidth", "2mbit"]
    command += ["--fault", f"{trial.fault}@{fault_after_s}s", "--", BUILD / "scale-trial", log, *trial.program]
    # The transpose then has one slab for each pair of nodes, whatever start-up would have measured.
    environment = {**os.environ, "SHOAL_MACHINE": "hop=50us,link=6600mbit"}
    if "checked" in trial.program:
        # Short blocks would go by Bruck's algorithm, which uses few of the links.
        environment["SHOAL_ALGORITHM"] = "streamed"
    with open(output, "w") as file:
        launcher = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=file, stderr=file, env=environment)
    started_s = time.monotonic()
    try:
        while launcher.poll() is None and len(rows(log, "failed")) < nodes - (trial.lost is not None):
            if time.monotonic() > (fault_time(output) or started_s + START_S) + PATIENCE_S:
                break
            time.sleep(POLL_S)
    finally:
        # The second of these kills the job.
        while launcher.poll() is None:
            launcher.send_signal(signal.SIGINT)
            time.sleep(POLL_S)


def judge(trial, nodes, fault_s, began_s, errors):
    """Returns whether the promise held, and what was seen."""
    if early := [error for error in errors.values() if not fault_s or error.exit_s < fault_s]:
        return False, f"FALSE ALARM on {len(early)} ranks: {early[0].text}"
    if not fault_s or len(began_s) < nodes or max(began_s) > fault_s:
        return False, "NOT STAGED: not all ranks had begun their calls by the fault"
    if missing := [rank for rank in range(nodes) if rank != trial.lost and rank not in errors]:
        return False, f"NO ERROR on {len(missing)} ranks, such as {missing[0]}"
    culprits = re.findall(r"\d+", trial.fault)
    # A node that is cut off finds the others silent.
    others = [error for rank, error in errors.items() if str(rank) not in culprits]
    if wrong := [error for error in others if not set(re.findall(r"rank (\d+)", error.text)) & set(culprits)]:
        return False, f"WRONG CULPRIT on {len(wrong)} ranks: {wrong[0].text}"
    slowest_s = max(error.exit_s - max(error.entry_s, fault_s) for error in errors.values())
    is_in_time = slowest_s <= PROMISED_S
    return is_in_time, f"{'' if is_in_time else 'LATE: '}{len(errors)} errors, the slowest after {slowest_s:.1f} s"


def judge_detour(nodes: int, fault_s: float, log: Path, output: str, errors: dict[int, Error]) -> tuple[bool, str]:
    calls = [(int(rank), float(entry_s), float(exit_s)) for rank, entry_s, exit_s in rows(log, "done")]
    # A rank's first call also makes its connections, so its last before the fault is the measure.
    usual_s = {rank: exit_s - entry_s for rank, entry_s, exit_s in calls if exit_s < fault_s}
    if errors:
        return False, f"FALSE ALARM on {len(errors)} ranks: {next(iter(errors.values())).text}"
    if len(usual_s) < nodes or "by way of node" not in output:
        return False, "NOT STAGED: no call ended before the fault, or none needed the link"
    if len({rank for rank, entry_s, _ in calls if entry_s > fault_s + PROMISED_S}) < nodes:
        return False, "STUCK: not all ranks went on"
    stall_s = max(exit_s - entry_s for _, entry_s, exit_s in calls if exit_s > fault_s) - max(usual_s.values())
    return stall_s <= STALL_S, f"{'' if stall_s <= STALL_S else 'LATE: '}no error, and a stall of {stall_s:.1f} s"


def run(trial, nodes, fault_after_s):
    with tempfile.TemporaryDirectory() as directory:
        log, output = Path(directory, "log"), Path(directory, "output")
        log.touch()
        stage(trial, nodes, fault_after_s, log, output)
        began_s = [float(at) for _, at in rows(log, "looping")]
        errors = {int(rank): Error(float(a), float(b), text) for rank, a, b, text in rows(log, "failed")}
        if "link=" in trial.fault:
            holds, seen = judge_detour(nodes, fault_time(output) or 0, log, output.read_text(errors="replace"), errors)
        else:
            holds, seen = judge(trial, nodes, fault_time(output), began_s, errors)
        details = "" if holds else "\n" + output.read_text(errors="replace")[-1000:]
        print(f"{nodes} nodes, {trial.name}: {seen} (load {os.getloadavg()[0]:.0f}){details}", flush=True)
        return holds


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("names", nargs="*", help="the trials to run, such as halo-cut; all by default")
    parser.add_argument("--nodes", type=int, default=1000, help="a multiple of four, with one rank on each")
    parser.add_argument("--fault-after", type=int, default=10, help="seconds from the end of start-up")
    parser.add_argument("--jobs", type=int, default=1, help="runs at once")
    options = parser.parse_args()
    chosen = [trial for trial in trials(options.nodes) if not options.names or trial.name in options.names]
    if len(chosen) < len(options.names):
        parser.error(f"the trials are {', '.join(trial.name for trial in trials(options.nodes))}")
    with ThreadPoolExecutor(options.jobs) as pool:
        return not all(list(pool.map(lambda trial: run(trial, options.nodes, options.fault_after), chosen)))


if __name__ == "__main__":
    sys.exit(main())
