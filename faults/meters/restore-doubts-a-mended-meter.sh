#!/usr/bin/env bash
# The building's meter reads 86% of the truth, and is caught. A backup is taken. The meter is repaired, and its reader sees that and believes it again. Later the roots are restored.
# Right (meters.md: "All returns to normal once the meter is well"): the same reader, which never stopped, goes on believing the sound meter.
# Wrong: it takes the backup's old catch for news. No reading can gain enough on so old a catch, so the fallback stays until somebody removes a file. CONTROL=1 takes the backup after the repair.
# shellcheck source=/dev/null
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/../lib/restorelib.sh"; source "$here/plantlib.sh"
CAP=200kW hungry; plant n01 n64 20000 0
echo "meters: [{name: building, includes_nodes: true, other_most: 90kW, other_rise: 5kW, late: 0s, $SOURCE}]" >"$D/meters.yaml"
counts() { status_is '.loads_w > 20000 and .loads_w < 45000'; }
back_up() { wl backup "$D/b" >/dev/null || unfit "no backup"; }
bg reader "$WL" meter --file "$D/meters.yaml"; within 60 counts || unfit "the meter does not count"; sleep 10
echo 0.86 >"$D/gain"; within 30 status_is '.loads_w == 90000' || unfit "the meter is not caught"
sleep 25; [ -n "${CONTROL:-}" ] || back_up
echo 1 >"$D/gain"; within 40 counts || unfit "the repair is not seen"
sleep 110; [ -z "${CONTROL:-}" ] || back_up
restore_all TERM; sleep 20; within 60 counts && throughout 5 counts; verdict=$?
wl status; wl meter check --file "$D/meters.yaml"; cat "$D/reader.log"; tail -n 1 "$D/truth"; exit $verdict
