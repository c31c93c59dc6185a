#!/bin/sh
# each_rank_has_its_network.sh -- PROGRAM...: runs a rank as if it were a Slingshot job of its own.
shift
export SLINGSHOT_VNIS="10$PMI_RANK"
exec "$@"
