#!/bin/bash
# The main job on crowded machines, emulated on the caller's cores: give it 8 with taskset. Each machine is a network namespace
# with its share of the cores and its own launcher, and its nodes share one port. Shoal is told nothing. Needs root.
# usage: crowded.sh PREFIX [PHASE...]    The phases are those of costs.c; by default steps=3 alone=3 leg=3.
# Variables: MACHINES=2, LAYOUT=4x64 (of each), MBIT=1000 (each port), DELAY_US=500, and PROGRAM, a binary in place of costs.c.
set -euo pipefail
[ $$ = 1 ] || exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
prefix=${1:?usage: crowded.sh PREFIX [PHASE...]} here=$(dirname "$0")
shift
(($#)) || set -- steps=3 alone=3 leg=3
: "${MACHINES:=2}" "${LAYOUT:=4x64}" "${MBIT:=1000}" "${DELAY_US:=500}"
read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
each=$((${#cores[@]} / MACHINES))
((each)) || { echo "crowded.sh: $MACHINES machines need as many cores" >&2 && exit 2; }

mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /dev/shm && folder=$(mktemp -d -p /dev/shm)
head -c 32 /dev/urandom | install -m 600 /dev/stdin "$folder/secret"
"$prefix/bin/mpicc" -O2 "$here/costs.c" -o "$folder/costs"
cc -O2 -pthread "$here/../testbed/wire.c" -o "$folder/wire"
# The wire takes its time from the ranks' cores, but does not queue for them.
coproc WIRE { exec chrt --fifo 1 "$folder/wire" "$MACHINES" "$DELAY_US" "$MBIT" inf 0 -1; }
read -ru "${WIRE[0]}"

for ((machine = 0; machine < MACHINES; machine++)); do
    ip netns add "m$machine"
    ip link set "tap$machine" netns "m$machine" name eth0
    ip -n "m$machine" -batch - <<< "link set lo up
        link set eth0 address 02:00:00:00:00:01 arp off mtu 9000 txqueuelen 10000 up
        address add 10.200.0.$((machine + 1))/24 dev eth0"
    tc -n "m$machine" -batch - <<< "qdisc add dev eth0 root handle 1: tbf rate ${MBIT}mbit burst 96kb limit 16mb
        qdisc add dev eth0 parent 1:1 pfifo_fast"
done

ranks=$((${LAYOUT/x/*}))
echo "$MACHINES machines of $LAYOUT on $each cores; ports of $MBIT Mbit/s, $DELAY_US us apart"
printf '%s\n' "$@" | awk -F = -v sent=$((ranks * (MACHINES - 1))) -v rate=$((MBIT * MACHINES)) \
    '/^(alone|leg)=/ { printf "the limit of %s: %.2f s, for its bytes through a port\n", $0, $2 * 2 ^ 20 * 8 * sent / rate / 1e6 }'
echo "the limit of a step: its computing, for $((ranks / each)) ranks in turn"

launchers=()
for ((machine = 0; machine < MACHINES; machine++)); do
    own=${cores[*]:machine*each:each}
    ip netns exec "m$machine" unshare --uts taskset -c "${own// /,}" sh -c "hostname m$machine && exec \"\$@\"" - \
        "$prefix/bin/shoal" run --machines "$MACHINES" --machine "$machine" --job crowded --rendezvous 10.200.0.1:7000 \
        --secret-file "$folder/secret" --layout "$LAYOUT" -- "${PROGRAM:-$folder/costs}" "$@" &
    launchers+=($!)
done
for launcher in "${launchers[@]}"; do wait "$launcher"; done
echo stats >&"${WIRE[1]}"
head -n 1 <&"${WIRE[0]}"
