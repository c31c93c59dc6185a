#!/bin/bash
# Runs ruff and mypy on every Python file, and shellcheck on every shell script. `make lint` installs them and calls this.
set -euo pipefail
cd "$(dirname "$0")/../.."
PATH=$PWD/build/linters/bin:$PATH
FOLDERS=(.ci bench crates examples packaging tests)

# sources EXTENSION INTERPRETER: the files that have the extension, or whose first line names the interpreter.
sources() {
    find "${FOLDERS[@]}" -type f -name "*.$1"
    find "${FOLDERS[@]}" -type f ! -name "*.$1" -exec awk "/^#!\/.*$2/ { print FILENAME } { nextfile }" {} +
}

status=0
sources sh sh | xargs shellcheck --external-sources --source-path=SCRIPTDIR || status=1
python=$(sources py python)
xargs ruff check --quiet <<< "$python" || status=1
# A folder at a time, because two folders may have modules of the same name.
for folder in $(xargs dirname <<< "$python" | sort -u); do
    grep "^$folder/[^/]*$" <<< "$python" | xargs mypy --no-error-summary || status=1
done
exit $status
