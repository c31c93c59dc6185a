#!/usr/bin/env python3
"""Runs the evidence for "What is not promised" in docs/promises.md: programs that go wrong with no MPI library at all."""

import subprocess
import tempfile
import unittest
from pathlib import Path

PROGRAMS = Path(__file__).resolve().parent / "without_mpi"

# Later versions of gfortran mend some of these.
WRONG_IN_GFORTRAN_12 = {
    "associate.f90": "2 3 4",
    "pack.f90": "1 3",
    "component_section.f90": "7 8",
    "component_associate.f90": "1 7 2",
    "component_transfer.f90": "1 7 2 8 3 9",
}
WRONG_ANYWHERE = {
    "wrong_kind.f90": "F F",
    "kept_section.f90": "a copy",
    "kept_vector.f90": "a copy 0 0 0",
    "associate_vector.f90": "1 3",
    "stolen_descriptor.c": "the pipe got: line",
}
LOSE_THEIR_LOG = "abort.f90", "starved_writer.c", "interrupted_stream.c"


class WithoutMpi(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_program(self, name: str) -> subprocess.CompletedProcess[str]:
        compiler = "cc" if name.endswith(".c") else "gfortran"
        subprocess.run([compiler, "-pthread", PROGRAMS / name], cwd=self.folder, check=True)
        return subprocess.run(["./a.out"], cwd=self.folder, capture_output=True, text=True, timeout=60)

    def assert_outputs(self, outputs: dict[str, str]) -> None:
        self.assertEqual({name: self.run_program(name).stdout.strip() for name in outputs}, outputs)

    def test_gfortran_takes_the_wrong_elements(self) -> None:
        if subprocess.check_output(["gfortran", "-dumpversion"], text=True).split(".")[0].strip() != "12":
            self.skipTest("these outputs are those of gfortran 12")
        self.assert_outputs(WRONG_IN_GFORTRAN_12)

    def test_mistakes_of_the_program_give_wrong_data(self) -> None:
        self.assert_outputs(WRONG_ANYWHERE)

    def test_unflushed_text_is_lost(self) -> None:
        for name in LOSE_THEIR_LOG:
            with self.subTest(name):
                self.assertLess(self.run_program(name).returncode, 0, "it was to end by a signal")
                self.assertEqual((self.folder / "log").read_text(), "")
                (self.folder / "log").unlink()


if __name__ == "__main__":
    unittest.main()
