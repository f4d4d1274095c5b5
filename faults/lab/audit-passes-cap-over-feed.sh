#!/bin/bash
# A lab's record is edited: an operator's cap of 170kW, which the scenario does not list, is saved and enforced under a feed of 160kW.
# The audit says that every promise held. Right: exit 1, or 2 for a record that cannot be judged. CONTROL=1 leaves the record as it is.
. "$(dirname "$0")/../lib/auditlib.sh"
doctor <<'X'
at, requests, last = run["end_us"] - 1000000, read("requests.jsonl"), max(read(f"ledger/root-{n}.jsonl")[-1]["revision"] for n in (1, 2, 3))
write("requests.jsonl", requests + [dict(requests[0], cap_w=170000, sent_us=at, saved_us=at + 9000, done_us=at + 10000, revision=last + 1)])
for path in (f"ledger/root-{n}.jsonl" for n in (1, 2, 3)):
    lines = read(path); write(path, lines + [dict(lines[-1], t_us=at + 5000, revision=last + 1, cap_w=170000)])
X
