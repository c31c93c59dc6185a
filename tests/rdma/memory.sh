#!/bin/sh
# For guests.py: prints the private and the pinned memory of a rank with 1, 16 and 48 peers on verbs.
# A guest is too slow for more ranks. test_verbs.py measures a device alone with 256.
umask 077
echo 'known only to two guests' > /run/secret
# 48 ranks on four emulated cores are slow enough to pass for dead, so they start one by one and have no timeouts.
export SHOAL_TRANSPORT=ofi SHOAL_TIMEOUTS=off SHOAL_MACHINE=hop=3ms,link=30mbit
for peers in 1 16 48; do
    echo "$peers peers"
    # shellcheck disable=SC2016 # The rank's shell expands it.
    build/prefix/bin/shoal run --machines 2 --machine "$GUEST" --rendezvous 192.0.2.1:7000 --secret-file /run/secret \
        --job "memory$peers" -n $((GUEST ? peers : 1)) -- sh -c 'sleep "$PMI_RANK"; exec build/fabric memory' > /dev/null
done
