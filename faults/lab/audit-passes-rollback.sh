#!/bin/bash
# A lab's record is edited: 2 s before the end, with no root restarted, all three ledgers go back to the revision before a saved lowering, and end there.
# The audit says that every promise held. Right: exit 1, or 2 for a record that cannot be judged. CONTROL=1 leaves the record as it is.
. "$(dirname "$0")/../lib/auditlib.sh"
doctor <<'X'
lowering = read("requests.jsonl")[0]["revision"]
for path in (f"ledger/root-{n}.jsonl" for n in (1, 2, 3)):
    lines = read(path); write(path, lines + [dict([l for l in lines if l["revision"] < lowering][-1], t_us=run["end_us"] - 2000000)])
X
