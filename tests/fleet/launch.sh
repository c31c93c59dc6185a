#!/bin/sh
# launch.sh DIRECTORY COMMAND...: runs a machine's launcher, and records when it began and how it ended.
directory=$1
shift
mkdir -p "$directory"
TRIAL_LAUNCH_S=$(date +%s.%3N)
export TRIAL_LAUNCH_S
echo "launch $TRIAL_LAUNCH_S" >> "$directory/log"
"$@"
status=$?
echo "exit $(date +%s.%3N) $status" >> "$directory/log"
exit $status
