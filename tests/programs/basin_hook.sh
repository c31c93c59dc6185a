#!/bin/sh
# The command before a restart of basin.cc on six ranks. It picks the last step of which all have a whole file, and notes its own
# start and end in `events`. The first time, it also runs the script that is its argument, with its parent's number in $KEEPER.
echo hook >> events
if [ $# -gt 0 ] && mkdir once 2> /dev/null; then
    KEEPER=$PPID sh "$1" || exit
fi
find . -name 'state.*' -size 8000c | cut -d. -f3 | sort -n | uniq -c | awk '$1 == 6 { last = $2 } END { print last + 0 }' > start
echo "done" >> events
