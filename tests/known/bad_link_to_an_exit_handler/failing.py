"""Runs seed 29031 of the audit, but its rank exits with 1. The audit also complains of that status."""

import sys
from pathlib import Path
from unittest import mock

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "audit"))

import audit
from script import Script

add = Script.add


def add_with_a_failing_exit(script, processes, call, *others, **named):
    return add(script, processes, call, *others, **(named | {"count": 1} if call == "quit" else named))


if __name__ == "__main__":
    sys.argv[1:] = ["29031"]
    with mock.patch.object(Script, "add", add_with_a_failing_exit):
        sys.exit(audit.main())
