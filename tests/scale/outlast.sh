#!/bin/bash
# Runs outlast.c twice on a machine of NODES nodes with RANKS ranks each. The job's second node freezes, and spares replace it.
# usage: outlast.sh PREFIX NODES RANKS [OPTION...]
#
# On several machines, run it on each with the options of docs/machines.md, all but --job. The second machine freezes then, and
# the last is the spare one. So 65 machines of 16 nodes make a job of 1,024.
set -eu -o pipefail
prefix=$1 nodes=$2 ranks=$3
shift 3
folder=$(mktemp -d)
trap 'rm -r "$folder"' EXIT
"$prefix/bin/mpicc" -O2 -o "$folder/outlast" "$(dirname "$0")/outlast.c"
# Each machine has another folder.
export SHOAL_ROLE=outlast
lost=$((ranks * ($# ? nodes : 1)))
for round in 1 2; do
    echo "$(date +%s.%3N) launch $round"
    # The variable is for the rank's own shell to expand.
    # shellcheck disable=SC2016
    env -C "$folder" "$(realpath "$prefix")/bin/shoal" run --timeout 10m --layout "${nodes}x$ranks" --spares "$lost" \
        "$@" ${1:+--job "outlast-$round"} -- sh -c 'TILE=$PMI_RANK exec ./outlast "$0" "$0"' "$lost"
done
