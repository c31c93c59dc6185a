#!/bin/sh
# Runs a forecast in peace and then through the loss of two nodes, and compares the digests.
# usage: demo-faults.sh SHOAL TIDAL
# shellcheck disable=SC2086 # The variables that hold options are split at spaces.
set -eu
shoal=$1 tidal=$2
. "$(dirname "$0")/compare.sh"

cluster="--layout 4x2 --latency 50us --bandwidth 2500mbit"
model="--steps 8000 --transpose 4MiB --transpose-every 250"

forecast "Without faults" "$shoal" run $cluster -- "$tidal" $model

# The pace makes the forecast last through all the faults, however fast the machine.
forecast "Node 1 is killed and node 2 frozen. Later both come back, and must change nothing" \
    "$shoal" run $cluster --spares 4 \
    --fault kill:node=1@2s --fault pause:node=2@5s --fault resume:node=2@17s --fault restart:node=1@18s \
    -- "$tidal" $model --pace 500 --survive
compare_digests
