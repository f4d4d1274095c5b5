#!/bin/bash
# 600 circuits each have a meter that is read from one real Prometheus, with its default settings. The file may have 10,000. No fault.
# Right (meters.md, files.md): every circuit's meter counts, and Prometheus still answers others. A reader that refuses the file would be right too.
# Wrong: the reader keeps a connection for each meter, and Prometheus takes 512. The other circuits are at their fallbacks for good, `meter check` blames
# their meters, and Prometheus answers nobody else for as long as the reader runs: no dashboard, and no second reader. CONTROL=1 has 480 circuits.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../bills/manylib.sh"
count=$((CONTROL ? 480 : 600)); big $count; racks $count 3.5kW; prometheus_of $count
{ echo circuits:; for ((n = 1; n <= count; n++)); do
	echo "  - {name: r$n, includes_nodes: false, other_most: 2kW, other_rise: 50W, sample: 4s, prometheus: {url: '$PROM', query: 'rack_watts{rack=\"$n\"}', scale: 1W}}"
done; } >"$D/meters.yaml"
wl meter check --file "$D/meters.yaml" >"$D/check" 2>&1; checked=$?; echo "meter check exits $checked, and finds $(grep -c ' ok$' "$D/check") of $count ok"; grep -v ' ok$' "$D/check" | head -n 2
((checked != 2)) || exit 0
bg reader "$WL" meter --file "$D/meters.yaml"
counted() { wl circuit list --json | jq '[.circuits[] | select(.load_w > 0 and .load_w < 1000)] | length'; }
all_count() { [ "$(counted)" = $count ]; }
within 45 all_count; right=$?
echo "$(counted) of $count meters count; the nodes have $(sum) W, and want $((count * 2500)) W"; tail -n 2 "$D/reader.log" | cut -c1-700
if prometheus_answers; then echo "Prometheus answers"; else
	echo "Prometheus answers nobody else"; right=1; stop reader; within 10 prometheus_answers && echo "it does once the reader is stopped"
fi
((right == 0 && checked == 0))
