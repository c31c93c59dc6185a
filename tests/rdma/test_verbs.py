#!/usr/bin/env python3
"""tests/programs/fabric.c on libfabric's verbs provider, between two guests with soft-RoCE. It shows nothing of speed."""

import re
import shlex
import unittest

import guests

# `job NAME RANKS_ON_GUEST_0 RANKS_ON_GUEST_1 CASE...` prints a job's output between its name and the adapter's count of packets.
PRELUDE = """
umask 077
echo 'known only to two guests' > /run/secret
# On a busy machine a guest's link can measure 1 Mbit/s, and a transpose that is planned for that takes minutes.
export SHOAL_MACHINE=link=50mbit
packets() { cat /sys/class/infiniband/rxe0/ports/1/hw_counters/rcvd_pkts; }
job() {
    name=$1 ranks=$((GUEST ? $3 : $2)) before=$(packets)
    shift 3
    echo "job $name"
    $WRAPPER build/prefix/bin/shoal run --machines 2 --machine $GUEST --rendezvous 192.0.2.1:7000 \\
        --secret-file /run/secret --job $name -n $ranks -- build/fabric "$@" 2>&1
    echo "packets $(($(packets) - before))"
}
"""
# Of 4 KiB each: what one leg's transpose brings to each guest of a job of 3 and 2 ranks.
LEG_PACKETS = 3 * 2 * 400_000 // 4096
BLOCK_ROCE = "nft 'table ip wall { chain input { type filter hook input priority 0; iif eth0 udp dport 4791 drop; }; }'"


def run(script: str) -> dict[str, str]:
    """What both guests have printed for each job."""
    outputs: dict[str, str] = {}
    for console in guests.run(PRELUDE + script):
        for name, text in re.findall(r"^job (\S+)\n(.*?)(?=^job |\Z)", console, re.MULTILINE | re.DOTALL):
            outputs[name] = outputs.get(name, "") + text
    print(*(f"\n== {name}\n{text}" for name, text in outputs.items()))
    return outputs


def numbers(label: str, text: str) -> list[int]:
    return [int(number) for number in re.findall(rf"{label}\s+(\d+)", text)]


class Verbs(unittest.TestCase):
    def assert_passed(self, output: str, ranks: int) -> None:
        self.assertEqual(sorted(map(int, re.findall(rf"rank (\d+) of {ranks} passed", output))), list(range(ranks)), output)

    def assert_passed_by_rdma(self, output: str, ranks: int, legs: int) -> None:
        self.assert_passed(output, ranks)
        self.assertNotIn("TCP", output)
        self.assertGreater(numbers("packets", output)[0], legs * LEG_PACKETS)

    def assert_recovers(self, fault: str, survivors: int) -> None:
        output = run(f"FAULT={shlex.quote(fault)} job fault 3 2 recovers {survivors}")["fault"]
        self.assert_passed_by_rdma(output, survivors, legs=3)

    def test_the_default_is_rdma_and_gives_the_digest_of_tcp(self) -> None:
        outputs = run("unset SHOAL_MACHINE; job rdma 3 2 main_job; SHOAL_TRANSPORT=tcp job tcp 3 2 main_job")
        self.assert_passed_by_rdma(outputs["rdma"], 5, legs=3)
        self.assert_passed(outputs["tcp"], 5)
        self.assertLess(max(numbers("packets", outputs["tcp"])), LEG_PACKETS / 10)
        self.assertEqual(re.findall(r"digest \w+", outputs["rdma"])[0], re.findall(r"digest \w+", outputs["tcp"])[0])

    def test_a_killed_rank(self) -> None:
        self.assert_recovers("kill -KILL $PPID", survivors=4)

    def test_a_paused_rank(self) -> None:
        self.assert_recovers("kill -STOP $PPID; sleep 15; kill -CONT $PPID", survivors=4)

    def test_a_cut(self) -> None:
        # Starting `ip` would take a guest a second or two, which would count against the error.
        down = "read flags < /sys/class/net/eth0/flags; echo $((flags & ~1)) > /sys/class/net/eth0/flags"
        self.assert_recovers(f"{down}; (sleep 25; ip link set eth0 up) > /dev/null 2>&1 &", survivors=3)

    def test_a_broken_rdma_path_falls_back_to_tcp(self) -> None:
        output = run(f"FAULT={shlex.quote(BLOCK_ROCE)} job fault 3 2 main_job")["fault"]
        self.assert_passed(output, 5)
        self.assertIn("RDMA is stuck on the link between nodes guest0 and guest1, so data now goes by TCP", output)

    def test_adapters_that_do_not_reach_each_other_mean_tcp_and_one_line(self) -> None:
        output = run(f"[ $GUEST = 0 ] || {BLOCK_ROCE}; job blocked 3 2 main_job")["blocked"]
        self.assert_passed(output, 5)
        self.assertRegex(output, "the job uses TCP, because .* test messages by RDMA do not pass")
        self.assertEqual(output.count("TCP"), 1)

    def test_poisoned_buffers_and_children(self) -> None:
        outputs = run("job poison 3 2 poisoned_buffers 3; job children 3 2 children 3")
        self.assert_passed_by_rdma(outputs["poison"], 5, legs=3)
        self.assert_passed_by_rdma(outputs["children"], 5, legs=6)

    def test_pinned_memory_grows_with_neither_peers_nor_messages(self) -> None:
        output = run("echo job devices; [ $GUEST = 1 ] || target/debug/examples/device_memory")["devices"]
        self.assertIn("256 devices", output)
        self.assertEqual(len(set(numbers("VmPin:", output))), 1)
        self.assertLessEqual(64 * numbers("VmPin:", output)[0], 256 << 10)
        self.assertLessEqual(max(numbers("RssAnon:", output)), 8 << 10)

    @unittest.expectedFailure
    def test_a_rank_stays_within_its_budget_of_private_memory(self) -> None:
        self.assertLessEqual(max(numbers("RssAnon:", run("job memory 1 1 memory")["memory"]), default=0), 4096)

    def test_too_low_a_limit_on_locked_memory_means_tcp_and_one_line(self) -> None:
        enough, low = (f"WRAPPER='setpriv --bounding-set -ipc_lock prlimit --memlock={size}'" for size in (8 << 20, 64 << 10))
        outputs = run(f"{enough} job enough 1 1 main_job; [ $GUEST = 0 ] || {low}; job low 3 2 main_job")
        self.assert_passed_by_rdma(outputs["enough"], 2, legs=0)
        self.assert_passed(outputs["low"], 5)
        self.assertEqual(len(re.findall("uses TCP, because rank 3 on node guest1 .* lock only 64 KiB", outputs["low"])), 1)


if __name__ == "__main__":
    unittest.main()
