#!/bin/bash
# Two real nodes run under 5kW, and a limit of 3kW is saved for 25 s later. Before it starts, one node is retired with `wattlease-guard restore`.
# Right (C7): the limit holds from its start, since `restore` refuses, as it does once the limit applies. CONTROL=1 has it apply at once.
# Wrong: the roots look only at today's ceiling, so the limits are lifted, and add up to 4.4kW under 3kW.
# shellcheck source=/dev/null disable=SC2016,SC2154
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for n in r1 r2; do meter $n caps; done
CAP=5kW cluster 2 enforce --boot 1.2kW
await 30 '(($(limits r1 r2) <= 5000 && $(limits r1) > 2400 && $(limits r2) > 2400))' || exit 2
start=$((SECONDS + 25)) from=(--from "$(date -u -d '25 seconds' +%FT%TZ)"); [ -z "${CONTROL:-}" ] || from=()
wl limit add dr 3kW "${from[@]}" --for 1h || exit 2
stop guardr1; "$GUARD" restore --sysfs "$T/r1/sys" --originals "$T/r1/originals.json"; echo "restore exited $?"
await 40 '((SECONDS > start + 6))'; wl status; echo "the limits add up to $(limits r1 r2)W, $((SECONDS - start)) s after the start"
(($(limits r1 r2) <= 3000))
