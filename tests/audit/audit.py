"""Runs seeded fault scenarios, several at a time, and checks their records. The records of failures are kept."""

import argparse
import json
import os
import re
import shlex
import shutil
import sys
import time
from collections import Counter
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, wait
from pathlib import Path
from types import SimpleNamespace

import checks
import machines
import script_checks
import storage_checks
import team_checks
from history import History
from scenarios import FIRST_KERNEL_SEED, FIRST_TEAM_SEED, Scenario

sys.path.append(str(Path(__file__).resolve().parents[1] / "network"))
import rig  # noqa: E402

BUILD = Path(__file__).resolve().parents[2] / "build"
HANG_S = 90
RANKS_PER_CORE = 10
RANK_BYTES = 100 << 20
# How many ordinary ranks one counts for that transposes, or that is in all teams.
HEAVY_WEIGHT = 4
TRANSPOSE_BYTES = 48 << 20
OWN_DISK = Path(__file__).resolve().parent / "storage/own_disk.sh"
# The kinds of run: which program makes the record, what reads it, and which module judges it.
WORKLOAD = SimpleNamespace(program="audit-workload", history=History, judge=checks)
SCRIPT = SimpleNamespace(program="audit-player", history=script_checks.ScriptHistory, judge=script_checks)
STORAGE = SimpleNamespace(program="audit-storage", history=storage_checks.StorageHistory, judge=storage_checks)


def kind_of(scenario: Scenario) -> SimpleNamespace:
    return SCRIPT if scenario.script else STORAGE if "stores" in scenario.settings else WORKLOAD


def leftovers(directory):
    """This job's processes that still run, and its files that are still in /dev/shm."""
    left = []
    for record in directory.glob("*.jsonl"):
        process = Path("/proc", record.name.split(".")[1], "cmdline")
        try:
            left += [str(process.parent)] if bytes(directory) in process.read_bytes() else []
        except OSError:
            pass
        left += filter(os.path.exists, re.findall(r'"path":"(.*?)"', record.read_text()))
    return left


def record(scenario, directory):
    """Runs the job, and adds its command, its output and how it ended to the ranks' records."""
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    programs = str(BUILD / "prefix/bin/shoal"), str(BUILD / kind_of(scenario).program)
    if scenario.script:
        scenario.script.write(directory)
    network = rig.Network(scenario.nodes) if scenario.on_kernel else None
    if network:
        commands = list(machines.commands_on_hosts(scenario, network, *programs, directory))
    elif scenario.hydra:
        commands = [[str(BUILD / "mpich/bin/mpiexec.hydra"), *scenario.hydra, programs[1], str(directory)]]
    else:
        commands = list(machines.commands(scenario, *programs, directory)) or [scenario.command(*programs, str(directory))]
    if scenario.settings.get("stores") == "files":
        commands = [["unshare", "--map-root-user", "--mount", str(OWN_DISK), str(directory), *commands[0]]]
    assignments = "".join(f"{name}={value} " for name, value in scenario.environment.items())
    (directory / "command").write_text(" &\n".join(assignments + shlex.join(command) for command in commands) + "\n")
    with open(directory / "output", "a") as output:
        ending = machines.run(scenario, commands, directory, output, HANG_S, network)
    ending |= {"hung": ending["status"] is None, "at_s": time.monotonic(), "left": leftovers(directory)}
    (directory / "ending.json").write_text(json.dumps(ending))


def hit_a_transpose(history):
    transposes = (
        call
        for group in history.groups.values()
        for call in group.named("alltoall")
        if 8 * call.count * group.size >= TRANSPOSE_BYTES
    )
    return any(call.entry_s < fault.at_s < call.exit_s for call in transposes for fault in history.faults)


