#!/bin/sh
# Runs one rank, so that Hydra or Slurm lets the others outlive its crash. See docs/spares.md.
# usage: LAUNCHER [OPTION...] shield.sh PROGRAM [ARGUMENT...]

# Both launchers signal the program too, which may mean to go on.
trap : HUP INT QUIT TERM USR1 USR2 XCPU ALRM

# Hydra kills all ranks of a host when it sees one die of a signal. This way it sees an exit status.
"$@"
status=$?

# Slurm may kill all that is left on a node once its tasks have ended, and the node's witness has yet to speak.
[ $status -le 128 ] || sleep 1
exit $status
