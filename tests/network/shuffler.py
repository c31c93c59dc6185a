"""shuffler.py HOSTS LONGEST_MS COPIES PROTOCOL...: sends each packet that enters the switch on again, after random delays.

The rig starts it. Whether the original passes too is the firewall's affair."""

import heapq
import random
import select
import socket
import sys
import time

ALL_PROTOCOLS, PACKET_OPTIONS, WITH_OFFLOAD_HEADER, IGNORE_OUTGOING = 3, 263, 15, 23
# A frame comes behind a header that says which checksum the sender has left unfinished.
ADDRESSEE, ETHER_TYPE, PROTOCOL = slice(14, 16), slice(22, 24), 33
MOST_HELD = 50000


def tap(host):
    port = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK)
    port.setsockopt(PACKET_OPTIONS, WITH_OFFLOAD_HEADER, 1)
    port.setsockopt(PACKET_OPTIONS, IGNORE_OUTGOING, 1)
    port.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    port.bind((f"port{host}", ALL_PROTOCOLS))
    return port


def main(hosts, longest_ms, copies, *protocols):
    ports = [tap(host) for host in range(hosts)]
    held: list[tuple[float, bytes]] = []
    print(flush=True)
    while True:
        for port in select.select(ports, [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
            frame = port.recv(1 << 16)
            if frame[ETHER_TYPE] == b"\x08\x00" and frame[PROTOCOL] in protocols and len(held) < MOST_HELD:
                for _ in range(copies):
                    heapq.heappush(held, (time.monotonic() + random.uniform(0, longest_ms / 1000), frame))
        while held and held[0][0] <= time.monotonic():
            frame = heapq.heappop(held)[1]
            try:
                ports[int.from_bytes(frame[ADDRESSEE], "big")].send(frame)
            except OSError:
                pass  # As a full queue would lose it.


main(*map(int, sys.argv[1:]))
