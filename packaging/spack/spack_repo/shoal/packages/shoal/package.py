"""Shoal for Spack 1.x, as an `mpi`: `spack repo add packaging/spack/spack_repo/shoal`, and then `spack install shoal`."""

from pathlib import Path

from spack.package import EnvironmentModifications, Spec, depends_on, join_path, license, provides, version
from spack_repo.builtin.build_systems.makefile import MakefilePackage


class Shoal(MakefilePackage):
    """An MPI library with exact results and errors within 10 seconds. Its build fetches crates from crates.io."""

    # No release is published, so it is built from the clone that has this file.
    git = Path(__file__).resolve().parents[6].as_uri()

    license("MIT OR Apache-2.0")
    version("main", branch="main")

    provides("mpi@:5.0")
    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("fortran", type="build")
    depends_on("rust@1.90:", type="build")

    @property
    def build_targets(self) -> list[str]:
        # Any other compiler gets its modules from mpifort, on first use.
        return [f"GFORTRAN={self['fortran'].fortran}"] if self.spec["fortran"].name == "gcc" else []

    @property
    def install_targets(self) -> list[str]:
        return ["install", f"PREFIX={self.prefix}", *self.build_targets]

    def setup_run_environment(self, env: EnvironmentModifications) -> None:
        for name, compiler in ("CC", self["c"].cc), ("CXX", self["cxx"].cxx), ("FC", self["fortran"].fortran):
            env.set(f"SHOAL_{name}", compiler)
        env.prepend_path("PYTHONPATH", join_path(self.prefix.lib, "python"))

    def setup_dependent_build_environment(self, env: EnvironmentModifications, dependent_spec: Spec) -> None:
        self.setup_run_environment(env)

    def setup_dependent_package(self, module: object, dependent_spec: Spec) -> None:
        self.spec.mpicc = join_path(self.prefix.bin, "mpicc")
        self.spec.mpicxx = join_path(self.prefix.bin, "mpicxx")
        self.spec.mpifc = self.spec.mpif77 = join_path(self.prefix.bin, "mpifort")
