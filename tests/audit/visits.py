"""What somebody does to a running job from outside. Each visit returns what it saw, for the record of the ending."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING, Any

from hunts import hunt  # noqa: F401

if TYPE_CHECKING:
    from scenarios import Scenario

STUCK_S = 2.5
PESTER_S = 2
LISTENING = {"tcp": "0A", "udp": "07"}


def ask_status(scenario, launcher, directory):
    time.sleep(scenario.at_ms / 1000 + STUCK_S)
    asked_s = time.monotonic()
    answer = subprocess.run([launcher.args[0], "status", "--once", str(launcher.pid)], capture_output=True, text=True)
    return {"verdict": (answer.stdout or answer.stderr).partition("\n")[0], "verdict_s": time.monotonic() - asked_s}


def bring_a_node(scenario: "Scenario", launcher: Any, directory: Path) -> dict[str, int]:
    time.sleep(scenario.at_ms / 1000)
    options = ["--join", "--join-dir", str(directory / "join"), "-n", str(max(scenario.sizes))]
    command = ["timeout", "80", *launcher.args[:2], *options, *launcher.args[launcher.args.index("--") :]]
    with open(directory / "output", "a") as output:
        return {"newcomer_status": subprocess.call(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output)}


def listeners(protocol):
    """From each listening socket's name to its port."""
    rows = [line.split() for line in Path("/proc/net", protocol).read_text().splitlines()[1:]]
    return {f"socket:[{row[9]}]": int(row[1][-4:], 16) for row in rows if row[3] == LISTENING[protocol]}


def ports_of(pid, listening):
    inodes = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        try:
            inodes.add(os.readlink(descriptor))
        except FileNotFoundError:
            pass
    return sorted({listening[inode] for inode in inodes & listening.keys()})


def thread_counts(pids):
    return {len(os.listdir(f"/proc/{pid}/task")) for pid in pids}


def pester(scenario, launcher, directory):
    """Sends random bytes to each rank's port and its agent's on the loopback interface, and leaves connections half open.

    The job goes on until this is over, so that the ports are still its own."""
    pids = [int(record.name.split(".")[1]) for record in directory.glob("*.jsonl")]
    listening, bound = listeners("tcp"), listeners("udp")
    ports = {pid: ports_of(pid, listening) for pid in pids}
    agent_ports = {port: ports_of(pid, bound)[0] for pid in pids for port in ports[pid]}
    threads = thread_counts(pids)
    until_s, answers = time.monotonic() + PESTER_S, 0
    calls: list[socket.socket] = []
    with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
        while time.monotonic() < until_s and len(calls) < 500:
            address = "127.0.0.1", scenario.random.choice(sum(ports.values(), []))
            agent = "127.0.0.1", agent_ports[address[1]]
            for _ in range(20):
                datagrams.sendto(scenario.random.randbytes(1 << scenario.random.randrange(12)), agent)
            try:
                calls.append(socket.create_connection(address, timeout=1))
                calls[-1].send(scenario.random.randbytes(scenario.random.choice([0, 1, 20, 64, 4000])))
            except OSError:
                pass
            time.sleep(0.002)
        try:
            answers = len(datagrams.recv(1, socket.MSG_DONTWAIT))
        except BlockingIOError:
            pass
    threads = sorted(threads | thread_counts(pids))
    for call in calls:
        call.close()
    (directory / "visited").touch()
    return {"threads": threads, "ports": max(map(len, ports.values())), "strangers": len(calls), "answers": answers}


def family(pid):
    children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True, text=True).stdout
    return [pid, *(each for child in children.split() for each in family(int(child)))]


def signal_all(scenario, launcher, directory):
    """Once every rank has made a call, and so has its handlers."""
    while launcher.poll() is None and not all('"enter"' in path.read_text() for path in directory.glob("*.jsonl")):
        time.sleep(0.01)
    for pid in family(launcher.pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, getattr(signal, scenario.settings["signal"]))
    return {}


def family_at_once(pid):
    """Quicker than `family`, so that one signal can follow another closely."""
    try:
        children = [child for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]
    except OSError:
        return []
    return [pid, *(each for child in children for each in family_at_once(int(child)))]


def send_signals(scenario, launcher, directory):
    """As a batch system does, it lists the processes anew for each signal."""
    while launcher.poll() is None and not all('"enter"' in path.read_text() for path in directory.glob("*.jsonl")):
        time.sleep(0.01)
    for wait_ms, number, whom in scenario.signals:
        time.sleep(wait_ms / 1000)
        pids = [launcher.pid] if whom == "launcher" else family_at_once(launcher.pid)
        for pid in reversed(pids) if whom == "all, the launcher last" else pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
    (directory / "visited").touch()
    return {}


def let_a_stranger_in(scenario, launcher, directory):
    command = [
        "ip",
        "netns",
        "exec",
        "host0",
        sys.executable,
        Path(__file__).with_name("stranger.py"),
        scenario.settings["stranger"],
    ]
    output = subprocess.Popen(command, stdout=subprocess.PIPE).stdout
    if not (output and output.readline()):
        raise RuntimeError("the stranger did not start")
    return {}
