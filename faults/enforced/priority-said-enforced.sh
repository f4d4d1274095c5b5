#!/bin/bash
# Two jobs share a cap that binds. The manager is paused, and an operator makes one job high. The command says "enforced" at once and exits 0,
# though no node has heard of it and no setting has changed.
# Right: when it says so, that job's nodes have their watts. CONTROL=1 leaves the manager running.
. "$(dirname "$0")/../lib/lib.sh"
CAP=130kW; up; wl job start a 'n[01-32]' >/dev/null; wl job start b 'n[33-64]' >/dev/null; sleep 2
[ "$CONTROL" ] || kill -STOP "$PID_manager"
wl job priority a high --wait 1s | tee "$D/said"; sleep 1
setting=$(wl device show n01 --json | python3 -c 'import json, sys; print(json.load(sys.stdin)[0]["setting_w"])')
echo "a second later n01 wants 2500 W and is set to $setting W"; ((setting >= 2450)) || ! grep -q ^enforced "$D/said"
