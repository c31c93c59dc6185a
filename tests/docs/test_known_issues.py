#!/usr/bin/env python3
"""Holds docs/known-issues.md against the tests that are expected to fail, and the README against that table."""

import re
import unittest

from pages import ROOT

README = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2]
WORST = "Wrong answers and lost data"

# These show known issues that take hundreds of nodes, and have no mark for that.
TRIALS_AT_FULL_SIZE = "tests/scale/ten_seconds.py", "tests/fleet/README.md"


def rows_by_cause() -> dict[str, list[str]]:
    """A row with only a bold cell names the cause of the rows below it."""
    _, *parts = re.split(r"^\| \*\*(.*)\*\* \|\n", (ROOT / "docs/known-issues.md").read_text(), flags=re.MULTILINE)
    return {cause: rows.splitlines() for cause, rows in zip(parts[::2], parts[1::2], strict=True)}


def linked_tests(text: str) -> list[str]:
    return re.findall(r"\]\((?:\.\./)?((?:tests|crates)/[^)#]*)", text)


def is_expected_to_fail(link: str) -> bool:
    test = ROOT / link
    if test.parent == ROOT / "tests/known":
        return (test / "run").exists()
    return link in TRIALS_AT_FULL_SIZE or bool(re.search("should_panic|expectedFailure", test.read_text()))


class KnownIssues(unittest.TestCase):
    def test_every_row_links_a_test_that_is_expected_to_fail(self) -> None:
        self.assertTrue(rows_by_cause())
        for cause, rows in rows_by_cause().items():
            self.assertTrue(rows, f"remove the cause that has no rows left, in the README too: {cause}")
            for row in rows:
                with self.subTest(row):
                    self.assertTrue(any(map(is_expected_to_fail, linked_tests(row))))

    def test_every_case_is_a_known_issue_or_not_promised(self) -> None:
        not_promised = (ROOT / "docs/promises.md").read_text().partition("\n## What is not promised\n")[2]
        listed = linked_tests((ROOT / "docs/known-issues.md").read_text() + not_promised)
        cases = [f"tests/known/{script.parent.name}" for script in ROOT.glob("tests/known/*/run")]
        self.assertEqual([case for case in cases if case not in listed], [])

    def test_the_readme_names_each_wrong_answer_or_loss(self) -> None:
        self.assertEqual(linked_tests(README), [linked_tests(row)[0] for row in rows_by_cause().get(WORST, [])])

    def test_the_readme_gives_every_other_cause_a_line_in_the_same_order(self) -> None:
        causes = [cause for cause in rows_by_cause() if cause != WORST]
        self.assertEqual(re.findall(r"^- \*\*(.*):\*\* ", README, re.MULTILINE), causes)


if __name__ == "__main__":
    unittest.main()
