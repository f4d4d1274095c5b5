#!/bin/sh
# Prints the version of the packages: the newest number in the given changelog. It gets +dev if
# there are unreleased changes above it, since dpkg installs no version that does not begin with a digit.
set -eu
awk '/^## [0-9]/ { print $2 suffix; exit } /^## / { suffix = "+dev" }' "$1"
