#!/usr/bin/env python3
"""Times a transpose on hosts with one shaped interface each, and with two. It needs root.

Hosts are the network namespaces of tests/network, and the program is the testbed's `tidal`. The rate is low, so that the
links set the pace and not the cores.
"""

import argparse
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(ROOT / "tests/network"))
import rig  # noqa: E402

# For each network, whether a second interface shares the subnet of the first. None if there is no second.
NETWORKS = {"one interface": None, "two, on two subnets": False, "two, on one subnet": True}
LEAST_SPEEDUP = 1.8
PATIENCE_S = 300


def transpose_seconds(args, program, shares_subnet):
    network = rig.Network(args.hosts)
    if shares_subnet is not None:
        network.add_rail(shares_subnet)
    shape = ["root", "tbf", "rate", f"{args.mbit}mbit", "burst", "96kb", "limit", "4mb"]
    for host in network.hosts:
        for rail in range(len(network.rails)):
            rig.run("tc", "qdisc", "add", "dev", rig.port(host, rail), *shape)
            rig.run(*network.on(host, "tc", "qdisc", "add", "dev", f"eth{rail}", *shape))
    # Start-up measures one connection, and so one interface.
    machine = f"SHOAL_MACHINE=link={args.mbit * len(network.rails)}mbit"
    launchers = []
    for host in network.hosts:
        options = [*network.machine_options(host), "--layout", f"1x{args.ranks}"]
        command = ["env", machine, args.prefix / "bin/shoal", "run", *options, "--", program, 10, args.mib, 3]
        launchers.append(subprocess.Popen(network.named(host, *command), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE))
    output = launchers[0].communicate(timeout=PATIENCE_S)[0].decode()
    assert not any(launcher.wait(PATIENCE_S) for launcher in launchers), f"the job failed: {output}"
    return float(re.findall(r"transpose seconds=(\S+)", output)[0])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", type=lambda text: Path(text).resolve(), help="where Shoal is installed")
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--ranks", type=int, default=4, help="on each host")
    parser.add_argument("--mbit", type=int, default=200, help="each interface's rate, each way")
    parser.add_argument("--mib", type=int, default=12, help="what each rank sends")
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    if rig.obstacle():
        sys.exit(rig.obstacle())
    runs: dict[str, list[float]] = {name: [] for name in NETWORKS}
    with tempfile.TemporaryDirectory() as folder:
        program = Path(folder) / "tidal"
        rig.run(args.prefix / "bin/mpicc", "-O2", ROOT / "bench/testbed/programs/tidal.c", "-o", program)
        for _ in range(args.repeats):
            for name, shares_subnet in NETWORKS.items():
                runs[name].append(rig.isolated(transpose_seconds, args, program, shares_subnet))
    medians = [statistics.median(seconds) for seconds in runs.values()]
    for (name, seconds), median in zip(runs.items(), medians):
        print(f"{name:20} median_s={median:.3f} speedup={medians[0] / median:.2f} runs_s={','.join(map(str, seconds))}")
    return medians[0] / max(medians[1:]) < LEAST_SPEEDUP


if __name__ == "__main__":
    sys.exit(main())
