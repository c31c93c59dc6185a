"""What each call should return, as the digest that workload/data.h takes of it."""

import functools
import math
import struct

LANES = 13
STRIDE = 0x1E3779B97F
CANONICAL_NAN = 0x7FF8 << 48
WORD = 2**64 - 1


def mix(x):
    x = (x + 0x9E3779B97F4A7C15) & WORD
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & WORD
    x = (x ^ x >> 27) * 0x94D049BB133111EB & WORD
    return x ^ x >> 31


def blocks(seed, count, pairs):
    """The digest of one block of `count` words for each (sender, receiver), end to end."""
    sum_i, sum_squares = count * (count - 1) // 2, (count - 1) * count * (2 * count - 1) // 6
    total = 0
    for index, (sender, receiver) in enumerate(pairs):
        first, position = mix(seed + (sender << 16) + receiver) >> 2, index * count + 1
        total += first * (position * count + sum_i) + STRIDE * (position * sum_i + sum_squares)
    return total


def operand(seed, rank, lane):
    random = mix(seed + (rank << 16) + lane)
    fraction, scale = random & 0x800FFFFFFFFFFFFF, random >> 52 & 63
    if lane == 3:
        bits = fraction
    elif lane == 4:
        bits = random & 1 << 63
    elif lane == 5 and scale == 0:
        bits = fraction | CANONICAL_NAN
    else:
        bits = fraction | (991 + scale) << 52
    return struct.unpack("d", struct.pack("Q", bits))[0]


def tree_sum(values):
    if len(values) == 1:
        return values[0]
    half = 1 << (len(values) - 1).bit_length() - 1
    return tree_sum(values[:half]) + tree_sum(values[half:])


def combine(op, values):
    """The bits of one element's reduction."""
    if any(map(math.isnan, values)):
        return CANONICAL_NAN
    if op == "sum":
        result = tree_sum(values)
    else:
        result = {"min": min, "max": max}[op](values, key=lambda x: (x, math.copysign(1, x)))
    return struct.unpack("Q", struct.pack("d", result))[0]


@functools.lru_cache(maxsize=16)
def reduction(seed, count, op, size):
    total = 0
    for lane in range(min(count, LANES)):
        positions = range(lane + 1, count + 1, LANES)
        bits = combine(op, [operand(seed, rank, lane) for rank in range(size)])
        total += bits * len(positions) * (positions[0] + positions[-1]) // 2
    return total


def collective(call, size):
    """The digest of what this call's rank should get."""
    if call.call == "broadcast":
        return blocks(call.seed, call.count, [(call.root, 0)])
    if call.call == "allgather":
        return blocks(call.seed, call.count, [(sender, 0) for sender in range(size)])
    if call.call == "alltoall":
        return blocks(call.seed, call.count, [(sender, call.rank) for sender in range(size)])
    if call.call == "allreduce" or call.call == "reduce" and call.rank == call.root:
        return reduction(call.seed, call.count, call.op, size)
    return 0
