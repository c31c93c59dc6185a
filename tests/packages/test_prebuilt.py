"""Binaries that others have built for MPICH, on Shoal. `tests/run prebuilt` runs this."""

import re
import subprocess
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
STACK = ROOT / "build/conda-stack"
PATIENCE_S = 1800


class Prebuilt(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = folder.name

    def shell(self, script: str, status: int = 0) -> str:
        command = ["timeout", str(PATIENCE_S), "bash", "-e", "-c", script]
        run = subprocess.run(command, cwd=self.folder, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        self.assertEqual(run.returncode, status, f"{script}\n{run.stdout}{run.stderr}")
        return run.stdout

    def test_the_two_wheels_need_no_compiler_and_no_switch(self) -> None:
        wheels = f"'{ROOT}'/build/packages/*-manylinux_*.whl mpi4py==4.1.2 numpy"
        self.shell(f"python3 -m venv python; python/bin/pip install --only-binary :all: {wheels}")
        # Only the environment's own commands are on the path.
        run = "PATH=$PWD/python/bin shoal run --layout"
        tests = f"python '{ROOT}/tests/mpi4py/run.py' '{ROOT}'/build/python/mpi4py-*/"
        self.assertIn(" 0 failed", self.shell(f"{run} 2,1 -- {tests}"))
        ring = f"{run} 3x2 --spares 2 {{}} -- python python/share/doc/shoal/examples/python/ring.py"
        self.assertEqual(self.shell(ring.format("--fault kill:node=1@1s")), self.shell(ring.format("")))

    def test_conda_forges_packages_run_and_hear_of_a_paused_node(self) -> None:
        if not STACK.exists():
            self.shell(f"micromamba create -y -p '{STACK}' -c conda-forge mpich mpi4py 'h5py=*=mpi_mpich*' petsc4py")
        shoal = f"'{ROOT}/build/prefix/bin/shoal'"
        for package in "h5py", "petsc":
            with self.subTest(package):
                job = f"{shoal} run --layout 2,1 -- {shoal} mpich '{STACK}/bin/python' '{ROOT}/tests/packages/stack.py' {package}"
                self.assertEqual(self.shell(job), "right\n" * 3)
                seconds = re.findall(r"error after ([\d.]+) s", self.shell(f"{job} paused", status=1))
                self.assertTrue(seconds and max(map(float, seconds)) <= 10, seconds)


if __name__ == "__main__":
    unittest.main()
