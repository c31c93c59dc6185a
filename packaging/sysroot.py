"""sysroot.py FOLDER: installs glibc 2.28 from conda-forge there, and a `cc` in FOLDER/wrapper that uses it."""

import asyncio
import shlex
import shutil
import sys
from pathlib import Path

import rattler

# The system's own libgcc_s needs a newer glibc.
PACKAGES = ["sysroot_linux-64 2.28.*", "libgcc"]


async def install(folder: Path) -> None:
    packages = await rattler.solve(["conda-forge"], PACKAGES, virtual_packages=rattler.VirtualPackage.detect())
    await rattler.install(packages, folder, cache_dir=folder / "cache", show_progress=False)


def main(folder: Path) -> None:
    asyncio.run(install(folder))
    root = folder / "x86_64-conda-linux-gnu/sysroot"
    # GCC looks beside itself, and so in the system's own glibc, before it looks in a sysroot. -B comes first.
    # It still finds the system's libgcc_s, whose needs do not matter.
    command = [shutil.which("cc") or sys.exit("there is no cc"), f"--sysroot={root}", f"-B{root}/usr/lib64"]
    command.append("-Wl,--allow-shlib-undefined")
    wrapper = folder / "wrapper/cc"
    wrapper.parent.mkdir(exist_ok=True)
    wrapper.write_text(f'#!/bin/sh\nexec {shlex.join(command)} "$@"\n')
    wrapper.chmod(0o755)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
