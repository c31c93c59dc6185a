#!/bin/bash
# Records the timings on which tests judge stragglers. Run it after `make`, if the library comes to measure them differently.
# NAME.json.gz is a trace, for tests/suite/diagnosis/report.rs. NAME.samples is what `shoal status` sees, for its own tests.
set -eu
cd "$(dirname "$0")/../.."
here=$PWD/tests/recordings bin=build/prefix/bin scratch=$(mktemp -d)
trap 'kill $(jobs -p) 2> /dev/null || true; rm -r "$scratch"' EXIT

# 32 ranks to a core make the noise that must not pass for a straggler.
crowded=(taskset --cpu-list 0-11 "$bin/shoal" run --layout 16x24)

# trace NAME COMMAND...
trace() {
    SHOAL_TRACE=$scratch/trace "${@:2}" > /dev/null
    sed "s|$scratch/||" "$scratch/trace" | gzip --best > "$here/$1.json.gz"
}

# sample NAME COMMAND...
sample() {
    "${@:2}" > "$scratch/$1.log" &
    until grep -qs troubled "$scratch/$1.log"; do kill -0 $!; sleep 0.1; done
    RECORD_PID=$! RECORD_TO=$here/$1.samples cargo test --quiet -p shoal-cli --bin shoal -- --ignored recorded::record
    kill $!
    wait $! || true
}

cargo test -p shoal-cli --bin shoal --no-run
for program in troubles late; do $bin/mpicc -O2 tests/programs/$program.c -o "$scratch/$program"; done

trace stall $bin/shoal run --layout 4x2 "$scratch/late" one_stall 2
trace stall-long $bin/shoal run --layout 4x2 --fault slow:node=3:latency=2ms@0s "$scratch/late" one_stall 2
sample late "${crowded[@]}" "$scratch/troubles" late 5
sample halos "${crowded[@]}" "$scratch/troubles" halos 64
for program in only_steps only_sums only_halos only_transposes; do
    for link in narrow:rate=20mbit long:latency=2ms; do
        job=("${crowded[@]}" --fault "slow:node=9:${link#*:}@0s" "$scratch/troubles" "$program")
        trace "$program-${link%%:*}" "${job[@]}" 5
        sample "$program-${link%%:*}" "${job[@]}"
    done
done