def audit(seed, keep):
    scenario, directory = Scenario(seed), BUILD / "audit" / str(seed)
    if scenario.on_kernel:
        try:
            rig.isolated(record, scenario, directory)
        except RuntimeError as error:
            print(f"seed {seed} ({scenario.family}) was not checked: {error}", flush=True)
            return SimpleNamespace(seed=seed, counts={"runs with violations": 1}, error_s=0, crash_s=0, recovery_s=0)
    else:
        record(scenario, directory)
    kind = kind_of(scenario)
    judge, history = kind.judge, kind.history(scenario, directory)
    has_teams = seed >= FIRST_TEAM_SEED and kind is WORKLOAD
    violations = checks.violations(history, judge.CHECKS + (team_checks.CHECKS if has_teams else []))
    calls = [call for group in history.groups.values() for call in group.calls]
    counts = {
        "runs": 1,
        "runs with a fault": bool(history.faults),
        "with a hardship": bool(history.hardships or {"--loss", "--packets"} & set(scenario.options)),
        "on the kernel's network": scenario.on_kernel,
        "with 64 ranks a node": scenario.layout.endswith("x64"),
        "inside a 48 MiB transpose": hit_a_transpose(history),
        "calls": len(calls),
        "errors": sum(bool(call.error) for call in calls),
        "runs with violations": bool(violations),
    }
    if violations:
        lines = [f"seed {seed} ({scenario.family}): {(directory / 'command').read_text().strip()}"]
        if scenario.on_kernel:
            lines = [f"seed {seed} ({scenario.family}): {scenario.layout} {scenario.faults} {scenario.settings}"]
        lines += [f"  at {at_ms} ms: {method}{arguments}" for at_ms, _, method, arguments in scenario.acts[:4]]
        lines += [f"  {name}, {len(found)} times: {found[0]}" for name, found in violations.items()]
        print("\n".join(lines), flush=True)
    elif not keep:
        shutil.rmtree(directory)
    error_s, crash_s = judge.slowest_error_s(history), checks.slowest_crash_s(history)
    recovery_s = judge.slowest_recovery_s(history)
    return SimpleNamespace(seed=seed, counts=counts, error_s=error_s, crash_s=crash_s, recovery_s=recovery_s)


def weight(seed):
    scenario = Scenario(seed)
    is_heavy = "transpose" in scenario.settings or "," in scenario.settings.get("teams", "")
    return scenario.ranks * (HEAVY_WEIGHT if is_heavy else 1)


def capacity():
    """How many ranks may run at once. Most of a run is spent asleep, waiting for silence to be noticed."""
    available_bytes = 1024 * int(re.findall(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())[0])
    return min(RANKS_PER_CORE * max(len(os.sched_getaffinity(0)), 4), available_bytes // RANK_BYTES)


def audit_all(seeds, keep):
    room, results = capacity(), []
    running: dict[Future, int] = {}
    with ProcessPoolExecutor(max(1, min(len(seeds), room // 5))) as pool:
        # Heaviest first: a heavy run would otherwise wait for the machine to drain.
        for seed in sorted(seeds, key=weight, reverse=True):
            while running and sum(running.values()) + weight(seed) > room:
                for done in wait(running, return_when=FIRST_COMPLETED).done:
                    results.append(done.result())
                    del running[done]
            running[pool.submit(audit, seed, keep)] = weight(seed)
        return results + [future.result() for future in running]


def seed_range(text):
    first, _, end = text.partition("..")
    return range(int(first), int(end or int(first) + 1))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", nargs="+", type=seed_range, help="a seed, or FIRST..END without END")
    parser.add_argument("--keep", action="store_true", help="keep the records of runs that pass too")
    arguments = parser.parse_args()
    seeds = sorted(set().union(*arguments.seeds))
    if seeds[-1] >= FIRST_KERNEL_SEED and rig.obstacle():
        print(
            f"SKIPPED the {sum(seed >= FIRST_KERNEL_SEED for seed in seeds)} seeds from {FIRST_KERNEL_SEED} on: {rig.obstacle()}"
        )
        seeds = [seed for seed in seeds if seed < FIRST_KERNEL_SEED]
    if not seeds:
        return 0
    results = audit_all(seeds, arguments.keep)

    counts: Counter[str] = Counter()
    for result in results:
        counts.update(result.counts)
    print(", ".join(f"{count:d} {name}" for name, count in counts.items()))
    error, crash = max(results, key=lambda run: run.error_s), max(results, key=lambda run: run.crash_s)
    print(f"slowest error: {error.error_s:.2f} s (seed {error.seed}), of {checks.ERROR_LIMIT_S} s allowed")
    print(f"slowest report of a crash: {crash.crash_s:.3f} s (seed {crash.seed}), of {checks.CRASH_LIMIT_S} s allowed")
    recovery = max(results, key=lambda run: run.recovery_s)
    print(f"slowest agreement: {recovery.recovery_s:.2f} s (seed {recovery.seed}), of {checks.RECOVERY_LIMIT_S} s allowed")
    return 1 if counts["runs with violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
