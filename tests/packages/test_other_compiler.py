"""A model that uses mpi_f08, built by the compiler that FC names. `tests/run other-compilers` runs this."""

import os
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PROJECT = """cmake_minimum_required(VERSION 3.13)
project(waves Fortran)
find_package(MPI REQUIRED)
add_executable(by-cmake waves.f90)
target_link_libraries(by-cmake MPI::MPI_Fortran)
"""


class OtherCompiler(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def shell(self, script: str) -> subprocess.CompletedProcess[str]:
        variables = os.environ | {"PATH": f"{ROOT}/build/prefix/bin:{os.environ['PATH']}", "SHOAL_FC": os.environ["FC"]}
        variables["XDG_CACHE_HOME"] = str(self.folder)
        run = subprocess.run(["bash", "-ec", script], cwd=self.folder, env=variables, capture_output=True, text=True, timeout=600)
        self.assertEqual(run.returncode, 0, f"{script}\n{run.stdout}{run.stderr}")
        return run

    def test_the_model_has_gfortrans_digest_even_if_a_node_is_killed(self) -> None:
        (self.folder / "CMakeLists.txt").write_text(PROJECT)
        # Only with gfortran can an array be protected without its count.
        model = (ROOT / "examples/fortran/waves.f90").read_text()
        model = re.sub(r"(protect\('\w+', (\w+))\)", r"\1, size(\2), MPI_DOUBLE_PRECISION)", model)
        (self.folder / "waves.f90").write_text(model)
        self.shell("SHOAL_FC=gfortran mpifort waves.f90 -o by-gfortran; mpifort -O2 waves.f90 -o by-mpifort")
        self.shell("cmake .; cmake --build .")
        run = "shoal run --layout 3x2 --spares 2 {} -- ./{} 10000"
        digest = self.shell(run.format("", "by-gfortran")).stdout
        self.assertRegex(digest, "^digest [0-9A-F]{16}$")
        for program in "by-mpifort", "by-cmake":
            with self.subTest(program):
                self.assertEqual(self.shell(run.format("", program)).stdout, digest)
                faulty = self.shell(run.format("--fault kill:node=1@300ms", program))
                self.assertEqual(faulty.stdout, digest)
                self.assertIn("going on from", faulty.stderr)


if __name__ == "__main__":
    unittest.main()
