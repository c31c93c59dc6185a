#!/usr/bin/env python3
"""Holds the README and docs/ against the code. Their commands run in order, as a new user would type them."""

import os
import re
import shutil
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import pages
from pages import PAGES, ROOT

SHOAL = ROOT / "build/prefix/bin/shoal"
PATIENCE_S = 300

# The most words, as `wc -w` counts them. To add to a full page, shorten it, or move a corner case to a page of reference.
WORDS = {
    "README.md": 1200,
    "docs/promises.md": 1700,
    "docs/recovery.md docs/loop.md": 2940,
    "README.md CHANGELOG.md docs/**/*.md": 33000,
}

# Commands that are not run here, each with the file and the name of what covers it.
COVERED_ELSEWHERE = {
    "make test": (".ci/run", "make test"),
    "pip install --force-reinstall --no-cache-dir --no-binary mpi4py mpi4py": ("tests/run", "trial_packages"),
}


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def scaled_down(line):
    """The command as one small machine can run it."""
    for pattern, replacement in {
        r"--machines 512": "--machines 1",
        r"(10|127)\.0\.0\.1:7000": f"127.0.0.1:{free_port()}",
        r"^shoal bench.*": r"\g<0> main --steps 100 --transpose 1MiB --rounds 1",
        r"^(\w+=\w+ )?(?=srun |sbatch )": r"\1tests/slurm/cluster.sh ",
        r"^make ": f"HOME='{Path.home()}' make -C '{ROOT}' ",
    }.items():
        line = re.sub(pattern, replacement, line)
    return line


def pattern_for(shown: str) -> str:
    """What a line of output must match. What depends on the machine, or on just when a fault falls, may differ."""
    steady = re.split("(?<=going on from )|(?<=, after: )|(?<= delays a message by )|(?<=^digest )", shown)[0]
    return re.sub(r"\d+", r"\\d+", re.escape(steady)) if shown.startswith("shoal: ") else re.escape(steady)


def shoal(*arguments):
    return subprocess.check_output([SHOAL, *arguments], text=True)


