#!/bin/sh
# Installs what cluster.sh needs from Debian's packages, unless it is there. Nothing needs configuring.
set -eu
PATH=$PATH:/usr/sbin:/sbin
has() { for tool; do command -v "$tool" > /dev/null || return; done; }
as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi; }

has slurmctld slurmd srun ip ps && exit
as_root apt-get update
as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get install --yes --no-install-recommends slurmctld slurmd slurm-client iproute2 procps
