#!/usr/bin/env python3
"""Points MITgcm at its last whole pickup. Give it to `--before-restart`; it runs in the model's directory.

It moves the logs, which the model would overwrite, into a new folder restart.N, with a copy of `data`.
It then changes `data` so that the run goes on from that pickup, and ends where it would have.
It knows the pickups of MDSIO, in tiles or from useSingleCpuIO.
"""

from __future__ import annotations

import itertools
import os
import re
import shutil
import sys
from pathlib import Path
from typing import NamedTuple

DATA = Path("data")
META_NAME = re.compile(r"(pickup[^.]*)\.(ckpt[A-Z]|.+?)((?:\.\d{3,}\.\d{3,})?)\.meta")
MAIN = "pickup"


class Piece(NamedTuple):
    """One tile of one package's pickup. Its cells are those of the surface."""

    iteration: int
    cells: int
    cells_of_domain: int


class Pickup(NamedTuple):
    """All the files with one suffix: for each package, its tiles. A piece that is torn is None."""

    suffix: str
    packages: dict[str, dict[str, Piece | None]]


def without_comments(namelist: str) -> str:
    return re.sub(r"(?m)^#.*", "", namelist)


def number(namelist: str, name: str) -> float | None:
    values = re.findall(rf"(?i)\b{name}\s*=\s*([-+.\d][-+.\dde]*)", without_comments(namelist))
    return float(values[-1].lower().replace("d", "e")) if values else None


def read_piece(meta: Path, must_list_fields: bool) -> Piece | None:
    text, data = meta.read_text(errors="replace"), meta.with_suffix(".data")
    entries = dict(re.findall(r"(\w+) = [\[{]([^\]}]*)[\]}];", text))
    needed = {"dimList", "dataprec", "nrecords", "timeStepNumber", *(["fldList"] if must_list_fields else [])}
    if not (needed <= entries.keys() and text.endswith(";\n") and data.exists()):
        return None
    bounds = [int(word) for word in re.findall(r"\d+", entries["dimList"])]
    extents = [last - first + 1 for first, last in zip(bounds[1::3], bounds[2::3])]
    size = int(entries["nrecords"]) * (8 if "64" in entries["dataprec"] else 4)
    for extent in extents:
        size *= extent
    # A rolling pickup is overwritten in place, so one that is torn has its full size. But its description is written last.
    if data.stat().st_size < size or data.stat().st_mtime > meta.stat().st_mtime:
        return None
    return Piece(int(entries["timeStepNumber"]), extents[0] * extents[1], bounds[0] * bounds[3])


def find_pickups(since: float) -> list[Pickup]:
    """Files from before `since` may be another experiment's."""
    pickups: dict[str, Pickup] = {}
    for meta in Path().glob("pickup*.meta"):
        name = META_NAME.fullmatch(meta.name)
        if name and meta.exists() and meta.stat().st_mtime >= since:
            package, suffix, tile = name.groups()
            packages = pickups.setdefault(suffix, Pickup(suffix, {})).packages
            packages.setdefault(package, {})[tile] = read_piece(meta, package == MAIN)
    return list(pickups.values())


def blank_tiles() -> int:
    """The tiles that are all land, and that no process has."""
    exchanges = Path("data.exch2")
    text = without_comments(exchanges.read_text()) if exchanges.exists() else ""
    lists = re.findall(r"(?i)blankList[^=]*=([\s\d,*]*)", text)
    return len({int(word.split("*")[-1]) for word in re.findall(r"[\d*]+", " ".join(lists))} - {0})


def whole_iteration(pickup: Pickup, packages: int) -> int | None:
    """The iteration of a pickup that has so many packages, and each of them whole on every tile."""
    main = pickup.packages.get(MAIN, {})
    pieces = [piece for tiles in pickup.packages.values() for piece in tiles.values()]
    iterations = {piece.iteration if piece else None for piece in pieces}
    if not main or len(pickup.packages) < packages or len(iterations) > 1 or None in iterations:
        return None
    if any(tiles.keys() not in (main.keys(), {""}) for tiles in pickup.packages.values()):
        return None
    tile = next(piece for piece in main.values() if piece)
    return tile.iteration if (len(main) + blank_tiles()) * tile.cells >= tile.cells_of_domain else None


