#!/usr/bin/env python3
"""Runs `shoal bench algorithms` on several layouts, and says how good the cost model's choices were."""

import argparse
import json
import shlex
import subprocess

LAYOUTS = ["1x8", "1x13", "2x8", "3x5", "6x4", "8x3", "11x2", "13x1", "7,1,5,3",
           "5x3:cyclic", "7,1,5,3:cyclic", "4x5:random:1"]
GOOD_RATIO = 1.1


def measure(shoal, layout, options):
    shape, _, place = layout.partition(":")
    command = [shoal, "bench", "algorithms", "--json", "--layout", shape, "--place", place or "block"]
    return json.loads(subprocess.check_output(command + shlex.split(options)))


def summarise(name, cells):
    ratios = [cell["ratio"] for cell in cells]
    good = sum(ratio <= GOOD_RATIO for ratio in ratios)
    print(f"{name}: {good} of {len(ratios)} cells within 10% ({good / len(ratios):.0%}), "
          f"worst ratio {max(ratios):.2f}", flush=True)


def describe_miss(cell):
    chosen, best = cell["candidates"][0], min(cell["candidates"], key=lambda entry: entry["measured_us"])
    chosen, best = ("{algorithm} {measured_us:.1f} us (predicted {predicted_us:.1f})".format(**entry)
                    for entry in (chosen, best))
    call = " ".join(filter(None, [cell["collective"], cell["op"], f"{cell['bytes']} B"]))
    return f"  {cell['ratio']:.2f} {call}: chose {chosen}; best {best}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layouts", nargs="*", default=LAYOUTS, help="such as 8x3 or 7,1,5:cyclic")
    parser.add_argument("--shoal", default="shoal", help="the executable")
    parser.add_argument("--options", default="--latency 50us --bandwidth 2500mbit", help="for shoal bench")
    parser.add_argument("--save", metavar="FILE", help="keep every measurement, as JSON by layout")
    arguments = parser.parse_args()

    reports = {}
    for layout in arguments.layouts:
        reports[layout] = measure(arguments.shoal, layout, arguments.options)
        cells = reports[layout]["algorithms"]["cells"]
        summarise(layout, cells)
        for cell in cells:
            if cell["ratio"] > GOOD_RATIO:
                print(describe_miss(cell))
    summarise("all", [cell for report in reports.values() for cell in report["algorithms"]["cells"]])
    if arguments.save:
        with open(arguments.save, "w") as file:
            json.dump(reports, file, indent=1)


if __name__ == "__main__":
    main()
