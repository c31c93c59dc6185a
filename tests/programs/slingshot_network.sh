#!/bin/sh
# slingshot_network.sh VARIABLE -- PROGRAM...: runs a rank on a Slingshot network that it shares with all that have its value of VARIABLE.
SLINGSHOT_VNIS=10$(printenv "$1")
export SLINGSHOT_VNIS
shift 2
exec "$@"
