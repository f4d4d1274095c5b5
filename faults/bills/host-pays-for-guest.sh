#!/bin/bash
# The manager is paused, so that no node hears of two guests. One comes and goes. The other stays, and its host ends before the manager is back.
# Right: no host is measured for the time in which its nodes were its guest's. 541ef50 shares no nodes.
. "$(dirname "$0")/../lib/lib.sh"
up; job() { wl job "$@" --no-wait >/dev/null; }
job start stays 'n[01-08]' --account stays; job start ends 'n[09-16]' --account ends; sleep 5
kill -STOP $PID_manager; job start short 'n[01-08]' --account guest; job start long 'n[09-16]' --account guest; sleep 8
job end short; job end ends; kill -CONT $PID_manager; sleep 5; job end stays; job end long; sleep 7; try usage
wl usage --json | python3 -c 'import json, sys
rows = {r["name"]: r for r in json.load(sys.stdin)["rows"]}
sys.exit(any(rows[host]["gap_node_s"] < 8 * 7.9 or not rows[host]["energy_j"] for host in ("stays", "ends")))'
