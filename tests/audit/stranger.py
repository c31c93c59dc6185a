"""Another user of a host in the kernel's network. It has no secret and no privilege, and ends with the run.

It hands every abstract socket a descriptor that takes an hour to close, and takes each TCP port that the job lets go of.
"""

import array  # noqa: F401 (send_fds would load it later, perhaps from where this user may not read)
import contextlib
import os
import socket
import struct
import sys
import time
from pathlib import Path

NOBODY = 65534
kept: list[socket.socket] = []


def slow_to_close():
    listener = socket.create_server(("127.0.0.1", 0))
    stream = socket.create_connection(listener.getsockname())
    kept.append(listener)
    with contextlib.suppress(BlockingIOError):
        while True:
            stream.send(bytes(65536), socket.MSG_DONTWAIT)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
    return stream


def rows(table):
    return [line.split() for line in Path("/proc/net", table).read_text().splitlines()[1:]]


def post_descriptor(kind, name):
    """In a child, since the last close may be this side's."""
    if os.fork():
        return
    with contextlib.suppress(OSError):
        sender, stream = socket.socket(socket.AF_UNIX, kind), slow_to_close()
        sender.connect("\0" + name[1:])
        socket.send_fds(sender, [b"x"], [stream.fileno()])
        stream.close()
    time.sleep(3600)


def take_port(address):
    """With a full queue, so that the kernel answers nobody there."""
    with contextlib.suppress(OSError):
        kept.append(socket.create_server(address, backlog=0))
        for _ in range(3):
            kept.append(socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
            kept[-1].connect_ex(address)


def addresses(table):
    locals_ = (row[1].split(":") for row in rows(table) if table == "udp" or row[3] == "0A")
    return {(socket.inet_ntoa(bytes.fromhex(ip)[::-1]), int(port, 16)) for ip, port in locals_}


def main():
    "".encode("idna")  # Loads the codec while its file can still be read.
    os.setgroups([])
    os.setgid(NOBODY)
    os.setuid(NOBODY)
    wanted = addresses("udp") | addresses("tcp")
    if sys.argv[1] == "descriptors":
        for kind, name in {(int(row[4], 16), row[7]) for row in rows("unix") if row[7:] and row[7].startswith("@")}:
            post_descriptor(kind, name)
    print("here", flush=True)
    while True:
        for address in wanted:
            take_port(address)
        time.sleep(0.02)


if __name__ == "__main__":
    main()
