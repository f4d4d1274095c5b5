#!/bin/bash
# `cap set 170kW >> LOG`, where the log's disk is full. The cap is changed and enforced, and the command exits 2, "nothing changed". Every changing command does so:
# cli.classify maps any error that it does not know to bad input. Right (A9): no code from 1 to 3 once a change is saved. CONTROL=1 writes to /dev/null.
. "$(dirname "$0")/../lib/lib.sh"
up; out=/dev/full; [ -z "${CONTROL:-}" ] || out=/dev/null
wl cap set 170kW >$out; code=$?; echo "  [exit $code]"
wl cap | grep '^cap.*170kW' || exit 0
((code == 0 || code > 3))
