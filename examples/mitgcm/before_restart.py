#!/usr/bin/env python3
"""Points MITgcm at its last whole pickup. Give it to `--before-restart`; it runs in the model's directory.

It moves the logs, which the model would overwrite, into a new folder restart.N, with a copy of `data`.
It then changes `data` so that the run goes on from that pickup, and ends where it would have.
It knows the pickups of MDSIO: in tiles, from useSingleCpuIO, or from globalFiles.
It takes only one that this job has written and that it can show to be whole. It fails if the run cannot start again at all.
"""

from __future__ import annotations

import functools
import glob
import itertools
import os
import re
import shutil
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, NoReturn

DATA = Path("data")
META_NAME = re.compile(r"(pickup[^.]*)\.(ckpt[A-Z]|.+?)((?:\.\d{3,}\.\d{3,})?)\.meta")
MAIN = "pickup"
GROUP = re.compile(r"(?m)^[ \t]*[&$](\w+)")
TOKEN = re.compile(
    r"""(?mx)
    ^\#.* | !.*
    | (?P<end> / | [&$]\w* )
    | (?P<name> [A-Za-z]\w* \s* (?: \([^)]*\) )? ) \s* =
    | (?P<value> (?: '[^']*' | "[^"]*" | [^\s,/&$!'"] )+ ) [ \t]* ,?
    """
)


class Piece(NamedTuple):
    """One tile of one package's pickup. Its cells are those of the surface."""

    iteration: int
    cells: int
    cells_of_domain: int


class Pickup(NamedTuple):
    """All the files with one suffix: for each package, its tiles. A piece that is torn is None."""

    suffix: str
    packages: dict[str, dict[str, Piece | None]]


def fail(why: str) -> NoReturn:
    sys.exit(f"before_restart.py: {why}")


class Assignment(NamedTuple):
    """One parameter of a namelist, with its place in the file's text."""

    group: str
    name: str
    values: list[str]
    start: int
    end: int


def assignments(text: str) -> list[Assignment]:
    """What the model reads: neither comments, nor what stands between two groups. Names are in lower case."""
    found: list[Assignment] = []
    position = 0
    while head := GROUP.search(text, position):
        position = len(text)
        for token in TOKEN.finditer(text, head.end()):
            if token["end"]:
                position = token.end()
                break
            if token["name"]:
                name = re.sub(r"\s", "", token["name"]).lower()
                found.append(Assignment(head[1].lower(), name, [], token.start(), token.end()))
            elif token["value"] and found:
                found[-1] = found[-1]._replace(values=[*found[-1].values, token["value"]], end=token.end())
    return found


def value(namelist: str, name: str) -> str | None:
    """The first element of a parameter, which may be written as in `15*1200.`. The last assignment counts."""
    names = {name.lower(), f"{name.lower()}(:)", f"{name.lower()}(1)"}
    given = [it for it in assignments(namelist) if re.sub(r"\(1?:\d*\)", "(:)", it.name) in names and it.values]
    return re.sub(r"^\d+\*", "", given[-1].values[0]) if given else None


def number(namelist: str, name: str) -> float | None:
    word = value(namelist, name)
    try:
        return None if word is None else float(re.sub(r"(?i)[dq]", "e", word))
    except ValueError:
        fail(f"cannot read `{word}`, the value of {name}; write it as a plain number")


def is_true(namelist: str, name: str) -> bool:
    return (value(namelist, name) or "").lstrip(".").lower().startswith("t")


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
    text = exchanges.read_text(encoding="latin-1") if exchanges.exists() else ""
    words = [word for it in assignments(text) if it.name.startswith("blanklist") for word in it.values]
    return len({int(word.split("*")[-1]) for word in words} - {0})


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


def files_of(suffix: str, since: float | None = None) -> list[Path]:
    """The model also reads a file whose name ends in the suffix."""
    files = [file for end in ("", ".*") for file in Path().glob(f"pickup*.{glob.escape(suffix)}{end}")]
    return [file for file in files if since is None or file.exists() and file.stat().st_mtime >= since]


def all_ranks_have_written(pickup: Pickup, namelist: str, job_start: float) -> bool:
    """With globalFiles each rank writes a part of one file, and rank 0 describes that without waiting for the others.

    They are known to have finished only once a later pickup has been begun, since the steps between the two wait for all ranks.
    That must be in the same start of the model. So each restart writes `data` anew, whose time then marks the start.
    """
    if is_true(namelist, "useSingleCpuIO") or all("" not in tiles for tiles in pickup.packages.values()):
        return True
    times = [file.stat().st_mtime_ns for file in files_of(pickup.suffix, job_start)]
    latest = max(file.stat().st_mtime_ns for file in Path().glob("pickup*.data") if file.exists())
    return DATA.stat().st_mtime_ns < min(times) and max(times) < latest


def replace(path: Path, write: Callable[[Path], object]) -> None:
    """The file is whole or unchanged. It changes no file that `path` is a link to."""
    draft = path.with_name(f".{path.name}.new")
    write(draft)
    with draft.open("rb") as file:
        os.fsync(file.fileno())
    draft.replace(path)


def copy_pickup(files: list[Path], old: str, new: str) -> None:
    """In the order in which the model writes, so that a copy which is cut short counts as torn. It keeps the files' times."""
    for file in sorted(files, key=lambda it: (it.suffix == ".meta", it.name.startswith(f"{MAIN}."))):
        replace(Path(file.name.replace(old, new)), functools.partial(shutil.copy2, file))


