#!/usr/bin/env python3
"""watch.py DIR INTERFACE COMMAND...: runs the command, and writes this machine's counters to DIR/machine twice a second.

It needs nothing but Python, since the machines of a trial seldom have more."""

import json
import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

TICK = 1 / os.sysconf("SC_CLK_TCK")
STATES = ["user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen"]


def others_seconds(known: dict[int, float], ours: set[int]) -> float:
    """The time on a core of all processes that we did not start: a tunnel's, say. Those that have ended stay in `known`."""
    for pid in {int(name) for name in os.listdir("/proc") if name.isdigit()} - ours:
        with suppress(OSError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            if int(fields[1]) in ours or pid == os.getpid():
                ours.add(pid)
                known.pop(pid, None)
            else:
                known[pid] = (int(fields[11]) + int(fields[12])) * TICK
    return sum(known.values())


def main() -> int:
    directory, interface, *command = sys.argv[1:]
    statistics = Path("/sys/class/net", interface, "statistics")
    Path(directory).mkdir(parents=True, exist_ok=True)
    known: dict[int, float] = {}
    ours = {os.getpid()}
    with Path(directory, "machine").open("w", buffering=1) as log, subprocess.Popen(command) as job:
        while job.returncode is None:
            with suppress(subprocess.TimeoutExpired):
                job.wait(0.5)
            ticks = Path("/proc/stat").read_text().split()[1:]
            sample = {state: round(int(count) * TICK, 2) for state, count in zip(STATES, ticks)}
            sample |= {name: int((statistics / name).read_text()) for name in ("tx_bytes", "tx_packets")}
            print(json.dumps({"time": time.time(), **sample, "others": round(others_seconds(known, ours), 2)}), file=log)
    return job.returncode


if __name__ == "__main__":
    sys.exit(main())
