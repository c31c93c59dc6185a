#!/bin/sh
# Runs the same forecast on two different emulated clusters, and compares the digests.
# usage: demo.sh SHOAL TIDAL
# shellcheck disable=SC2086 # The variables that hold options are split at spaces.
set -eu
shoal=$1 tidal=$2
. "$(dirname "$0")/compare.sh"

link="--latency 50us --bandwidth 2500mbit"
model="--steps 6000 --transpose 4MiB --transpose-every 1500"

forecast "Two nodes of six ranks" "$shoal" run --layout 2x6 $link -- "$tidal" $model
forecast "Four uneven nodes, with the ranks scattered over them" \
    "$shoal" run --layout 5,1,4,2 --place random:7 $link -- "$tidal" $model
compare_digests