def with_values(namelist: str, values: dict[str, object]) -> str:
    """Sets these parameters of PARM03, or takes out those that are None."""
    names = {name.lower() for name in values}
    for old in reversed([it for it in assignments(namelist) if it.group == "parm03" and it.name in names]):
        before, after = namelist[: old.start], namelist[old.end :]
        namelist = (re.sub(r"\n[ \t]*\Z", "", before) if after.startswith("\n") else before) + after
    added = "".join(f"\n {name}={it!r}," for name, it in values.items() if it is not None)
    changed, count = re.subn(r"(?im)^[ \t]*[&$]PARM03\b", lambda head: head[0] + added, namelist)
    if count != 1:
        fail("`data` must have one namelist PARM03")
    return changed


class Span(NamedTuple):
    """The iterations that `data` asks for, and the time of iteration 0."""

    first: int
    last: int
    base_time: float


def read_span(namelist: str) -> Span:
    """It follows the model's own rules for what is not given."""
    names = ["deltaTClock", "deltaT", "deltaTtracer", "dTtracerLev", "deltaTmom", "deltaTfreesurf"]
    step = next(filter(None, (number(namelist, name) for name in names)), None)
    if step is None:
        fail("`data` has no time step; set deltaTClock")
    first, start, base = number(namelist, "nIter0"), number(namelist, "startTime"), number(namelist, "baseTime") or 0.0
    if first is None:
        first = 0 if start is None else round((start - base) / step)
    elif start is not None and base == 0:
        base = start - step * first
    steps, end_time = number(namelist, "nTimeSteps"), number(namelist, "endTime") or 0.0
    last = first + steps if steps else number(namelist, "nEndIter") or round((end_time - base) / step)
    return Span(int(first), int(last), base)


def put_logs_away() -> Path:
    folder = next(it for it in (Path(f"restart.{count}") for count in itertools.count(1)) if not it.exists())
    folder.mkdir()
    shutil.copy(DATA, folder)
    for log in [*Path().glob("STDOUT.*"), *Path().glob("STDERR.*")]:
        log.rename(folder / log.name)
    return folder


def check_first_pickup(namelist: str, job_start: float, whole_suffixes: set[str]) -> None:
    """A run never comes back to the number that it began with. But it may have overwritten a pickup that `pickupSuff` names."""
    suffix = (value(namelist, "pickupSuff") or "").strip("'\" ")
    times = [file.stat().st_mtime for file in files_of(suffix) if file.exists()]
    if suffix and suffix not in whole_suffixes and not (times and max(times) < job_start):
        fail(
            f"the run began from the pickup {suffix}, which has been overwritten or is not in this folder, "
            "and no later one is known to be whole. Start runs from a copy that has its iteration's number as its suffix"
        )


def going_on(namelist: str, span: Span, iteration: int, suffix: str) -> str:
    values: dict[str, object] = {
        "nIter0": iteration,
        "nTimeSteps": span.last - iteration if number(namelist, "nTimeSteps") else None,
        "startTime": None,
        "baseTime": span.base_time or None,
        "pickupSuff": suffix if number(namelist, "rwSuffixType") else None,
    }
    return with_values(namelist, values)


def main() -> None:
    if not DATA.exists():
        fail(f"{Path.cwd()} has no file `data`; start the job in the model's directory")
    if "SHOAL_JOB_START" not in os.environ:
        fail("SHOAL_JOB_START is not set, so this job's pickups cannot be told from older ones; use this release's job.sbatch")
    job_start = float(os.environ["SHOAL_JOB_START"])
    namelist = DATA.read_text(encoding="latin-1")
    span = read_span(namelist)
    pickups = find_pickups(job_start)
    packages = max((len(pickup.packages) for pickup in pickups), default=0)
    iterations = {pickup.suffix: whole_iteration(pickup, packages) or 0 for pickup in pickups}
    # The last steps are taken again even if they were saved, so that the run ends as it would have.
    later = [it for it in pickups if span.first < iterations[it.suffix] < span.last]
    whole = {iterations[it.suffix]: it.suffix for it in later if all_ranks_have_written(it, namelist, job_start)}
    if not whole:
        chosen_before = {it for it in iterations if iterations[it] == span.first > 0 and not it.startswith("ckpt")}
        check_first_pickup(namelist, job_start, chosen_before)
    attic = put_logs_away()
    if whole:
        iteration, written_as = max(whole.items())
        files = files_of(written_as, job_start)
        # Each start overwrites ckptA first, even if that is the only whole pickup.
        suffix = f"{iteration:010}" if written_as.startswith("ckpt") else written_as
        # The model would prefer an older run's global file to this one's tiles.
        for older in set(files_of(suffix)) - set(files):
            older.rename(attic / older.name)
        if suffix != written_as:
            copy_pickup(files, written_as, suffix)
        namelist = going_on(namelist, span, iteration, suffix)
        print(f"MITgcm goes on from iteration {iteration}", file=sys.stderr)
    else:
        print(f"MITgcm has no whole pickup since iteration {span.first}, and starts there again", file=sys.stderr)
    replace(DATA, lambda draft: draft.write_text(namelist, encoding="latin-1"))


if __name__ == "__main__":
    main()
