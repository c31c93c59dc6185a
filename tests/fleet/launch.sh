#!/bin/bash
# launch.sh DIRECTORY COMMAND...: runs a machine's launcher, and records when it began and how it ended.
# So that a thousand machines' records can be collected, it cuts the output short and compresses the record.
directory=$1
shift
mkdir -p "$directory"
TRIAL_LAUNCH_S=$(date +%s.%3N)
export TRIAL_LAUNCH_S
echo "launch $TRIAL_LAUNCH_S" >> "$directory/log"
"$@" 2>&1 | { sed --unbuffered -E 's/^(.{400}).*/\1/; 100q'; cat > /dev/null; }
status=${PIPESTATUS[0]}
echo "exit $(date +%s.%3N) $status" >> "$directory/log"
for file in "$directory/log" "$directory/texts"; do
    [ -e "$file" ] && gzip < "$file" >> "$file.gz" && rm "$file"
done
exit "$status"
