#!/bin/bash
# `node rotate-key n05 > FILE`, as in docs/reference/security.md, where the disk is full. `token create` does the same.
# Right: exit 2 means "nothing changed" (docs/operating.md). So either the node keeps its lease, or the exit code is not 1 to 3.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl node rotate-key n05 >/dev/full; rc=$?; echo "  [exit $rc]"; sleep 4
! wl status | grep key_unused || ((rc > 3))
