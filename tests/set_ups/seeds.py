"""What a seed draws: a model's outputs and inputs, the files that are there before it, and its faults."""

import random
from dataclasses import dataclass

# model.cpp says what each does.
STREAMS = ["stdio", "seek", "ofstream", "raw", "update", "cp", "excl", "mpi", "ordered", "shared", "mapped", "seldom"]
UNITS = ["replace", "unknown", "direct", "stream", "append", "text"]
HISTORIES = ["classic", "nc4", "ncgen", "probe", "flag", "grows"]
OTHERS = ["mv", "rename", "note", "plots", "scratch"]
INPUTS = ["link", "derived"]
IN_PYTHON = ["text", "binary", "gzip", "plots", "netcdf", "h5py"]

# Under any MPI each job does these again, so a chain of jobs leaves other files than a single one.
ONCE_A_JOB = {"note", "rename", "mv"}
# The set-up changes these in place if they are there already, which is refused.
IN_PLACE = {"unknown", "direct"}

RANKS = 3
# With four at most, 39 seeds missed three planted bugs of nine.
MOST_FILES = 14
STEPS = 40
# A chain's first job stops after this step's commit, and the inputs then change.
HANDOVER = 20
# About as many as a recovery makes for a few files, on all ranks.
STORE_CALLS = 130


@dataclass
class Plan:
    seed: int
    is_python: bool
    kinds: list[str]
    # Each is a kind, the rank that sets it up, and 1 if that is done in the model and not before the loop.
    words: list[str]
    # Each is a moment, a rank and a victim. They strike in this order.
    faults: list[str]
    has_older_run: bool
    is_chain: bool

    def may_be_refused(self) -> bool:
        return self.has_older_run and not IN_PLACE.isdisjoint(self.kinds)


def draw(seed: int) -> Plan:
    """A moment is a step, `s0` to `s2` for the parts of a later set-up, `timer` for some time in one,
    or `cN` for a call on the store.
    A victim is the `model`, its `keeper`, the `job` by an abort, or `all` processes by SIGKILL. With `pause` the caller stops."""
    dice = random.Random(seed)
    is_python = dice.random() < 0.15
    has_several_jobs = dice.random() < 0.4
    choice = IN_PYTHON if is_python else STREAMS + UNITS + HISTORIES + OTHERS
    choice = [it for it in choice if not (has_several_jobs and it in ONCE_A_JOB)]
    kinds = dice.sample(choice, dice.randint(1, min(len(choice), MOST_FILES)))
    victims = ["model", "keeper"]
    first = f"{dice.randint(1, STEPS - 1)}:{dice.randrange(RANKS)}:{dice.choice(victims)}"
    is_chain = False
    if has_several_jobs:
        victims += ["job", "all"]
        is_chain = not is_python and dice.random() < 0.4
        first = "handover:0:job" if is_chain else f"{dice.randint(12, STEPS - 1)}:0:{dice.choice(victims[2:])}"
        kinds += dice.sample(INPUTS, dice.randint(1, 2)) if is_chain else []
    faults = [first]
    for _ in range(dice.randint(0, 2)):
        step, call = str(dice.randint(1, STEPS - 1)), f"c{dice.randint(1, STORE_CALLS)}"
        moment = dice.choice(["s0", "s1", "s2", "timer", step, step, call, call, call])
        victim = "pause" if moment == call and dice.random() < 0.15 else dice.choice(victims)
        faults.append(f"{moment}:{dice.randrange(RANKS)}:{victim}")
    # A note that the model itself appends is meant to come once for each pass.
    words = [f"{kind}:{dice.randrange(RANKS)}:{dice.randrange(2) * (kind != 'note')}" for kind in kinds]
    return Plan(seed, is_python, kinds, words, faults, dice.random() < 0.5, is_chain)


def at_store_call(number: int, victim: str) -> Plan:
    """The same files each time, one for each part of the store, and a fault at one call of their recovery."""
    kinds = ["stdio", "cp", "update", "append", "probe"]
    words = [f"{kind}:{index % RANKS}:{index % 2}" for index, kind in enumerate(kinds)]
    return Plan(number, False, kinds, words, ["25:1:model", f"c{number}:0:{victim}"], True, False)