def replace(path: Path, contents: bytes) -> None:
    """It changes no file that `path` is a link to."""
    draft = path.with_name(f".{path.name}.new")
    with draft.open("wb") as file:
        file.write(contents)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)


def copy_pickup(old: str, new: str) -> None:
    """In the order in which the model writes, so that a copy which is cut short counts as torn."""
    files = Path().glob(f"pickup*.{old}*")
    for file in sorted(files, key=lambda it: (it.suffix == ".meta", it.name.startswith(f"{MAIN}."))):
        replace(Path(file.name.replace(old, new)), file.read_bytes())


def with_values(namelist: str, values: dict[str, object]) -> str:
    """Sets these parameters of PARM03, or takes out those that are None."""
    assignment = re.compile(rf"""(?i)\b(?:{"|".join(values)})\s*=\s*(?:'[^']*'|"[^"]*"|[^\s,/&]+)[ \t]*,?""")
    lines = [line if line.startswith("#") else assignment.sub("", line) for line in namelist.split("\n")]
    lines = [line for line, old in zip(lines, namelist.split("\n")) if line.strip() or line == old]
    added = "".join(f"\n {name}={value!r}," for name, value in values.items() if value is not None)
    changed, count = re.subn(r"(?im)^[ \t]*&PARM03\b", lambda head: head[0] + added, "\n".join(lines))
    if count != 1:
        sys.exit("before_restart.py: `data` must have one namelist PARM03")
    return changed


class Span(NamedTuple):
    """The iterations that `data` asks for, and the time of iteration 0."""

    first: int
    last: int
    base_time: float


def read_span(namelist: str) -> Span:
    """It follows the model's own rules for what is not given."""
    names = ["deltaTClock", "deltaT", "deltaTtracer", r"dTtracerLev(?:\([^)]*\))?", "deltaTmom", "deltaTfreesurf"]
    step = next(filter(None, (number(namelist, name) for name in names)), None)
    if step is None:
        sys.exit("before_restart.py: `data` has no time step; set deltaTClock")
    first, start, base = number(namelist, "nIter0"), number(namelist, "startTime"), number(namelist, "baseTime") or 0.0
    if first is None:
        first = 0 if start is None else round((start - base) / step)
    elif start is not None and base == 0:
        base = start - step * first
    steps, end_time = number(namelist, "nTimeSteps"), number(namelist, "endTime") or 0.0
    last = first + steps if steps else number(namelist, "nEndIter") or round((end_time - base) / step)
    return Span(int(first), int(last), base)


def put_logs_away() -> None:
    folder = next(it for it in (Path(f"restart.{count}") for count in itertools.count(1)) if not it.exists())
    folder.mkdir()
    shutil.copy(DATA, folder)
    for log in [*Path().glob("STDOUT.*"), *Path().glob("STDERR.*")]:
        log.rename(folder / log.name)


def main() -> None:
    if not DATA.exists():
        sys.exit(f"before_restart.py: {Path.cwd()} has no file `data`; start the job in the model's directory")
    namelist = DATA.read_text(encoding="latin-1")
    span = read_span(namelist)
    pickups = find_pickups(float(os.environ.get("SHOAL_JOB_START", DATA.stat().st_mtime)))
    packages = max((len(pickup.packages) for pickup in pickups), default=0)
    whole = {whole_iteration(pickup, packages) or 0: pickup.suffix for pickup in pickups}
    # The last steps are taken again even if they were saved, so that the run ends as it would have.
    iteration = max((it for it in whole if span.first < it < span.last), default=None)
    put_logs_away()
    if iteration is None:
        print(f"MITgcm has no whole pickup since iteration {span.first}, and starts there again", file=sys.stderr)
        return
    suffix = whole[iteration]
    if suffix.startswith("ckpt"):
        # Each start overwrites ckptA first, even if that is the only whole pickup.
        suffix = f"{iteration:010}"
        copy_pickup(whole[iteration], suffix)
    values: dict[str, object] = {
        "nIter0": iteration,
        "nTimeSteps": span.last - iteration if number(namelist, "nTimeSteps") else None,
        "startTime": None,
        "baseTime": span.base_time or None,
        "pickupSuff": suffix if number(namelist, "rwSuffixType") else None,
    }
    replace(DATA, with_values(namelist, values).encode("latin-1"))
    print(f"MITgcm goes on from iteration {iteration}", file=sys.stderr)


if __name__ == "__main__":
    main()
