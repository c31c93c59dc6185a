#!/usr/bin/env python3
"""Queues that are full, of callers or of the job's own packets. None of that is a fault."""

import subprocess
import sys
import unittest

import rig
from job import Job
from test_faults import JobTest


class Callers(JobTest):
    def test_machines_meet_although_the_rendezvous_drops_every_plain_dial(self):
        """So does a queue that a stranger's flood keeps full."""
        match = f"tcp dport {rig.RENDEZVOUS_PORT} tcp option md5sig missing"
        self.run_job(3, 1, "legs", lambda network: None, before_launch=lambda network: network.drop(match))
        self.assert_finishers(range(3))

    def test_all_who_may_dial_a_stopped_rank_find_room_although_queues_are_short(self):
        # They fall to the queues by chance, and a real dial would try again. Half of them overflow none.
        ranks, callers, queue_length = 24, 24, 12
        dial = "import socket, sys; print(len([socket.create_connection(sys.argv[1:3], 3) for _ in range(int(sys.argv[3]))]))"

        def answered():
            shorten = f"echo {queue_length} > /proc/sys/net/core/somaxconn"
            job = Job(2, ranks // 2, "serve", lambda network: rig.run(*network.on(0, "sh", "-c", shorten)))
            assert job.wait_until((job.directory / "ready").exists, 120), job.output()
            job.network.freeze([0])
            rows = rig.run(*job.network.on(0, "ss", "--no-header", "--listening", "--numeric", "--tcp")).splitlines()
            port = next(port for row in rows if (port := row.split()[3].rsplit(":")[-1]) != str(rig.RENDEZVOUS_PORT))
            command = job.network.on(1, sys.executable, "-c", dial, rig.address(0), port, callers)
            return subprocess.run(command, capture_output=True, text=True).stdout.strip()

        self.assertEqual(rig.isolated(answered), str(callers))


if __name__ == "__main__":
    unittest.main()
