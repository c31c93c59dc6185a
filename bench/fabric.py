#!/usr/bin/env python3
"""Times Shoal beside MPICH, both on the `shm` provider of MPICH's libfabric, which stands in for a fast network.

Run `make all hydra` first. The nodes are emulated, and each rank takes a core of its own, so 4x4 needs 16.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
# Puts each rank on one of the cores that it may use, under either launcher.
PIN = """import os, sys
os.sched_setaffinity(0, [sorted(os.sched_getaffinity(0))[int(os.environ["PMI_RANK"])]])
os.execv(sys.argv[1], sys.argv[1:])"""


def launcher(library: str, prefix: Path, nodes: int, ranks: int) -> list[str]:
    if library == "shoal":
        return [f"{prefix}/bin/shoal", "run", "--layout", f"{nodes}x{ranks}", "--bind-to", "none", "--"]
    cliques = [f"MPIR_CVAR_NUM_CLIQUES={nodes}", "MPIR_CVAR_CLIQUES_BY_BLOCK=1"]
    return ["env", "MPIR_CVAR_CH4_NETMOD=ofi", *cliques, f"{prefix}/bin/mpiexec.hydra", "-n", str(nodes * ranks)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layouts", nargs="*", default=["2x1", "4x4"], metavar="NODESxRANKS")
    parser.add_argument("--runs", type=int, default=3, help="of each library, in turn")
    parser.add_argument("--shoal", type=Path, default=REPOSITORY / "build/prefix")
    parser.add_argument("--mpich", type=Path, default=REPOSITORY / "build/mpich")
    options = parser.parse_args()
    prefixes = {"shoal": options.shoal.resolve(), "mpich": options.mpich.resolve()}
    settings = {"SHOAL_TRANSPORT": "ofi:shm", "FI_PROVIDER": "shm", "LD_LIBRARY_PATH": f"{prefixes['mpich']}/lib/mpich"}
    print(f"{'us':26}{'Shoal':>26}{'MPICH':>26}   Shoal's median over MPICH's")
    with tempfile.TemporaryDirectory() as folder:
        for library, prefix in prefixes.items():
            subprocess.run([f"{prefix}/bin/mpicc", "-O2", REPOSITORY / "bench/fabric.c", "-o", f"{folder}/{library}"], check=True)
        for layout in options.layouts:
            nodes, ranks = map(int, layout.split("x"))
            if nodes < 2 or nodes * ranks > len(os.sched_getaffinity(0)):
                parser.error(f"{layout} needs at least two nodes, and a core for each rank")
            times: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
            for library in [*prefixes] * options.runs:
                command = [*launcher(library, prefixes[library], nodes, ranks), "python3", "-c", PIN, f"{folder}/{library}"]
                output = subprocess.run(command, env=os.environ | settings, check=True, stdout=subprocess.PIPE, text=True)
                for name, size, time in map(str.split, output.stdout.splitlines()):
                    times[f"{layout} {name} {size} B"][library].append(float(time))
            for row, found in times.items():
                cells = "".join(f"  {' '.join(f'{time:.5g}' for time in found[library]):>24}" for library in prefixes)
                print(
                    f"{row:26}{cells}   {statistics.median(found['shoal']) / statistics.median(found['mpich']):.2f}", flush=True
                )


if __name__ == "__main__":
    main()
