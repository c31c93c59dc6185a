#!/bin/sh
# rank_3_lacks_providers.sh -- PROGRAM...: runs a rank, and hides all of libfabric's providers if it is rank 3.
shift
[ "$PMI_RANK" != 3 ] || export FI_PROVIDER=none
exec "$@"
