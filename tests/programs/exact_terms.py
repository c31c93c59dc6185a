"""exact_terms.py FILE: writes lines of terms for exact_sum.c, and prints the bits of each line's sum, by exact fractions."""

import math
import random
import struct
import sys
from fractions import Fraction

MOST, LEAST, INF = sys.float_info.max, 5e-324, math.inf


def exact(terms: list[float]) -> float:
    special = [term for term in terms if not math.isfinite(term)]
    if special:
        return sum(special)
    total = sum(map(Fraction, terms), Fraction(0))
    try:
        return float(total)
    except OverflowError:
        return INF if total > 0 else -INF


def all_lines() -> list[list[float]]:
    half, chance = 2.0**-53, random.Random(1)
    lines = [[], [-0.0], [1, half], [1, half, LEAST], [1 + 2 * half, half], [-1, -half, -LEAST], [2 - 2 * half, half]]
    lines += [[MOST, MOST, -MOST], [MOST, 2.0**970], [MOST, 2.0**970, -LEAST], [-MOST] * 3000]
    lines += [[LEAST] * 3000, [2.0**-1022, -LEAST]]
    lines += [[INF, -MOST, -MOST], [INF, -INF], [1, math.nan], [-INF, 1], [2 - 2 * half] * 5000]
    # Each spread of exponents needs another number of levels, or just does not.
    for spread in 0, 1, 50, 51, 102, 103, 154, 155, 206, 207, 600:
        for lowest in -1074, -904, -30, 1017 - spread, 1023 - spread:
            exponents = [lowest + chance.choice([0, spread, chance.randint(0, spread)]) for _ in range(600)]
            terms = [math.ldexp(chance.choice([-1, 1]) * (1 + chance.getrandbits(52) * 2 * half), it) for it in exponents]
            # All that is left is what a plain sum would lose.
            rest = exact(terms)
            lines += [terms + [0.0], terms + [-rest if math.isfinite(rest) else 0]]
    # A rank with over a thousand widely spread terms adds them in bins, which equal terms overflow.
    odd = [0.0, -0.0, LEAST, -3 * LEAST, 2.0**-1022, MOST, -MOST]
    for common in MOST, -MOST, 2 * half - 2, 2.0**-1022 - LEAST:
        terms = [math.ldexp(chance.uniform(-1, 1), chance.randint(-1074, 1024)) for _ in range(1500)] + odd * 20
        terms += [common] * 9000
        chance.shuffle(terms)
        lines += [terms + [-term for term in sorted(terms)] + [LEAST]]
    lines += [lines[-1] + [-INF], [math.nan] + lines[-1], [term for term in lines[-2] if abs(term) < 1e300][:9000]]
    return [[float(term) for term in line] for line in lines]


def main(path: str) -> None:
    lines = all_lines()
    with open(path, "w") as file:
        file.writelines(" ".join(term.hex() for term in line) + "\n" for line in lines)
    for total in map(exact, lines):
        print(struct.pack(">d", math.nan if math.isnan(total) else total).hex())


if __name__ == "__main__":
    main(sys.argv[1])
