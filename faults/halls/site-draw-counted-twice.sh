#!/bin/bash
# An urgent job passes back and forth between two halls, and then one of them leaves.
# Right: the draw that the site shows never passes its cap. And a dry run of a joining does not promise that no job would lose power.
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1; cluster west 2; admit east 100kW
at site hall ticket east | at west site join - --dry-run | grep 'any job may lose power' || wrong=1
admit west 100kW; reach west 150; sleep 1
shown() { until [ -e "$D/end" ]; do at site status --json; sleep 0.05; done >"$D/shown"; }
shown & reader=$!
for hall in east west east west east west east west; do at $hall job start j "${hall}[01-64]" --priority high; reach $hall 190; at $hall job end j; done >/dev/null
reach east 150; at east site leave; reach west 190; sleep 1; touch "$D/end"; wait $reader
most=$(python3 -c 'import json, sys; print(max(json.loads(line).get("draw_w", 0) for line in sys.stdin))' <"$D/shown")
echo "the highest draw shown was $most W"
((most > 290000 && most <= 300000 && !wrong))
