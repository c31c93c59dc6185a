#!/usr/bin/env python3
"""Tells what the flight recorder costs a call: runs calls.c in turn with a library that records and one that does not."""

import argparse
import os
import subprocess
import tempfile
from pathlib import Path

BENCH = Path(__file__).resolve().parent


def timings_ns(program, library):
    """One run's figures."""
    environment = os.environ | {"LD_PRELOAD": str(library.resolve())}
    output = subprocess.run([program], env=environment, stdout=subprocess.PIPE, text=True, check=True).stdout
    return {name: float(figure) for name, figure in (line.split(" call_ns=") for line in output.splitlines())}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", type=Path, help="where Shoal is installed")
    parser.add_argument("unrecorded", type=Path, help="the library as built with the feature of that name")
    parser.add_argument("--runs", type=int, default=9, help="of each library, of which the best counts")
    args = parser.parse_args()
    libraries = args.unrecorded, args.prefix / "lib/libmpi_abi.so.1"
    with tempfile.TemporaryDirectory() as folder:
        program = Path(folder) / "calls"
        subprocess.run([args.prefix / "bin/mpicc", "-O2", BENCH / "calls.c", "-o", program], check=True)
        turns = [[timings_ns(program, library) for library in libraries] for _ in range(args.runs)]
    print(f"{'ns a call':24}{'without':>8}{'with':>8}{'cost':>8}")
    for name in turns[0][0]:
        without_ns, with_ns = (min(run[name] for run in runs) for runs in zip(*turns))
        print(f"{name:24}{without_ns:8.1f}{with_ns:8.1f}{with_ns - without_ns:8.1f}")


if __name__ == "__main__":
    main()
