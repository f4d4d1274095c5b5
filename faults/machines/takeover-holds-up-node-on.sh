#!/bin/bash
# 16 nodes with an endless hold fill a circuit of 30kW, and lose power. Their floors are raised to 24kW in all while the manager restarts.
# Right (C9, Q17): `node on` is enforced, since those floors fit and the held watts cover them. Wrong: it waits for nodes that wait for it.
# CONTROL=1 does not restart the manager.
. "$(dirname "$0")/../lib/lib.sh"
manager() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; }
CAP=180kW; roots --reclaim-after never; manager; agent 'n[01-16]' hung; agent 'n[17-64]'; sleep 4
wl circuit add r 'n[01-16]' 30kW || exit 2
sleep 2; kill -KILL "$PID_agenthung"; [ -n "${CONTROL:-}" ] || kill -KILL "$PID_manager"
wl floor set 'n[01-16]' 1.5kW --no-wait || exit 2
sleep 3; [ -n "${CONTROL:-}" ] || manager
sleep 4; wl node on 'n[01-16]' --timeout 30s || { try status; exit 1; }
