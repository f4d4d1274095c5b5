#!/bin/bash
# A lab's record is edited: a node stays above its floor throughout a cut of 6 s from everything, on rows whose manager is 0 (or blank, or unknown).
# The audit says that every promise held. Right: exit 1, or 2 for a record that cannot be judged. CONTROL=1 leaves the record as it is.
. "$(dirname "$0")/../lib/auditlib.sh"
doctor <<'X'
cut, path = read("faults.jsonl")[0], "settings/n0033.csv"; head, *rows = open(path)
rows += [f"{t},n0033,1201,1200,{t + 2700000},e001,0\n" for t in range(cut["from_us"] + 1000000, cut["to_us"] - 500000, 1000000)]
open(path, "w").writelines([head] + sorted(rows, key=lambda r: int(r.split(",")[0]))); run["lines"][path] = len(rows) + 1
X
