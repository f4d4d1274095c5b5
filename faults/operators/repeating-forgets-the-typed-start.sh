#!/usr/bin/env bash
# Right: `limit set` "keeps what you leave out". A limit from 14:00 with no end that is given days and --until 18:00 holds 14:00-18:00, as one with an end does.
# Wrong: it holds 00:00-18:00 on each of those days. CONTROL=1: it had an end.
source "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up
wl limit add peak 120kW --zone UTC --from 'tomorrow 14:00' ${CONTROL:+--until 16:00} || exit 2
try limit set peak --days mon-fri --until 18:00
wl limit list --json | jq -e '.limits[0].daily == "14:00-18:00"'
