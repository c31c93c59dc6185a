"""licences.py CARGO PACKAGE...: prints the licences of other people's crates that these packages of the workspace contain."""

import json
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

NOTICE = re.compile(r"(un)?licen[cs]e|copying|copyright|notice", re.IGNORECASE)


def main(cargo: str, *packages: str) -> None:
    def ask(*arguments: str) -> str:
        return subprocess.check_output([*cargo.split(), *arguments, "--locked"], text=True)

    tree = ask("tree", "--edges=normal,no-proc-macro", "--prefix=none", *(f"--package={name}" for name in packages))
    contained = set(re.findall(r"^(\S+) v(\S+)", tree, re.MULTILINE))
    host = re.findall(r"host: (\S+)", ask("version", "--verbose"))[0]
    users = defaultdict(list)
    for crate in json.loads(ask("metadata", "--format-version=1", f"--filter-platform={host}"))["packages"]:
        if crate["source"] and (crate["name"], crate["version"]) in contained:
            files = sorted(Path(crate["manifest_path"]).parent.iterdir())
            texts = [file.read_text("utf-8") for file in files if NOTICE.match(file.name) and file.is_file()]
            for text in texts or [f"The crate carries no text of its licence. See {crate['repository']}."]:
                users[text.strip()].append(f"{crate['name']} {crate['version']} ({crate['license']})")
    print("Shoal contains Rust's standard library (MIT or Apache-2.0), and the crates below.")
    for text, crates in users.items():
        print("", "=" * 80, *crates, "", text, sep="\n")


if __name__ == "__main__":
    main(*sys.argv[1:])
