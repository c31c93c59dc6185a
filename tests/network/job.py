"""One of trials.c's programs, running on every host of a new network. To be used inside rig.isolated."""

import subprocess
import tempfile
import time
from collections import namedtuple
from pathlib import Path

from rig import Network

BUILD = Path(__file__).resolve().parents[2] / "build"
START_S = 120
POLL_S = 0.05

Event = namedtuple("Event", "name rank entry_s exit_s error value text")
Outcome = namedtuple("Outcome", "events fault_s statuses output")


class Job:
    def __init__(self, hosts, ranks_each, trial, before_launch=None):
        self.network, self.ranks_each, self.fault_s = Network(hosts), ranks_each, None
        self.directory = Path(tempfile.mkdtemp(dir="/run"))
        (self.directory / "log").touch()
        if before_launch:
            before_launch(self.network)
        with open(self.directory / "output", "a") as output:
            self.launchers = [
                subprocess.Popen(self.command(host, trial), stdin=subprocess.DEVNULL, stdout=output, stderr=output)
                for host in self.network.hosts
            ]

    def command(self, host, trial):
        options = [*self.network.machine_options(host), "--layout", f"1x{self.ranks_each}"]
        program = [BUILD / "network-trials", self.directory, *trial.split()]
        return self.network.named(host, BUILD / "prefix/bin/shoal", "run", *options, "--", *program)

    def events(self, *names):
        # What follows the last newline may still be being written.
        rows = (line.split(" ", 6) for line in (self.directory / "log").read_text().split("\n")[:-1])
        events = (Event(name, int(rank), float(a), float(b), int(e), int(v), text) for name, rank, a, b, e, v, text in rows)
        return [event for event in events if not names or event.name in names]

    def wait_until(self, condition, limit_s):
        """Returns whether it came true, before the limit and before all launchers had ended."""
        deadline_s = time.monotonic() + limit_s
        while time.monotonic() < deadline_s and any(launcher.poll() is None for launcher in self.launchers):
            if condition():
                return True
            time.sleep(POLL_S)
        return condition()

    def meet(self, fault, limit_s):
        """Applies the fault once the job is ready, and gives the ranks that still have power this long to be done."""
        if self.wait_until((self.directory / "ready").exists, START_S if fault else limit_s):
            self.fault_s = time.monotonic()
            if fault:
                fault(self.network)
            (self.directory / "go").touch()
            living = (len(self.network.hosts) - len(self.network.unplugged)) * self.ranks_each
            self.wait_until(lambda: len(self.events("done")) >= living, limit_s)
        statuses = [launcher.poll() for launcher in self.launchers]
        return Outcome(self.events(), self.fault_s, statuses, self.output())

    def output(self):
        return (self.directory / "output").read_text(errors="replace")
