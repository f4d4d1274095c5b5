#!/bin/bash
# A hand-kept CSV file has a column of remarks, in which two rows say "the same" with a ditto mark. It is imported with --prune.
# Right: every rack keeps its limit, or the file is refused. 57e97dd: the two marks are taken for one quoted cell, which swallows the row of rack3; its breaker's limit is removed, with exit 0.
# The same goes for an opened quote and a later inch mark. CONTROL=1 writes "ditto".
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW up; mark='"'; [ "$CONTROL" ] && mark=ditto
sheet() { printf '%s\n' 'Name,Nodes,Limit (kW),Remark' 'rack1,n[01-16],30,new PDU' "rack2,n[17-32],30,$1" "rack3,n[33-48],30,$1" 'rack4,n[49-64],30,old PDU'; }
sheet '' | wl circuit import - || exit 2
sheet "$mark" >"$D/hall.csv"; try circuit import "$D/hall.csv" --prune; try circuit list
wl circuit list | grep -q rack3
