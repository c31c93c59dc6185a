#!/bin/sh
# Installs gfortran from Debian's packages, unless it is there.
set -eu
as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi; }

command -v gfortran > /dev/null && exit
as_root apt-get update
as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends gfortran
