#!/usr/bin/env bash
# A sheet of circuits begins with a column of breakers, in which one cell is "# 12" and another "#13". It is imported with --prune, to lower both racks.
# Right: "other columns are ignored", and "a file that could be misread is refused" (reference/cli.md, which has no comments). Both racks have their limits, or nothing changes.
# Wrong: the first row is taken for a comment. Its rack's circuit is removed, the import is "enforced", and the rack takes over 40 kW where the sheet says 24.
# CONTROL=1 writes that cell with no space.
NODES='n[01-32]'; source "$(dirname "$0")/../lib/lib.sh"
CAP=90kW up
{ wl circuit add rack1 'n[01-16]' 30kW && wl circuit add rack2 'n[17-32]' 30kW; } >/dev/null || unfit "no circuits"
cell='# 12'; [[ -z ${CONTROL:-} ]] || cell='#12'
printf '%s\n' 'Breaker,Name,Nodes,Limit (kW)' "$cell,rack1,n[01-16],24" '#13,rack2,n[17-32],24' >"$D/hall.csv"
most=24000; wl circuit import "$D/hall.csv" --prune || most=30000
sleep 3; wl circuit list; rack=$(wl device show 'n[01-16]' --json | jq 'map(.setting_w) | add')
echo "rack1 has $rack W, and may have $most W"; ((rack <= most))
