#!/bin/bash
# 16 nodes that keep their settings hang at 2.5kW, and their floors are raised to 2.4kW, which is less. Then `node on` names them, though they are on.
# Right (reuse): that takes no more watts, so the others keep their 2.5kW. CONTROL=1 leaves `node on` out.
# Wrong: the new floors are reserved on top of the kept settings, and the others lose 19kW until those nodes return, even if the floors are lowered again.
# shellcheck source=/dev/null disable=SC2034,SC2154
. "$(dirname "$0")/../lib/lib.sh"
CAP=160kW; roots --when-cut-off keep; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-16]' hung; agent 'n[17-64]'; sleep 6; (($(sum) > 158000)) || exit 2
kill -STOP "$PID_agenthung"; sleep 5; wl floor set 'n[01-16]' 2.4kW --no-wait || exit 2
[ -n "${CONTROL:-}" ] || wl node on "$NODES" --no-wait || exit 2
sleep 10; try status; s=$(sum); echo "the settings are $s W, under a cap of 160000 W"; ((s > 155000))
