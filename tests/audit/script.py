"""Writes what each rank of a scripted run does, for player/main.c. The same number names a communicator on all ranks."""

import itertools

WORLD, NO_GROUP, BLOCKING, ANY = 0, -1, -1, -1
LAST_TAG = 999  # As in the player: this message ends a drain.
UNWANTED_TAG = 998  # No receive ever matches it.
WAYS_TO_COLLECT = 9  # All, any or some requests, by a wait, a test or `MPI_Request_get_status`.


class Script:
    def __init__(self, scenario):
        self.random, self.everybody = scenario.random, list(range(scenario.ranks))
        self.lines = [["init -1 -1 0 0 0 0"] for _ in self.everybody]
        self.names, self.slots = itertools.count(1), itertools.count()
        self.botched = set()  # The names of the groups for which some member gives an invalid argument, or has barred the call.

    def add(self, processes, call, group=NO_GROUP, slot=BLOCKING, peer=0, tag=0, count=0):
        """All of them get the same seed for their data, and no other step does."""
        line = f"{call} {group} {slot} {peer} {tag} {count} {self.random.getrandbits(60)}"
        for process in processes:
            self.lines[process].append(line)

    def before_init(self, processes, call, count):
        for process in processes:
            self.lines[process].insert(0, f"{call} {NO_GROUP} {BLOCKING} 0 0 {count} 0")

    def start(self, processes, call, group, **arguments):
        """Returns the slot by which "wait", "cancel", "free_request" and "inspect" refer to the request."""
        slot = next(self.slots)
        self.add(processes, call, group, slot, **arguments)
        return slot

    def make(self, processes, call, parent):
        name = next(self.names)
        self.add(processes, call, parent, name)
        return name

    def team(self, members):
        name = next(self.names)
        for process in self.everybody:
            self.add([process], "split", WORLD, name, count=int(process in members))
        return name

    def until(self, processes, at_ms):
        self.add(processes, "until", count=at_ms)

    def recover(self, processes, group, name=None):
        """Agrees, shrinks and sums. Each rank's flag lacks a bit of its own. Returns the new communicator."""
        name = name or next(self.names)
        for process in processes:
            self.add([process], "agree", group, count=0x7FFFFFFF & ~(1 << process % 31))
        self.add(processes, "shrink", group, name)
        for process in processes:
            self.lines[process].append(f"allreduce {name} {BLOCKING} 0 0 20 {name}")
        return name

    def steps(self, processes, group, steps, apart_ms=0):
        for _ in range(steps):
            call = self.random.choice(["allreduce", "alltoall"])
            self.add(processes, call, group, count=self.random.choice([1, 100, 3000, 20000]))
            if apart_ms:
                self.add(processes, "compute", count=apart_ms)

    def write(self, directory):
        for process, lines in enumerate(self.lines):
            (directory / f"{process}.script").write_text("\n".join(lines) + "\n")
