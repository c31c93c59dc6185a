"""Installs Shoal in each way that docs/installing.md gives, and uses it outside the checkout. `tests/run packages` runs this."""

import re
import subprocess
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PATIENCE_S = 1800
GET_MPI4PY = re.findall(r"^    (.*pip install.*)", (ROOT / "docs/python.md").read_text(), re.MULTILINE)[0]


class Packages(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.home = Path(folder.name).resolve()
        # What the user's shell does first. In it, Rust's commands fail.
        self.profile = "PATH=$PWD/no-rust:$PATH"
        self.build(f"mkdir no-rust; ln -s /bin/false no-rust/cargo; ln -s /bin/false no-rust/rustc; cp -R '{ROOT}/tests/cmake' .")

    def build(self, script: str) -> str:
        """Runs a script as the packager, who has Rust."""
        command = ["timeout", str(PATIENCE_S), "bash", "-e", "-o", "pipefail", "-c", script]
        run = subprocess.run(command, cwd=self.home, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        self.assertEqual(run.returncode, 0, f"{script}\n{run.stdout}{run.stderr}")
        return run.stdout

    def use(self, script: str) -> str:
        return self.build(f"{self.profile}\n{script}")

    def assert_works(self, prefix: str, pages: str) -> None:
        self.use(f"grep -q Permission {pages}/LICENSE-MIT; test -s {pages}/LICENSE-APACHE; test -s {pages}/docs/promises.md")
        self.use(f"mpicc -O2 {pages}/examples/tidal/*.c -lm -o tidal")
        self.assertIn(f"libmpi_abi.so.1 => {self.home / prefix}/", self.use("ldd tidal"))
        launchers = "mpiexec -n 4", "mpirun -np 4", "shoal run --layout 3,1 --"
        digests = [re.findall(r"^digest +(\w+)", self.use(f"{launcher} ./tidal"), re.MULTILINE)[0] for launcher in launchers]
        self.assertEqual(digests, digests[:1] * len(launchers))
        flags = f"$(PKG_CONFIG_PATH=$PWD/{prefix}/lib/pkgconfig pkg-config --cflags --libs mpi-c)"
        for compilation in "mpicxx cmake/count.c", "mpifort cmake/count.f90", f"cc cmake/count.c {flags}":
            self.assertEqual(self.use(f"{compilation} -o count; mpiexec -n 2 ./count").count("2 ranks under Shoal"), 2)
        self.use("cmake -S cmake -B built; cmake --build built; ctest --test-dir built --no-tests=error --output-on-failure")
        self.assert_finds_its_launcher(prefix)

    def assert_finds_its_launcher(self, prefix: str) -> None:
        """Under another launcher, the library starts `shoal witness` from its own tree."""
        hydra = f"'{ROOT}/build/mpich/bin/mpiexec.hydra' -env SHOAL_NODE a ./count : -env SHOAL_NODE b ./count"
        started = self.use(f"strace --follow-forks --trace=execve --successful-only --string-limit=500 {hydra} 2>&1")
        self.assertIn(f'"{self.home / prefix}/bin/shoal", "witness"', started)

    def assert_gives_mpi4py(self, pages: str) -> None:
        """The example needs `shoal_checkpoint` too, and an mpi4py that reaches Shoal's own calls."""
        self.use(f"export CFLAGS=-O0; {GET_MPI4PY}; pip install numpy")
        ring = f"shoal run --layout 3x2 --spares 2 {{}} -- python {pages}/examples/python/ring.py"
        undisturbed = self.use(ring.format(""))
        self.assertTrue(undisturbed)
        self.assertEqual(self.use(ring.format("--fault kill:node=1@1s")), undisturbed)

    def assert_runs_on_glibc_2_28(self, prefix: str, pages: str) -> None:
        """The launcher, both libraries and the model run under that version's own loader."""
        sysroot = ROOT / "build/sysroot"
        old = sysroot / "x86_64-conda-linux-gnu/sysroot/lib64"
        loader = f"'{old}/ld-linux-x86-64.so.2'"
        flags = f"-Wl,--dynamic-linker={loader},--no-as-needed -lmpi_fortran -lm"
        self.use(f"SHOAL_CC='{sysroot}/wrapper/cc' mpicc -O2 {pages}/examples/tidal/*.c {flags} -o old")
        self.use(f"cp {prefix}/bin/shoal shoal; '{ROOT}/build/wheel-tools/bin/patchelf' --set-interpreter {loader} shoal")
        run = f"LD_BIND_NOW=1 LD_LIBRARY_PATH='{old}:{sysroot}/lib' ./shoal run --layout 3,1 -- ./old"
        self.assertIn("digest", self.use(run))

    def load_module(self, folder: str) -> None:
        self.profile += f'\neval "$(MODULEPATH=$PWD/{folder} modulecmd bash load shoal)"'

    def make_python(self) -> None:
        self.build("python3 -m venv python")
        self.profile += "\n. python/bin/activate"

    def test_the_wheel(self) -> None:
        self.make_python()
        self.use(f"pip install --no-index '{ROOT}'/build/packages/*-manylinux_*.whl")
        self.use("test -s python/share/man/man1/shoal.1; grep -q rustix python/share/doc/shoal/THIRD-PARTY-LICENSES")
        self.assert_works("python", "python/share/doc/shoal")
        self.assert_runs_on_glibc_2_28("python", "python/share/doc/shoal")
        self.assert_gives_mpi4py("python/share/doc/shoal")
        self.assertEqual(self.use("pip uninstall --quiet --yes shoal-mpi; find python -type f -path '*shoal*'"), "")

    def test_the_debian_package(self) -> None:
        self.use(f"dpkg-deb --extract '{ROOT}'/build/packages/*.deb .")
        self.use("test -s usr/share/man/man1/shoal.1.gz; grep -q rustix usr/share/doc/shoal-mpi/THIRD-PARTY-LICENSES")
        self.use("usr/bin/shoal --version")
        self.make_python()
        self.load_module("usr/share/modules/modulefiles")
        self.assert_works("usr/lib/shoal", "usr/share/doc/shoal-mpi")
        self.assert_runs_on_glibc_2_28("usr/lib/shoal", "usr/share/doc/shoal-mpi")
        self.assert_gives_mpi4py("usr/share/doc/shoal-mpi")

    def test_the_module_of_a_tree_that_has_been_moved(self) -> None:
        self.build(f"make -C '{ROOT}' install PREFIX=$PWD/first; mv first moved")
        self.load_module("moved/share/modulefiles")
        self.assert_works("moved", "moved/share/doc/shoal")

    def test_a_git_url(self) -> None:
        """This builds the last commit afresh."""
        self.make_python()
        self.build(f"python/bin/pip install 'git+{ROOT.as_uri()}@'$(git -C '{ROOT}' rev-parse HEAD)")
        self.assert_works("python", "python/share/doc/shoal")


if __name__ == "__main__":
    unittest.main()
