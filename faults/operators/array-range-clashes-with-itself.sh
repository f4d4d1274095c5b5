#!/bin/bash
# Two tasks of an array share a node, each with a minimum of 2kW. One command gives the whole array a lower range, and another a higher one.
# Right (operating.md): both are taken, since afterwards no maximum is under any minimum. CONTROL=1 gives each task its own node.
# Wrong: each task's new range is checked against the other's old one, so both are refused.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
up; second=n01; [ -z "${CONTROL:-}" ] || second=n02
wl job start 11_1 n01 --min 2kW --max 2.1kW && wl job start 11_2 $second --min 2kW --max 2.1kW || exit 2
wl job set 11 --min none --max 1.5kW; lowered=$?
wl job set 11 --min 2.5kW --max 2.8kW && ((lowered == 0))
