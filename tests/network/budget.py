#!/usr/bin/env python3
"""Measures control traffic on the wire, and fails if a node sends or is sent more than its budget.

Every rank but one waits in barriers, so the job has no data to send, and every IP packet counts as control traffic.
"""

import argparse
import itertools
import os
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor

import rig
from job import BUILD, START_S, Job

BUDGET = 200  # Packets a second, each way.
# What the live view of `shoal status` asks each node in a second. Its own node sends all of those.
QUESTIONS = 15
FLOOD = 100 * BUDGET
WINDOW_S = 5
# An error may add "a few" packets for each node of the job, once.
PACKETS_A_NODE_FOR_AN_ERROR = 5
# The barriers' own frames are on their way for this long at most.
SETTLE_S = 3
# Long enough for a whole window after the error, too.
WATCH_S = 16
SAMPLE_S = 0.25


def watch_status(network, host):
    """The live view, which needs a terminal."""
    live = "import pty, sys; pty.spawn([sys.argv[1], 'status'])"
    view = network.on(host, sys.executable, "-c", live, BUILD / "prefix/bin/shoal")
    subprocess.Popen(view, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)


CONDITIONS = {
    "healthy": lambda network, victim: None,
    "slow": lambda network, victim: network.throttle(victim, "500kbit", queue="500ms"),
    "watched": watch_status,
    "frozen": lambda network, victim: network.freeze([victim]),
    "off": lambda network, victim: network.power_off([victim]),
}
FAILURES = ("frozen", "off")


def start(nodes, ranks_each, trial, event, count):
    job = Job(nodes, ranks_each, trial, before_launch=rig.Network.fix_arp)
    if not job.wait_until(lambda: len(job.events(event)) >= count, START_S):
        raise RuntimeError(f"{trial} on {nodes}x{ranks_each} did not start: {job.events('error')[:1]} {job.output()[-1000:]}")
    time.sleep(SETTLE_S)
    return job


def sample(network):
    """Counts with the times before and after they were read."""
    return time.monotonic(), network.counts(), time.monotonic()


def busiest_window(samples, name):
    """Packets a second, in the shortest windows that surely span WINDOW_S."""
    rates = [0]
    for index, (before_s, first, after_s) in enumerate(samples):
        if last := next((later for later in samples[index:] if later[0] - after_s >= WINDOW_S), None):
            rates.append((last[1][name] - first[name]) / ((last[0] + last[2] - before_s - after_s) / 2))
    return max(rates)


def watch_stall(nodes, ranks_each, communicators, condition, victim):
    """Each node's busiest window, sending and being sent, and how many ranks got an error."""
    job = start(nodes, ranks_each, f"stall {communicators}", "stalled", nodes * ranks_each - 1)
    network = job.network
    for way, field in ("sent", "saddr"), ("received", "daddr"):
        network.count({f"{way}{host}": f"ip {field} {rig.address(host)}" for host in network.hosts})
    samples = [sample(network)]
    CONDITIONS[condition](network, victim)
    while samples[-1][0] - samples[0][0] < WATCH_S:
        time.sleep(SAMPLE_S)
        samples.append(sample(network))
    sent, received = ([busiest_window(samples, f"{way}{host}") for host in network.hosts] for way in ("sent", "received"))
    return sent, received, len(job.events("error"))


def watch_steps(nodes, ranks_each):
    network = start(nodes, ranks_each, "step", "stepping", nodes * ranks_each).network
    network.count({"everything": "ether type ip", "datagrams": f"udp length != {rig.STEP_DATAGRAM_BYTES}"})
    samples = [sample(network)]
    time.sleep(WINDOW_S)
    samples.append(sample(network))
    return [busiest_window(samples, name) / nodes for name in ("everything", "datagrams")]


def judge(nodes, ranks_each, condition, victim, sent, received, errors):
    allowed = BUDGET
    allowed += PACKETS_A_NODE_FOR_AN_ERROR * nodes / WINDOW_S if condition in FAILURES else 0
    # The last rank is in no barrier.
    waiting = (nodes - 1) * ranks_each - (victim != nodes - 1)
    faults = ["OVER BUDGET"] if max(sent + received) > allowed else []
    if errors != (waiting if condition in FAILURES else 0):
        faults.append("ERRORS MISSING" if condition in FAILURES else "FALSE ALARM")
    return allowed, ", ".join(faults)


def numbers(text):
    return [int(word) for word in text.split(",")]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--nodes", type=int, default=8, help="hosts in the job")
    parser.add_argument("--ranks", type=numbers, default="1,64", help="ranks on each node")
    parser.add_argument("--communicators", type=numbers, default="1,1000", help="how many are stalled")
    parser.add_argument("--conditions", type=lambda text: text.split(","), default=",".join(CONDITIONS), help="of the victim")
    parser.add_argument("--victim", type=int, default=0, help="the node that is slow, frozen or off, or runs shoal status")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 16), help="runs at once")
    options = parser.parse_args()
    if rig.obstacle():
        return f"Not measured: {rig.obstacle()}"

    nodes, victim, broken = options.nodes, options.victim, False
    row = "{:>12} {:>8} {:>8} {:>10} {:>13} {:>10} {:>13} {:>8} {:>7}  {}".format
    print(f"Packets a second in each node's busiest {WINDOW_S} s, on {nodes} nodes. The victim is node {victim}.")
    print(
        row("ranks a node", "stalled", "victim", "most sent", "most received", "by victim", "to victim", "allowed", "errors", "")
    )
    with ProcessPoolExecutor(options.jobs) as pool:
        for ranks_each, communicators in itertools.product(options.ranks, options.communicators):
            cases = [(ranks_each, communicators, condition) for condition in options.conditions]
            runs = [pool.submit(rig.isolated, watch_stall, nodes, *case, victim) for case in cases]
            most = 0
            for case, run in zip(cases, runs):
                sent, received, errors = run.result()
                at_victim = sent[victim], received[victim]
                if case[2] == "watched":
                    sent[victim], received[victim] = (rate - QUESTIONS * nodes for rate in at_victim)
                allowed, faults = judge(nodes, ranks_each, case[2], victim, sent, received, errors)
                rates = (f"{rate:.0f}" for rate in (max(sent), max(received), *at_victim, allowed))
                print(row(*case, *rates, errors, faults), flush=True)
                broken, most = broken or bool(faults), max(most, *sent)
            if most > FLOOD:
                return "Stopped: at that rate a larger job would bring this machine to a halt."
    for ranks_each in options.ranks:
        packets, datagrams = rig.isolated(watch_steps, nodes, ranks_each)
        print(f"Stepping at {nodes}x{ranks_each}, a node sends {packets:.0f} packets a second;", end=" ")
        print(f"{datagrams:.1f} of them ({datagrams / max(packets, 1):.3%}) are datagrams.")
    return broken


if __name__ == "__main__":
    sys.exit(main())