class Commands(unittest.TestCase):
    def setUp(self):
        self.digests = set()
        self.home = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.home)
        for name in "examples", "tests":
            (self.home / name).symlink_to(ROOT / name)
        shutil.copy(ROOT / "examples/c/model.c", self.home)
        shutil.copy(ROOT / "examples/fortran/survive.f90", self.home / "model.f90")

    def type_in(self, line: str, is_to_fail: bool = False) -> str:
        """Only the path and the files last from one command to the next."""
        script = f'{line}\nprintf %s "$PATH" > ~/.path'
        path = self.home / ".path"
        env = os.environ | {"HOME": str(self.home), "INDEX": "0", "JOB": f"tide-{time.time_ns()}"}
        env |= {"PATH": path.read_text()} if path.exists() else {}
        shell = ["timeout", str(PATIENCE_S), "bash", "-e", "-o", "pipefail", "-c", script]
        run = subprocess.run(shell, cwd=self.home, env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        self.assertEqual(run.returncode, int(is_to_fail), f"{line}\n{run.stdout}{run.stderr}")
        return run.stdout

    def try_out(self, command):
        print(f"$ {command.line}", flush=True)
        is_to_fail = any(line.startswith("shoal: rank ") for line in command.shown)
        output = self.type_in(f"exec 2>&1; {scaled_down(command.line)}", is_to_fail)
        for line in command.shown:
            self.assertRegex(output, pattern_for(line))
        if "./waves" in command.line:
            self.digests.update(re.findall(r"^digest (\w+)$", output, re.MULTILINE))
            self.assertEqual(len(self.digests), 1, "a fault or a rehearsal has changed the result")
        if command.line.endswith("./model"):
            self.assertIn("the model finished", output)
        if "--fault kill" in command.line:
            self.assertTrue(command.shown, "show what the fault does, or it could come too late unseen")

    def test_every_command_works(self):
        for page in PAGES:
            for command in pages.commands(page):
                if command.line not in COVERED_ELSEWHERE:
                    with self.subTest(page=page.name, command=command.line):
                        self.try_out(command)
            self.type_in("mpicc model.c -o model")  # A page may have built another.


class Text(unittest.TestCase):
    def test_pages_keep_to_their_budgets_of_words(self) -> None:
        for patterns, budget in WORDS.items():
            with self.subTest(patterns):
                texts = [page.read_text() for pattern in patterns.split() for page in ROOT.glob(pattern)]
                self.assertLessEqual(len(" ".join(texts).split()), budget)

    def test_no_page_links_into_the_journal(self) -> None:
        for page in [ROOT / "CHANGELOG.md", *ROOT.glob("docs/**/*.md")]:
            with self.subTest(page=page.name):
                self.assertEqual([link for link in pages.relative_links(page) if "journal/" in link], [])

    def test_commands_that_are_left_out_are_still_shown_and_still_covered(self):
        shown = [command.line for page in PAGES for command in pages.commands(page)]
        for line, (file, name) in COVERED_ELSEWHERE.items():
            self.assertIn(line, shown)
            self.assertTrue(name in (ROOT / file).read_text(), f"{file} has no {name}")

    def test_examples_are_excerpts_of_programs_in_examples(self):
        def words(text):
            return " ".join(text.split())

        sources = [words(path.read_text()) for path in ROOT.glob("examples/*/*") if path.is_file()]
        for page in PAGES:
            for language, text in pages.blocks(page):
                if language in ("c", "fortran", "python", "rust"):
                    self.assertTrue(any(words(text) in source for source in sources), f"{page.name}:\n{text}")

    def test_targets_and_options_that_the_prose_names_exist(self):
        targets = " ".join(re.findall(r"^([\w -]+):(?!=)", (ROOT / "Makefile").read_text(), re.MULTILINE)).split()
        trials = subprocess.run([ROOT / "tests/run"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
        for page in PAGES:
            for quotation in pages.quotations(page):
                with self.subTest(page=page.name, quotation=quotation):
                    if target := re.match(r"make ([a-z][\w-]*)", quotation):
                        self.assertIn(target[1], targets)
                    if trial := re.match(r"tests/run ([a-z][\w-]*)", quotation):
                        self.assertIn(f"\n  {trial[1]} ", trials)
                    if tool := re.match(r"shoal ([a-z][a-z-]*)", quotation):
                        options = re.findall(r"--[\w-]+", shoal(tool[1], "--help"))
                        self.assertLessEqual(set(re.findall(r"--\w[\w-]*", quotation)), set(options))

    def test_the_table_of_winners_is_what_explain_says(self):
        rows = re.findall(r"^\| `(.*)` \| `(.*)` \| (.*) \|$", (ROOT / "docs/algorithms.md").read_text(), re.MULTILINE)
        self.assertTrue(rows)
        for call, algorithm, costs in rows:
            table = shoal("explain", *f"{call} --layout 512x64 --latency 50us --bandwidth 100gbit".split())
            winner, *figures = re.findall(r"predicted_us\n(.*)", table)[0].split()
            self.assertEqual((algorithm, costs), (winner, " | ".join(f"{float(figure):,.0f}" for figure in figures)))

    def test_every_algorithm_and_page_is_listed(self):
        for listing, pattern in ("algorithms.md", "crates/plan/src/algorithms/*"), ("README.md", "docs/**/*.md"):
            links = " ".join(pages.relative_links(ROOT / "docs" / listing))
            for path in ROOT.glob(pattern):
                if path.name not in ("mod.rs", listing):
                    self.assertIn(path.name, links, f"docs/{listing} leaves it out")

    def test_every_relative_link_resolves(self):
        folders = "bench", "docs", "examples", "journal", "tests"
        for page in [*ROOT.glob("*.md"), *(page for folder in folders for page in (ROOT / folder).rglob("*.md"))]:
            for link in pages.relative_links(page):
                with self.subTest(page=str(page.relative_to(ROOT)), link=link):
                    file, _, anchor = link.partition("#")
                    target = page.parent / file if file else page
                    self.assertTrue(target.exists())
                    if anchor:
                        self.assertIn(anchor, pages.anchors(target))


if __name__ == "__main__":
    unittest.main()
