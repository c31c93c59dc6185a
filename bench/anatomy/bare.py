#!/usr/bin/env python3
"""bare.py DIR INDEX PORT MIB HOST...: the network's own limit. Each host sends MIB to the others, in equal parts, over bare TCP.

Start it on all hosts. It copies, checks and sorts nothing, and waits for nobody, so no transpose can be much faster.
It listens on its own host's address, and adds a line to DIR/ranks as leg.c does."""

import json
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

STREAMS = 8
START_EVERY_S = 10


def drain(connection: socket.socket) -> None:
    room = bytearray(1 << 20)
    with connection:
        while connection.recv_into(room):
            pass


def main() -> None:
    directory, *numbers = sys.argv[1:5]
    index, port, mib = map(int, numbers)
    hosts = sys.argv[5:]
    peers = hosts[index + 1 :] + hosts[:index]
    part = bytes((mib << 20) // len(peers))

    def send(host: str) -> None:
        with socket.create_connection((host, port)) as connection:
            connection.sendall(part)
            connection.shutdown(socket.SHUT_WR)
            connection.recv(1)  # It ends once the peer has read all.

    with socket.create_server((hosts[index], port), backlog=len(hosts)) as server:
        # All begin at the same round time, which is at least one period away.
        time.sleep(2 * START_EVERY_S - time.time() % START_EVERY_S)
        began = time.time()
        with ThreadPoolExecutor(STREAMS) as senders, ThreadPoolExecutor(len(peers)) as receivers:
            work = [senders.submit(send, host) for host in peers]
            work += [receivers.submit(drain, server.accept()[0]) for _ in peers]
            for each in work:
                each.result()
    line = {"phase": "bare TCP", "rank": index, "began": began, "ended": time.time(), "passed": [0] * 4, "on_core": [0] * 4}
    with Path(directory, "ranks").open("a") as ranks:
        print(json.dumps(line), file=ranks)


if __name__ == "__main__":
    main()
