#!/usr/bin/env python3
"""table.py DIR...: where the time went, as Markdown. Each DIR is one machine's, as watch.py and leg.c or bare.py left it."""

import json
import sys
from bisect import bisect
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

Record = dict[str, Any]
STATES = ["user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen"]
ACTIVITIES = ["computing", "halos", "allreduce", "transpose"]


def read(path: Path) -> list[Record]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[round(share * (len(values) - 1))]


@dataclass
class Machine:
    name: str
    ranks: list[Record]
    samples: list[Record]

    def of(self, phase: str) -> list[Record]:
        return [rank for rank in self.ranks if rank["phase"] == phase]

    def ended(self, phase: str) -> float:
        return max(rank["ended"] for rank in self.of(phase))

    def counter(self, name: str, time: float) -> float:
        after = min(max(bisect(self.samples, time, key=lambda sample: sample["time"]), 1), len(self.samples) - 1)
        a, b = self.samples[after - 1], self.samples[after]
        return a[name] + (b[name] - a[name]) * (time - a["time"]) / (b["time"] - a["time"])

    def growth(self, name: str, span: tuple[float, float]) -> float:
        return self.counter(name, span[1]) - self.counter(name, span[0])

    def share(self, name: str, span: tuple[float, float]) -> float:
        return self.growth(name, span) / sum(self.growth(state, span) for state in STATES)


def phase_column(machines: list[Machine], phase: str) -> dict[str, str]:
    began = quantile([min(rank["began"] for rank in machine.of(phase)) for machine in machines], 0.5)
    ends = [machine.ended(phase) - began for machine in machines]
    half, most, last = (quantile(ends, share) for share in (0.5, 0.9, 1))
    span = (began, began + most)
    ranks = [rank for machine in machines for rank in machine.of(phase)]

    def cores(*names: str, among: list[Machine] = machines) -> str:
        return f"{fmean(sum(machine.share(name, span) for name in names) for machine in among):.0%}"

    def rate(name: str) -> float:
        return fmean(machine.growth(name, span) for machine in machines) / most

    column = {
        "Half, 90% and all of the machines had finished, s": f"{half:.1f}, {most:.1f}, {last:.1f}",
        "The long tail, s": f"{last - most:.1f}",
        "Cores up to the 90%: in programs; in the kernel": f"{cores('user', 'nice')}; {cores('system', 'irq', 'softirq')}",
        "Of all the cores' time, in processes outside the job": cores("others"),
        "Cores idle; waiting for a disk; taken by the host": f"{cores('idle')}; {cores('disk')}; {cores('stolen')}",
        "A machine sent, Mbit/s; packets a second": f"{rate('tx_bytes') * 8e-6:,.0f}; {rate('tx_packets'):,.0f}",
    }
    if any(any(rank["passed"]) for rank in ranks):
        for key, label in ("passed", "A rank's seconds"), ("on_core", "Of those, on a core"):
            means = map(fmean, zip(*(rank[key] for rank in ranks)))
            column[f"{label}: {', '.join(ACTIVITIES)}"] = ", ".join(f"{mean:.3g}" for mean in means)
    tail = [machine for machine, end in zip(machines, ends) if end >= most]
    column["The last tenth's cores: idle; taken by the host"] = f"{cores('idle', among=tail)}; {cores('stolen', among=tail)}"
    stolen = [machine.share("stolen", span) for machine in machines]
    column["Taken by the host: from the median machine, and the worst"] = f"{quantile(stolen, 0.5):.0%}, {max(stolen):.0%}"
    return column


def print_steps(machines: list[Machine], steps: list[Record]) -> None:
    home = {rank["rank"]: machine.name for machine in machines for rank in machine.ranks}
    print("\n| Steps | How many | Typical, ms | Slowest 1%, ms | The last rank's wait, ms | The worst tenth of machines last |")
    print("|---|--:|--:|--:|--:|--:|")
    for beside, label in enumerate(["With no transpose in flight", "Beside one"]):
        if chosen := [step for step in steps if step["beside"] == beside]:
            typical, slowest = (quantile([step["seconds"] for step in chosen], share) * 1e3 for share in (0.5, 0.99))
            wait = quantile([step["least_wait"] for step in chosen], 0.5) * 1e3
            last = Counter(home[step["last"]] for step in chosen).most_common(max(1, len(machines) // 10))
            worst = sum(count for _, count in last) / len(chosen)
            print(f"| {label} | {len(chosen)} | {typical:.1f} | {slowest:.1f} | {wait:.1f} | {worst:.0%} |")


def main() -> None:
    directories = [Path(name) for name in sys.argv[1:]]
    machines = [Machine(str(each), read(each / "ranks"), read(each / "machine")) for each in directories]
    columns = {phase: phase_column(machines, phase) for phase in dict.fromkeys(rank["phase"] for rank in machines[0].ranks)}
    print(f"| {len(machines)} machines | {' | '.join(columns)} |\n|---|{'--:|' * len(columns)}")
    for row in max(columns.values(), key=len):
        print(f"| {row} | {' | '.join(column.get(row, '') for column in columns.values())} |")
    if steps := [step for each in directories for step in read(each / "steps")]:
        print_steps(machines, steps)


if __name__ == "__main__":
    main()
