#!/bin/sh
# A wrapper that uses the descriptors which a shell leaves to it, but for that of Slurm's PMI-2, and hides its program's status.
for number in 3 4 5 6 7 8 9; do
    [ "$number" = "${PMI_FD:-}" ] || eval "exec $number>&2"
done
"$@"
true
