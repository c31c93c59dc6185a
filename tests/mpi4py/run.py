"""Runs mpi4py's own tests as one rank of a job: run.py SOURCE_TREE [MODULE...].

Every test of every module below must pass, or match a line of excused.txt. That goes for those that mpi4py skips
too, since it skips a test whenever a call says that it is not implemented.
"""

import faulthandler
import fnmatch
import pathlib
import sys
import unittest
import unittest.mock

from mpi4py import MPI

MODULES = """
    address attributes cco_buf cco_buf_inter cco_nb_buf cco_nb_vec cco_ngh_buf cco_ngh_obj cco_obj cco_obj_inter
    cco_pr_buf cco_pr_ngh_buf cco_pr_vec cco_vec cco_vec_inter comm comm_inter comm_topo datatype environ errhandler
    errorcode exceptions file grequest group handle info io mpimem msgspec msgzero op p2p_buf p2p_buf_matched p2p_buf_part
    p2p_obj p2p_obj_matched pack request rma rma_nb status threads ulfm util_dtlib util_pkl5 win
""".split()
LEAST_PASSES_ON_FIVE_RANKS = 1000
# Only there to end a hang, with a traceback.
TEST_TIMEOUT_S = 300


def read_excuses():
    """Lines of `PATTERN` for tests that are left out, and of `skipped: PATTERN` for mpi4py's own reasons to skip."""
    lines = pathlib.Path(__file__).with_name("excused.txt").read_text().splitlines()
    lines = [line for line in lines if line and not line.startswith("#")]
    # The binary wheel has a module for each ABI, with that in its name.
    lines = [line.removeprefix("wheel: ") if pathlib.Path(MPI.__file__).name.startswith("MPI.mpich.") else line for line in lines]
    skips = [line.removeprefix("skipped: ") for line in lines if line.startswith("skipped: ")]
    return [line for line in lines if not line.startswith("skipped: ")], skips


def matches(text, patterns):
    return any(fnmatch.fnmatchcase(text, pattern) for pattern in patterns)


def flatten(suite):
    for test in suite:
        yield from flatten(test) if isinstance(test, unittest.TestSuite) else [test]


class AbsentSession(MPI.Session):
    """test_exceptions asks for a session as it loads, and survives only a refusal of this type."""

    @classmethod
    def Init(cls, *arguments):
        try:
            return super().Init(*arguments)
        except MPI.Exception as error:
            if error.error_class == MPI.ERR_UNSUPPORTED_OPERATION:
                raise NotImplementedError from error
            raise


def load(modules):
    with unittest.mock.patch.object(MPI, "Session", AbsentSession):
        return list(flatten(unittest.defaultTestLoader.loadTestsFromNames([f"test_{name}" for name in modules])))


class Result(unittest.TestResult):
    """Reports a failure at once, since the other ranks may now wait for this one for ever."""

    passes = 0

    def startTest(self, test):
        faulthandler.dump_traceback_later(TEST_TIMEOUT_S, exit=True)
        super().startTest(test)

    def addSuccess(self, test):
        self.passes += 1

    def stopTest(self, test):
        for problems in self.errors, self.failures:
            for failed, text in problems:
                if getattr(failed, "test_case", failed) is test:
                    print(f"FAILED on rank {MPI.COMM_WORLD.rank}: {failed.id()}\n{text}", file=sys.stderr, flush=True)


def main(source, *modules):
    sys.path.insert(0, f"{source}/test")
    left_out, skips = read_excuses()
    everything = load(modules or MODULES)
    chosen = [test for test in everything if not matches(test.id(), left_out)]
    result = Result()
    unittest.TestSuite(chosen).run(result)

    unexcused = [(test, why) for test, why in result.skipped if not matches(why, skips)]
    for test, why in unexcused:
        print(f"SKIPPED without excuse: {test.id()}: {why}", file=sys.stderr)
    world, failures = MPI.COMM_WORLD, len(result.errors) + len(result.failures) + len(unexcused)
    if world.rank == 0:
        excused = len(everything) - len(chosen) + len(result.skipped) - len(unexcused)
        print(f"mpi4py on {world.size} ranks: {result.passes} passed, {excused} excused, {failures} failed")
    too_few = not modules and world.size == 5 and result.passes < LEAST_PASSES_ON_FIVE_RANKS
    return 1 if failures or too_few else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
