#!/bin/bash
# A CSV's column "power" has a column "unit" beside it, which says that half of the rows are degC, or that all are Wh. `lab import` reads them all as watts, and exits 0.
# It does the same with the columns power_consumed_whr and watt_secs, which are energy.
# Right: each file is refused, as it is when the column is named "value" or watt_hours. CONTROL=1 names them so.
. "$(dirname "$0")/../lib/lib.sh"
column=power whr=power_consumed_whr secs=watt_secs flags=() wrong=0
[ -n "$CONTROL" ] && column=value whr=power_consumed_wh secs=watt_seconds flags=(--power-column value)
csv() { local t row; echo "time,$1"; shift; for t in 0 1 2 3 4 5; do for row; do echo "$((1700000000 + t * 10)),${row/X/$((1000 + t * 300))}"; done; done; }
refused() { if wl lab import "$D/a.csv" "$@" >/dev/null; then echo "imported: $(head -n 3 "$D/a.csv" | xargs)"; wrong=1; fi; }
csv power_w X >"$D/a.csv"; wl lab import "$D/a.csv" >/dev/null || exit 2
csv "unit,$column" W,X degC,900 >"$D/a.csv"; refused "${flags[@]}"
csv "unit,$column" Wh,X >"$D/a.csv"; refused "${flags[@]}"
for name in "$whr" "$secs"; do csv "$name" X >"$D/a.csv"; refused; done
exit $wrong
