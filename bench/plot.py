"""Draws the comparison: a bar for each figure, from level with the best peer to Shoal's speed-up over it.

`python3 bench/plot.py journal/final-times.json > bench/tuned.svg` draws runs of `testbed/accept`'s rows."""

import json
import math
import sys
from html import escape
from pathlib import Path
from statistics import median

WIDTH, TOP, ROW_HEIGHT = 860, 78, 17
LEVEL_X, DOUBLING_WIDTH = 400, 52
SHOAL_X, PEER_X = 690, 762
TICKS = {0.25: "4x", 0.5: "2x", 1: "level", 2: "2x", 4: "4x", 8: "8x", 16: "16x"}
FASTER, SLOWER, LEVEL, INK, FAINT = "#1f6fb2", "#d1571a", "#8c959f", "#1f2328", "#59636e"
DRIFT = 1.1  # A machine's timings move by this much within minutes.
NAMES = {"mpich": "MPICH", "openmpi": "Open MPI", "intel": "Intel MPI"}


def duration(us):
    return f"{us / 1000:.3g} ms" if us >= 999.5 else f"{us:.3g} µs"


class Row:
    """One figure: Shoal against whichever peer has the least median."""

    def __init__(self, runs_us):
        self.shoal_us = median(runs_us["shoal"])
        self.peer_us, peer = min((median(runs), name) for name, runs in runs_us.items() if name != "shoal")
        self.peer = NAMES[peer.partition("-")[0]]
        self.speedup = self.peer_us / self.shoal_us
        self.speedups = [self.peer_us / run for run in runs_us["shoal"]]

    def __str__(self):
        return f"{duration(self.shoal_us):>9}{duration(self.peer_us):>9} {self.peer:10}speed-up {self.speedup:.2f}"


def x_of(speedup):
    return round(LEVEL_X + DOUBLING_WIDTH * math.log2(speedup), 1)


def text(x, y, words, anchor="start", fill=INK, size=12, weight="normal"):
    style = f'text-anchor="{anchor}" fill="{fill}" font-size="{size}" font-weight="{weight}"'
    return f'<text x="{x:g}" y="{y}" {style}>{escape(words)}</text>'


def bar(y, label, row):
    factor, is_faster = max(row.speedup, 1 / row.speedup), row.speedup >= 1
    colour = LEVEL if factor < DRIFT else FASTER if is_faster else SLOWER
    left, right = sorted([LEVEL_X, x_of(row.speedup)])
    yield text(24, y, label)
    yield f'<rect x="{left}" y="{y - 10}" width="{right - left:.1f}" height="12" fill="{colour}"/>'
    for speedup in row.speedups:
        yield f'<circle cx="{x_of(speedup)}" cy="{y - 4}" r="1.8" fill="{INK}"/>'
    if is_faster:
        yield text(x_of(max(row.speedups)) + 6, y, f"{factor:.2f}x", fill=colour, weight="bold")
    else:
        yield text(x_of(min(row.speedups)) - 6, y, f"{factor:.2f}x", "end", colour, weight="bold")
    yield text(SHOAL_X, y, duration(row.shoal_us), "end")
    yield text(PEER_X, y, duration(row.peer_us), "end")
    yield text(PEER_X + 10, y, row.peer, fill=FAINT)


def frame(height, method):
    yield f'<rect width="{WIDTH}" height="{height}" fill="white"/>'
    yield text(12, 22, "Shoal against the best of MPICH, Open MPI and Intel MPI in each row (emulated)", size=15, weight="bold")
    yield text(12, 39, f"{method}. Grey is within 10%.", fill=FAINT)
    yield text(LEVEL_X - 24, 58, "← slower", "end", SLOWER, weight="bold")
    yield text(LEVEL_X + 24, 58, "faster →", fill=FASTER, weight="bold")
    yield text(SHOAL_X, TOP - 5, "Shoal", "end", weight="bold")
    yield text(PEER_X + 30, TOP - 5, "Best peer", "end", weight="bold")
    for speedup, label in TICKS.items():
        colour = FAINT if speedup == 1 else "#e6e9ec"
        yield f'<path d="M{x_of(speedup)} {TOP}V{height - 6}" stroke="{colour}"/>'
        yield text(x_of(speedup), TOP - 5, label, "middle", FAINT, size=11)


def draw(figures, method):
    """`figures` holds, by title and then by label, each library's runs in microseconds."""
    shapes, y = [], TOP - 6
    for title, rows in figures.items():
        y += ROW_HEIGHT + 3
        shapes.append(text(12, y, title, weight="bold"))
        for label, runs_us in rows.items():
            y += ROW_HEIGHT
            shapes += bar(y, label, Row(runs_us))
    size = f'width="{WIDTH}" height="{y + 12}" viewBox="0 0 {WIDTH} {y + 12}"'
    opening = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="Helvetica, Arial, sans-serif">'
    return "\n".join([opening, *frame(y + 12, method), *shapes, "</svg>\n"])


if __name__ == "__main__":
    recorded = json.loads(Path(sys.argv[1]).read_text())
    sys.stdout.write(draw(recorded["figures"], recorded["method"]))
