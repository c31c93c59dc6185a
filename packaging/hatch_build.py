"""Fills the wheel with an installed Shoal, which pip unpacks at the top of the Python environment."""

import shutil
import subprocess
import sysconfig
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

# `shoal` acts as mpiexec if it is called by that name.
LAUNCHER = '#!/bin/bash\nexec -a "$0" "$(dirname "$(readlink -f "$0")")/shoal" "$@"\n'


def replace_link(link: Path, target: Path) -> None:
    """A wheel cannot hold symbolic links. A script stands in for one where that saves a large copy."""
    link.unlink()
    if target.name == "shoal":
        link.write_text(LAUNCHER)
        link.chmod(0o755)
    elif link.suffix == ".so" and target.suffix != ".so":
        link.write_text(f"INPUT({target.name})\n")
    else:
        shutil.copy(target, link)


class InstalledTree(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        tree = Path(self.root, "build/wheel/tree")
        subprocess.run(["make", tree.relative_to(self.root)], cwd=self.root, check=True)
        for link, target in [(path, path.resolve()) for path in tree.rglob("*") if path.is_symlink()]:
            replace_link(link, target)
        # Binary wheels such as mpi4py's look for MPICH's library in the environment's own lib.
        for name in "libmpi.so.12", "libmpifort.so.12":
            shutil.copy(tree / "lib/mpich" / name, tree / "lib")
        # auditwheel replaces this platform by the oldest manylinux that the binaries run on.
        build_data["tag"] = "py3-none-" + sysconfig.get_platform().replace("-", "_")
        build_data["pure_python"] = False
        build_data["shared_data"] = {str(folder): folder.name for folder in tree.iterdir()}
