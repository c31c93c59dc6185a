"""Visits that aim at whichever process drives a node's agent, and follow the agent when it moves.

They find it from outside: its pulse thread sleeps in a poll, and the others' on a futex.
"""

import json
import os
import signal
import time
from pathlib import Path

SEARCH_S = 3
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "resume": signal.SIGCONT}


def starts(directory):
    return [json.loads(path.read_text().partition("\n")[0]) for path in directory.glob("*.jsonl") if path.stat().st_size]


def drives_agent(pid):
    try:
        threads = [task for task in Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text() == "shoal-pulse\n"]
        return any("poll" in (task / "wchan").read_text() for task in threads)
    except OSError:
        return False


class Hunter:
    def __init__(self, scenario, directory):
        self.directory, self.strikes = directory, 0
        time.sleep(scenario.at_ms / 1000)
        self.processes = starts(directory)

    def holder(self, node):
        """It waits for a takeover. None if there is none."""
        deadline_s = time.monotonic() + SEARCH_S
        while time.monotonic() < deadline_s:
            for process in self.processes:
                if process["node"] == f"node{node}" and drives_agent(process["pid"]):
                    return process
        return None

    def strike(self, kind, process):
        if not process:
            return
        at_s = time.monotonic()
        try:
            os.kill(process["pid"], SIGNALS[kind])
        except ProcessLookupError:
            return
        self.strikes += kind != "resume"
        with open(self.directory / "output", "a") as output:
            print(f"fault {kind}:rank={process['process']}@0ms applied at {at_s}", file=output)


def hunt(scenario, launcher, directory):
    """Follows `scenario.hunt`: a list of (a wait in milliseconds, "kill" or "pause" or "resume", a node).

    To resume is to wake the one of that node that has been stopped longest."""
    hunter = Hunter(scenario, directory)
    stopped: dict[int, list] = {}
    for wait_ms, kind, node in scenario.hunt:
        time.sleep(wait_ms / 1000)
        victim = stopped[node].pop(0) if kind == "resume" else hunter.holder(node)
        hunter.strike(kind, victim)
        if kind == "pause":
            stopped.setdefault(node, []).append(victim)
    (directory / "visited").touch()
    return {"strikes": hunter.strikes}
