"""Runs a scenario under one launcher for each of its machines, and loses one of them if it says so.

On the kernel's network each machine is a host of the rig, and faults come from outside.
"""

import os
import subprocess
import time
import uuid

import visits

PORT = 7000
POLL_S = 0.01


def commands(scenario, shoal, workload, directory):
    secret = directory / "secret"
    secret.touch(mode=0o600)
    secret.write_bytes(os.urandom(32))
    # A loopback address of this process's own, so that runs side by side do not meet.
    host = ".".join(map(str, (127, *(os.getpid() + (1 << 16)).to_bytes(3, "big"))))
    name = uuid.uuid4().hex
    for index, layout in enumerate(scenario.machines):
        command = scenario.command(shoal, workload, str(directory), layout)
        command[2:2] = ["--machines", str(len(scenario.machines)), "--machine", str(index), "--job", name]
        command[2:2] = ["--rendezvous", f"{host}:{PORT}", "--secret-file", str(secret), "--rendezvous-deadline", "30s"]
        yield command


def commands_on_hosts(scenario, network, shoal, workload, directory):
    for host, layout in enumerate(scenario.machines):
        command = scenario.command(shoal, workload, str(directory), layout)
        command[2:2] = network.machine_options(host)
        yield network.named(host, *command)


def act(scenario, network, directory, output):
    """A fault is stamped before it is applied, and its end afterwards, so that no slowness here excuses the library's."""
    began_s = time.monotonic()
    for at_ms, fault, method, arguments in sorted(scenario.acts, key=lambda act: act[0]):
        time.sleep(max(0, began_s + at_ms / 1000 - time.monotonic()))
        before_s = time.monotonic()
        getattr(network, method)(*arguments)
        at_s = time.monotonic() if fault.startswith(("heal", "resume")) else before_s
        print(f"fault {fault}@{at_ms}ms applied at {at_s}: {method}{arguments}", file=output, flush=True)
    (directory / "acted").touch()


def await_start(scenario, directory, deadline_s):
    def has_joined(record):
        with open(record) as lines:
            return '"joined"' in lines.read(1000)

    while sum(map(has_joined, directory.glob("*.jsonl"))) < scenario.ranks and time.monotonic() < deadline_s:
        time.sleep(POLL_S)


def status_of(launcher, deadline_s):
    try:
        return launcher.wait(max(0, deadline_s - time.monotonic()))
    except subprocess.TimeoutExpired:
        launcher.kill()
        launcher.wait()
        return None


def run(scenario, commands, directory, output, limit_s, network=None):
    """How the job ended. Its status is the first that is not 0, or None after a hang."""
    environment = os.environ | scenario.environment

    def launch(command):
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, env=environment)

    deadline_s, launchers = time.monotonic() + limit_s, list(map(launch, commands))
    ending: dict[str, object] = {}
    if scenario.visit:
        await_start(scenario, directory, deadline_s)
        ending |= getattr(visits, scenario.visit)(scenario, launchers[0], directory)
    if network:
        await_start(scenario, directory, deadline_s)
        act(scenario, network, directory, output)
        launchers = [launcher for host, launcher in enumerate(launchers) if host not in network.unplugged]
    if scenario.lost_machine is not None:
        await_start(scenario, directory, deadline_s)
        time.sleep(scenario.at_ms / 1000)
        lost, lost_s = launchers.pop(scenario.lost_machine), time.monotonic()
        lost.kill()
        lost.wait()
        print(f"fault kill:node={scenario.lost_machine}@{scenario.at_ms}ms applied at {lost_s}", file=output, flush=True)
        if scenario.restarts_machine:
            ending["restarted_status"] = status_of(launch(commands[scenario.lost_machine]), deadline_s)
            ending["restarted_s"] = time.monotonic() - lost_s
    statuses = [status_of(launcher, deadline_s) for launcher in launchers]
    if network:
        hosts = (f"host{host}" for host in range(len(commands)) if host not in network.unplugged)
        ending["host_statuses"] = dict(zip(hosts, statuses, strict=False))
    if scenario.emptied_machine is not None:
        ending["emptied_status"] = statuses.pop(scenario.emptied_machine)
    return ending | {"status": None if None in statuses else next(filter(None, statuses), 0)}
