"""What each call should return, as the digest that workload/data.h takes of it."""

import bisect
import functools
import itertools
import math
import operator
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


def uneven_blocks(seed, blocks):
    """The digest of one block for each (sender, receiver, words), end to end."""
    total, position = 0, 1
    for sender, receiver, count in blocks:
        sum_i, sum_squares = count * (count - 1) // 2, (count - 1) * count * (2 * count - 1) // 6
        first = mix(seed + (sender << 16) + receiver) >> 2
        total += first * (position * count + sum_i) + STRIDE * (position * sum_i + sum_squares)
        position += count
    return total


def blocks(seed, count, pairs):
    return uneven_blocks(seed, [(*pair, count) for pair in pairs])


def operand_bits(seed, rank, lane):
    random = mix(seed + (rank << 16) + lane)
    fraction, scale = random & 0x800FFFFFFFFFFFFF, random >> 52 & 63
    if lane == 3:
        return fraction
    if lane == 4:
        return random & 1 << 63
    if lane == 5 and scale == 0:
        return fraction | CANONICAL_NAN
    return fraction | (991 + scale) << 52


def as_double(bits):
    return struct.unpack("d", struct.pack("Q", bits))[0]


def operand(seed, rank, lane):
    return as_double(operand_bits(seed, rank, lane))


def tree(op, values):
    if len(values) == 1:
        return values[0]
    half = 1 << (len(values) - 1).bit_length() - 1
    return op(tree(op, values[:half]), tree(op, values[half:]))


def tree_sum(values):
    return tree(operator.add, values)


def combine(op, values):
    """The bits of one element's reduction."""
    if any(map(math.isnan, values)):
        return CANONICAL_NAN
    if op == "sum":
        result = tree_sum(values)
    else:
        result = {"min": min, "max": max}[op](values, key=lambda x: (x, math.copysign(1, x)))
    return struct.unpack("Q", struct.pack("d", result))[0]


@functools.cache
def lane_table(length):
    """For each lane, which of so many elements hold it, and the running sum of those indices."""
    indices: list[list[int]] = [[] for _ in range(LANES)]
    for index in range(length):
        indices[index if index < LANES else mix(index) % LANES].append(index)
    return [(each, [0, *itertools.accumulate(each)]) for each in indices]


def lanes_digest(bits, count, skipped=0):
    """The digest of `count` elements that follow `skipped` others, given the bits of each lane."""
    total = 0
    for word, (indices, sums) in zip(bits, lane_table(1 << (skipped + count).bit_length())):
        first, end = bisect.bisect_left(indices, skipped), bisect.bisect_left(indices, skipped + count)
        total += word * (sums[end] - sums[first] + (1 - skipped) * (end - first))
    return total


@functools.lru_cache(maxsize=16)
def reduction(seed, count, op, size):
    lanes = range(min(count, LANES))
    return lanes_digest([combine(op, [operand(seed, rank, lane) for rank in range(size)]) for lane in lanes], count)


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
