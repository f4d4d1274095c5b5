#!/bin/bash
# As import-ditto-marks, but the row with the second ditto mark has a quoted cell after it. It is imported with --prune.
# Right (circuits.md): a file with "quotes that join whole rows" is refused. ed9150f: rack3's limit is removed, with exit 0. CONTROL=1 leaves that cell unquoted.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW up; who='"Cy Lee"'; [ "$CONTROL" ] && who='Cy Lee'
sheet() { printf '%s\n' 'Name,Nodes,Limit (kW),Remark,Who' 'rack1,n[01-16],30,new PDU,Ana' "rack2,n[17-32],30,$1,Bo" "rack3,n[33-48],30,$1,$who"; }
sheet same | wl circuit import - || exit 2
sheet '"' >"$D/hall.csv"; try circuit import "$D/hall.csv" --prune; try circuit list
wl circuit list | grep -q rack3
