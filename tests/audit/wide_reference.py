"""What each call of the wide repertoire should return. On the record an intercommunicator's ranks run through both halves."""

import functools

from reference import LANES, WORD, as_double, combine, lanes_digest, mix, operand_bits, tree, uneven_blocks

USER_OPS = {"chain": lambda left, right: (mix(left) + right) & WORD, "blend": lambda left, right: mix(left + right)}
REDUCTIONS = ("reduce", "allreduce", "scan", "exscan", "reduce_scatter_block", "reduce_scatter")


def words(call, sender, key):
    if call.call[-1] not in "vw" and call.call != "reduce_scatter":
        return call.count
    random = mix(call.pattern + (sender << 16) + key)
    return (random >> 8) % (2 * call.count + 1) if random % 4 else 0


@functools.lru_cache(maxsize=1024)
def operands(seed, rank):
    return [operand_bits(seed, rank, lane) for lane in range(LANES)]


@functools.lru_cache(maxsize=16)
def lanes(seed, op, ranks):
    """The bits of the first elements of a reduction over these ranks. The rest repeat them."""
    columns = zip(*(operands(seed, rank) for rank in ranks))
    if op in USER_OPS:
        return [tree(USER_OPS[op], column) for column in columns]
    return [combine(op, list(map(as_double, column))) for column in columns]


def reduction(call):
    ranks = {"scan": range(call.rank + 1), "exscan": range(call.rank)}.get(call.call, range(*call.peers))
    if not ranks or call.call == "reduce" and call.rank != call.root:
        return 0
    skipped = sum(words(call, 0, rank) for rank in range(call.rank)) if "scatter" in call.call else 0
    return lanes_digest(lanes(call.seed, call.op, ranks), words(call, 0, call.rank), skipped)


def origins(call):
    """For each block that this rank gets, its sender, and for whom or which neighbour that made it."""
    name, peers = call.call.rstrip("vw"), range(*call.peers)
    if name.startswith("neighbor"):
        return [(sender, slot if name == "neighbor_alltoall" else 0) for sender, slot in call.sources if sender >= 0]
    if name == "broadcast":
        return [(call.root, 0)] if call.root in peers or call.root == call.rank else []
    if name == "scatter":
        return [(call.root, call.rank)] if call.root in peers else []
    if name == "gather" and call.root != call.rank:
        return []
    return [(sender, call.rank if name == "alltoall" else 0) for sender in peers]


def collective(call):
    if call.call in REDUCTIONS:
        return reduction(call)
    return uneven_blocks(call.seed, [(*origin, words(call, *origin)) for origin in origins(call)])
