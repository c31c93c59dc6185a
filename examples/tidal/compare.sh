# shellcheck shell=sh
# What the demos share: running forecasts in view, then comparing their digests.
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
trap 'exit 130' INT TERM

# forecast TITLE COMMAND...
forecast() {
    printf '\n== %s\n' "$1"
    shift
    printf '$ %s\n' "$*"
    { "$@" || echo "$?" >"$scratch/status"; } | tee -a "$scratch/output"
    [ ! -e "$scratch/status" ] || exit "$(cat "$scratch/status")"
}

compare_digests() {
    # shellcheck disable=SC2046 # One word for each digest.
    set -- $(sed -n 's/^digest  *//p' "$scratch/output")
    printf '\nfirst digest   %s\nsecond digest  %s\n' "${1:-none}" "${2:-none}"
    if [ $# -ne 2 ] || [ "$1" != "$2" ]; then
        echo "The digests differ. That is a bug in Shoal: please report it." >&2
        exit 1
    fi
    echo "The same, bit for bit."
}
