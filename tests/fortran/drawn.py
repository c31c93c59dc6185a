#!/usr/bin/env python3
"""Draws declarations, sections and ways of calling from a seed, and holds what arrives against the compiler's own copy.

The plug-in chooses descriptors file by file, so a file has only a few drawn routines, and most also have a pointer buffer.
Every form is one that the manual allows, so a refusal fails too.
"""

import argparse
import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CELLS = 240
# Each has the declarations of x, and the statements that give it its memory. `target` has twice as many cells.
ARRAYS = {
    "explicit": ("integer, asynchronous :: x({shape})", ""),
    "allocatable": ("integer, allocatable, asynchronous :: x({colons})", "allocate (x({shape}))"),
    "packed": ("integer, allocatable, save, asynchronous :: x(:)", "x = pack(target, mod(target, 2) == 0)"),
    "pointer": ("integer, pointer, asynchronous :: x({colons})", "x({bounds}) => target(:{cells})"),
    "strided pointer": ("integer, pointer, asynchronous :: x(:)", "x => target(::2)"),
    "renamed pointer": ("", "x => target(::2)"),
    "dummy": ("", ""),
}
# The first module's x is renamed, and has the name that the second's allocatable array has.
MODULES = """module ice
  integer, pointer, asynchronous :: heat(:)
end module
module sea
  integer, allocatable :: heat(:)
end module
"""
SELF = "0, 0, MPI_COMM_SELF"
RECEIVE = f"call MPI_Irecv(got, n, MPI_INTEGER, {SELF}, request, e)"
WAIT = "call MPI_Wait(request, MPI_STATUS_IGNORE, e)"
# Each leaves in `got` what `copy` has. The last two write the section, and then read it back.
WAYS = {
    "send": [RECEIVE, f"call MPI_Send(BUFFER, n, MPI_INTEGER, {SELF}, e)", WAIT],
    "allreduce": ["call MPI_Allreduce(BUFFER, got, n, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, e)"],
    "isend": [
        f"call MPI_Isend(BUFFER, n, MPI_INTEGER, {SELF}, request, e)",
        f"call MPI_Recv(got, n, MPI_INTEGER, {SELF}, MPI_STATUS_IGNORE, e)",
        WAIT,
    ],
    "procedure pointer": ["send => MPI_Send", RECEIVE, f"call send(BUFFER, n, MPI_INTEGER, {SELF}, e)", WAIT],
    "handed on": [RECEIVE, "call send_by(MPI_Send, BUFFER)", WAIT],
    "gather": ["copy = -copy", "call MPI_Gather(copy, n, MPI_INTEGER, BUFFER, n, MPI_INTEGER, 0, MPI_COMM_SELF, e)", "KEEP"],
    "irecv": [
        "copy = -copy",
        f"call MPI_Irecv(BUFFER, n, MPI_INTEGER, {SELF}, request, e)",
        f"call MPI_Send(copy, n, MPI_INTEGER, {SELF}, e)",
        WAIT,
        "KEEP",
    ],
}
# The callee of "handed on", whose file has a pointer buffer too.
HELPER = f"""module helper
  use mpi
  implicit none
  private
  public send_by
contains
  subroutine send_by(send, x)
    procedure(MPI_Send) :: send
    integer :: x(..), e
    integer, pointer :: own(:)
    allocate (own(1), source=0)
    call MPI_Bcast(own, 1, MPI_INTEGER, 0, MPI_COMM_SELF, e)
    call send(x, size(x), MPI_INTEGER, {SELF}, e)
  end subroutine
end module
"""


def subscript(rng: random.Random, extent: int) -> str:
    stride, first = rng.choice([1, 2, 3, 9, 10, 11, 12, 100]), rng.randint(1, 5)
    return rng.choice([":", f"::{stride}", f"::{stride}", f"{first}:", f"{first}:{extent}:{stride}", f"{extent}:1:-{stride}"])


