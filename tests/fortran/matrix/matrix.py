#!/usr/bin/env python3
"""Builds and runs a Fortran program for each form of buffer, binding, call, set of flags and way to build.

A cell fails if it gives wrong data, crashes, or is refused where its form has no such limit.
Wrong data or a crash is excused only in a build without the plug-in, and only if the buffer also fails with no MPI at all.
FC names the compiler: the gfortran that built the tree, or one such as flang.
"""

import argparse
import hashlib
import os
import re
import shlex
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cells import CALLS, FC, FLAGS, IS_GFORTRAN, Cell, all_cells
from forms import BUFFERS

THINGS = (Path(__file__).parent / "things.f90").read_text()
# Shoal's two, and what gfortran says itself of a buffer that it cannot pass.
REFUSALS = [
    r"^shoal: MPI_\w+: ",
    r"Error: in \w+, gfortran may pass",
    "Error: There is no specific subroutine for the generic .mpi_",
    "Error: .*[Ee]xplicit interface",
    "Error: .*(assumed-type dummy|vector subscripts|argument list function|Fortran 2018: Assumed type)",
    "Error: Assumed-type actual argument",
    r"error: Semantic errors in cell\.f90",
]
SCRATCH = tempfile.TemporaryDirectory()
# The words before a cell's source, and after it.
Command = tuple[list[str], list[str]]
WITHOUT_MPI: Command = [FC, *["-fallow-argument-mismatch"] * IS_GFORTRAN], ["../plain.o", "-o", "cell"]


def cmake_command(prefix: Path, compiler: str, targets: str) -> Command:
    """What CMake runs for a project with these targets. Asking once saves seconds for each cell."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "cell.f90").touch()
        (folder / "CMakeLists.txt").write_text(
            "cmake_minimum_required(VERSION 3.13)\nproject(cell C Fortran)\nfind_package(MPI REQUIRED)\n"
            f"add_executable(cell cell.f90)\ntarget_link_libraries(cell {targets})\n"
        )
        options = [f"-DMPI_HOME={prefix}", f"-DCMAKE_Fortran_COMPILER={compiler}"]
        subprocess.run(["cmake", *options, "."], cwd=folder, check=True, stdout=subprocess.DEVNULL)
        flags = re.findall(r"^Fortran_\w+ = (.*)", (folder / "CMakeFiles/cell.dir/flags.make").read_text(), re.MULTILINE)
        link = shlex.split((folder / "CMakeFiles/cell.dir/link.txt").read_text())
        return [compiler, *shlex.split(" ".join(flags))], [word for word in link[1:] if not word.endswith("cell.f90.o")]


def command(prefix: Path, build: str) -> Command:
    mpifort, output = str(prefix / "bin/mpifort"), ["-o", "cell"]
    if build.startswith("cmake"):
        targets = "MPI::MPI_C MPI::MPI_Fortran" if build == "cmake-c-first" else "MPI::MPI_Fortran MPI::MPI_C"
        return cmake_command(prefix, mpifort if build == "cmake-mpifort" else FC, targets)
    if build == "pkg-config":
        flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", prefix / "lib/pkgconfig/mpi-fort.pc"], text=True)
        return [FC], shlex.split(flags) + output
    if build == "by-hand":
        libraries = [f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lmpi_fortran", "-lmpi_abi"]
        return [FC, "-fallow-argument-mismatch", f"-I{prefix}/include"], libraries + output
    return [mpifort], (["-lgfortran"] if build == "lgfortran" else []) + output


def outcome(cell: Cell, source: str, words: Command) -> tuple[str, str]:
    """One of right, refused, uncompiled, wrong and crashed, with what was printed."""
    with tempfile.TemporaryDirectory(dir=SCRATCH.name) as folder:
        (Path(folder) / "cell.f90").write_text(THINGS + source)
        for step in [*words[0], "-w", *FLAGS[cell.flags].split(), "cell.f90", *words[1]], ["./cell"]:
            run = subprocess.run(step, cwd=folder, capture_output=True, text=True, errors="replace", timeout=300, check=False)
            if run.returncode != 0:
                break
    if "wrong" in run.stdout:
        return "wrong", ""
    if run.returncode == 0 and run.stdout == "right\n":
        return "right", ""
    is_beyond_compiler = not IS_GFORTRAN and "not yet implemented" in run.stderr
    if is_beyond_compiler or ("internal compiler error" in run.stderr and cell.crashes_gfortran()):
        return "uncompiled", ""
    refusal = re.search(f"({'|'.join(REFUSALS)}).*", run.stderr, re.MULTILINE)
    return ("refused", refusal[0]) if refusal and run.returncode != 0 else ("crashed", " ".join(run.stderr.split())[:200])


def is_right_without_mpi(cell: Cell) -> bool:
    """A cell of kinds asks what MPI_REAL means, which has no sense without MPI."""
    return cell.form in BUFFERS and outcome(cell, cell.source_without_mpi(), WITHOUT_MPI)[0] == "right"


def judge(cell: Cell, words: Command) -> tuple[bool, str, str]:
    """Whether the cell passes, and its outcome."""
    result, text = outcome(cell, cell.source(), words)
    if result in ("right", "uncompiled"):
        return True, result, text
    if result == "refused":
        return cell.may_be_refused(), result, text
    return cell.is_unseen() and not is_right_without_mpi(cell), result, text


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", type=Path, help="an installed tree")
    parser.add_argument("pattern", nargs="?", default="", help="a regular expression for form/binding/call/flags/build")
    parser.add_argument("--sample", type=int, help="only so many cells of each form, always the same")
    parser.add_argument("--axes", type=int, default=1, help="sample each combination of so many leading axes, not each form")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--verbose", action="store_true", help="print every cell, as for comparing two trees")
    parser.add_argument("--source", action="store_true", help="print the first cell's program")
    arguments = parser.parse_args()

    groups: dict[tuple[str, ...], list[Cell]] = {}
    for cell in sorted(all_cells(), key=lambda cell: (cell.form, hashlib.sha256(str(cell).encode()).digest())):
        if re.search(arguments.pattern, str(cell)):
            groups.setdefault(tuple(str(cell).split("/")[: arguments.axes]), []).append(cell)
    cells = [cell for group in groups.values() for cell in group[: arguments.sample]]
    if not cells:
        parser.error("no cell matches")
    if arguments.source:
        print(THINGS + cells[0].source())
        return 0

    os.environ["SHOAL_FC"] = FC
    subprocess.run(["cc", "-c", Path(__file__).resolve().with_name("plain.c")], cwd=SCRATCH.name, check=True)
    commands = {build: command(arguments.prefix.resolve(), build) for build in {cell.build for cell in cells}}
    totals: Counter[str] = Counter()
    with ThreadPoolExecutor(arguments.jobs) as pool:
        controls = [Cell("column", "mpi", call, "none", "mpifort") for call in CALLS]
        assert all(pool.map(is_right_without_mpi, controls)), "plain.c fails on a plain buffer, so it would excuse any cell"
        verdicts = pool.map(lambda cell: judge(cell, commands[cell.build]), cells)
        for cell, (holds, result, text) in zip(cells, verdicts, strict=True):
            totals["FAILED" if not holds else "unseen" if result in ("wrong", "crashed") else result] += 1
            if arguments.verbose or not holds:
                print("ok" if holds else "FAILED", cell, result, text, flush=True)
    print(", ".join(f"{count} {result}" for result, count in totals.most_common()))
    return 1 if totals["FAILED"] else 0


if __name__ == "__main__":
    sys.exit(main())
