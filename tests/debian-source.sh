#!/bin/sh
# debian-source.sh PACKAGE FOLDER: unpacks the upstream part of a source package of Debian's.
set -eu
mkdir -p "$2/.apt/lists/partial" "$2/.apt/sources"
cd "$2/.apt"

# The machine's own Debian mirror, asked for sources. Its lists are kept here, so no privilege is needed.
# shellcheck disable=SC2016 # The variables are apt's.
apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) $(COMPONENT)' 'Created-By: Packages' 'Label: Debian' |
    sort -u > sources/debian.list
apt="apt-get -qq -o Dir::Etc::SourceList=/dev/null -o Dir::Etc::SourceParts=$PWD/sources
     -o Dir::State::Lists=$PWD/lists -o Dir::Cache=$PWD -o APT::Sandbox::User=$(id -un)"
$apt update
$apt source --download-only "$1"
tar -xf "$1"_*.orig.tar.*z -C .. --strip-components 1
