#!/bin/sh
# Shows that the soak can fail. Each patch here plants one bug in a scratch copy of the tree, and seeds that pass
# without it must then fail. A bug that is too rare for so few seeds must fail one of the agent's tests of races or votes.
# The arguments name the bugs to plant; the default is all.
set -eu

SEEDS=1000
FIRST_WITH_OVERLAPS=4000000000000
FIRST_WITH_JOINS=9500000000000

here=$(cd "$(dirname "$0")" && pwd)
root=$here/../../..
scratch=$root/build/planted
# shellcheck disable=SC2046 # One word for each patch.
[ $# -gt 0 ] || set -- $(basename -s .patch "$here"/*.patch)

rm -rf "$scratch/tree"
mkdir -p "$scratch/tree"
cp -R "$root/Cargo.toml" "$root/Cargo.lock" "$root/crates" "$root/tests" "$scratch/tree"
cd "$scratch/tree"

# Apart from the soak, so that a patch that does not compile never passes for a bug that was caught.
# Not incremental: after a build that broke off, one bug has lived on in the next run's binary.
export CARGO_INCREMENTAL=0 CARGO_PROFILE_DEV_DEBUG=0 CARGO_TARGET_DIR="$scratch/target" RUSTFLAGS=-Awarnings
build() {
    "${CARGO:-cargo}" build --quiet --locked -p shoal-sim --bin soak
}

soak() {
    "$scratch/target/debug/soak" --seeds $SEEDS > "$scratch/$1.log" &&
        "$scratch/target/debug/soak" --seeds $SEEDS --first $FIRST_WITH_OVERLAPS > "$scratch/$1.log" &&
        "$scratch/target/debug/soak" --seeds $SEEDS --first $FIRST_WITH_JOINS > "$scratch/$1.log"
}

races() {
    "${CARGO:-cargo}" test --locked -p shoal-agent --lib -- tests::races tests::votes >> "$scratch/$1.log" 2>&1
}

build
{ soak unpatched && races unpatched; } || { echo "It fails with no bug planted: see build/planted/unpatched.log"; exit 1; }

status=0
for bug; do
    patch --silent --strip 1 < "$here/$bug.patch"
    build
    if ! soak "$bug" && grep -q '^seed ' "$scratch/$bug.log"; then
        echo "$bug: caught; $(grep 'seeds passed' "$scratch/$bug.log")"
        echo "    $(head -n 1 "$scratch/$bug.log" | cut -c 1-150)"
    elif ! races "$bug" && grep -q '^test .* FAILED$' "$scratch/$bug.log"; then
        echo "$bug: caught, but not by the soak"
        sed -n 's/^test \(.*\) \.\.\. FAILED$/    \1/p' "$scratch/$bug.log"
    else
        echo "$bug: MISSED"
        status=1
    fi
    patch --silent --strip 1 --reverse < "$here/$bug.patch"
done
exit $status