def routine(rng: random.Random, name: str, way: str) -> str:
    array = rng.choice([*ARRAYS, "allocatable", "allocatable"])
    declaration, setup = ARRAYS[array]
    extents = rng.choice([[CELLS], [12, 20]]) if "{" in declaration else [CELLS]
    words = {"shape": ", ".join(map(str, extents)), "colons": ", ".join(":" for _ in extents), "cells": CELLS}
    words["bounds"] = ", ".join(f"1:{it}" for it in extents)
    buffer = rng.choice(["x", f"x({', '.join(subscript(rng, it) for it in extents)})"])
    calls = "\n    ".join(WAYS[way]).replace("KEEP", "got(:n) = reshape(BUFFER, [n])").replace("BUFFER", buffer)
    return f"""subroutine {name}
  use mpi
  {"use helper" * (way == "handed on")}
  {"use ice, x => heat; use sea" * (array == "renamed pointer")}
  implicit none
  integer, target, save :: target({2 * CELLS})
  integer :: i
  {declaration.format(**words)}
  target = [(i, i=1, size(target))]
  {setup.format(**words)}
  call move({"target(::2)" * (array == "dummy")})
contains
  subroutine move({"x" * (array == "dummy")})
    {"integer, asynchronous :: x(:)" * (array == "dummy")}
    {"procedure(MPI_Send), pointer :: send" * (way == "procedure pointer")}
    integer, asynchronous :: copy({CELLS}), got({CELLS})
    integer :: n, request, e
    {"x = reshape(target, shape(x))" * (array in ("explicit", "allocatable"))}
    n = size({buffer})
    copy(:n) = reshape({buffer}, [n])
    {calls}
    if (any(got(:n) /= copy(:n))) print *, 'wrong in {name}: {way} of {buffer}, {array}'
  end subroutine
end subroutine
"""


def source(rng: random.Random, name: str) -> str:
    way = rng.choice(list(WAYS))
    ways = [way, rng.choice([way, "send", rng.choice(list(WAYS))])]
    pointer = "call MPI_Bcast(own, 1, MPI_INTEGER, 0, MPI_COMM_SELF, e)" * (rng.random() < 0.8)
    return "".join(routine(rng, f"{name}_{at}", it) for at, it in enumerate(ways)) + (
        f"subroutine {name}\n  use mpi\n  integer, pointer :: own(:)\n  integer :: e\n  allocate (own(1), source=0)\n"
        f"  {pointer}\n  call {name}_0\n  call {name}_1\nend subroutine\n"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", type=lambda it: Path(it).resolve())
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--files", type=int, default=40)
    parser.add_argument("--jobs", type=int, default=3)
    options = parser.parse_args()
    rng, names = random.Random(options.seed), [f"drawn{it}" for it in range(options.files)]
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(options.jobs) as pool:

        def run(tool: str, *words: str) -> str:
            command = [str(options.prefix / "bin" / tool), *words]
            return subprocess.run(command, cwd=folder, check=True, stdout=subprocess.PIPE, text=True, timeout=300).stdout

        def compile_file(name: str, text: str, level: str = "-O0") -> None:
            (Path(folder) / f"{name}.f90").write_text(text)
            run("mpifort", level, "-c", f"{name}.f90")

        compile_file("modules", MODULES)
        compile_file("helper", HELPER)
        calls = "".join(f"call {name}\n" for name in names)
        compile_file("main", f"use mpi\ncall MPI_Init(i)\n{calls}call MPI_Finalize(i)\nprint '(a)', 'done'\nend\n")
        drawn = [(name, source(rng, name), rng.choice(["-O0", "-O2"])) for name in names]
        list(pool.map(lambda it: compile_file(*it), drawn))
        run("mpifort", *(f"{name}.o" for name in ["modules", "helper", "main", *names]))
        said = run("mpiexec", "-n", "1", "./a.out")
    if said != "done\n":
        raise SystemExit(f"seed {options.seed}:\n{said}")


if __name__ == "__main__":
    main()
