#!/usr/bin/env python3
"""uneven.py MACHINE MACHINES [NODES [MOST]]: this machine's --layout, for NODES (1,000) nodes of 1 to MOST (64) ranks."""

import random
import sys


def layout(machine, machines, nodes=1000, most=64):
    """Every machine draws the same sizes, and takes its own stretch of them."""
    draw = random.Random(nodes)
    sizes = [draw.randint(1, most) for _ in range(nodes)]
    own = sizes[machine * nodes // machines : (machine + 1) * nodes // machines]
    return f"1x{own[0]}" if len(own) == 1 else ",".join(map(str, own))


if __name__ == "__main__":
    print(layout(*map(int, sys.argv[1:])))
