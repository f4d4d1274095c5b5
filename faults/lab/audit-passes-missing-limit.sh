#!/bin/bash
# A lab's record is edited: one replica applies every revision, but its ledger never shows a circuit's saved limit.
# The audit says that every promise held. Right: exit 1, or 2 for a record that cannot be judged. CONTROL=1 leaves the record as it is.
. "$(dirname "$0")/../lib/auditlib.sh"
doctor <<'X'
change, lines = read("requests.jsonl")[1]["revision"], read("ledger/root-2.jsonl")
del next(l for l in lines if l["revision"] == change)["limits_w"]; write("ledger/root-2.jsonl", lines)
X
