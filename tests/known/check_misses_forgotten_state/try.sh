# shellcheck shell=bash
# For a script whose argument is PREFIX: builds model.c, and counts the jobs that end on a wrong result with status 0.
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd) && prefix=$(cd "${1:?}" && pwd) && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
cd "$work" && "$prefix/bin/mpicc" "$here/model.c" -o model || exit 2
job() { timeout -k 2 60 "$prefix/bin/shoal" run --layout 3x1 -- ./model "$@" 2> said; }
missed=0 tried=0
try() {
    local what=$1 right result
    shift
    right=$(SHOAL_CHECKPOINT_DIR=$(mktemp -d -p .) job "$1" 0) || { cat said; echo "NOT STAGED: no result without a fault"; exit 2; }
    result=$(job "$@") && [ "$result" != "$right" ] && echo "$what: $result for $right" && missed=$((missed + 1))
    rm -rf died
    tried=$((tried + 1))
}
verdict() {
    [ $missed = 0 ] && echo "HOLDS: each was right or refused" && exit 0
    echo "BUG: $missed of $tried were wrong, with status 0"
    exit 1
}
