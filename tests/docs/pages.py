"""Reads the documentation: its blocks of code, the commands in them, and its links."""

import re
import textwrap
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))]

FENCED = r"^```(?P<language>\w*)\n(?P<fenced>(?s:.*?))^```$"
INDENTED = r"(?<=\n\n)(?P<indented>(?: {4}.*\n)+)"
BLOCK = re.compile(f"{FENCED}|{INDENTED}", re.MULTILINE)


class Command(NamedTuple):
    line: str
    shown: list  # The lines that the page shows it printing.


def blocks(page):
    """Each block's language, which is empty unless it names one, and its text."""
    for block in BLOCK.finditer(page.read_text()):
        yield block["language"] or "", textwrap.dedent(block["fenced"] or block["indented"])


def commands(page):
    """Every line of a block is a command, unless the block names another language or marks its commands with `$`."""
    for language, text in blocks(page):
        if language not in ("", "sh", "console"):
            continue
        text = re.sub(r"\s*\\\n\s*", " ", text)
        if text.startswith("$ "):
            turns = [turn.splitlines() for turn in re.split(r"^\$ ", text, flags=re.MULTILINE)[1:]]
        else:
            turns = [[line] for line in text.splitlines() if line]
        for line, *shown in turns:
            yield Command(re.sub(r"\s+# .*", "", line), shown)


def prose(page):
    return BLOCK.sub("", page.read_text())


def quotations(page):
    """What the prose sets in backticks."""
    return [" ".join(quotation.split()) for quotation in re.findall(r"`([^`]+)`", prose(page))]


def relative_links(page):
    targets = re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`]*`", "", prose(page)))
    return [target for target in targets if ":" not in target]


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]
