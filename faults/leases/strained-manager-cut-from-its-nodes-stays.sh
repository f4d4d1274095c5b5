#!/bin/bash
# Three managers are short of CPU: they run for 30 ms in every 130, which costs no lease. Then all that one of them sends to nodes is lost for 12 s. It still reaches the roots.
# Right (promises.md: a manager that is "cut from some peers ... loses its work to a better one in about 1 s"): no lease runs out.
# Wrong: while all managers are strained, one that misses its nodes is taken for late and not for deaf, so its nodes fall. CONTROL=1 starves no manager.
# shellcheck source=/dev/null
NODES='n[001-384]' CAP=1MW; . "$(dirname "$0")/../lib/lib.sh"
roots --enclave-size 64
for m in 1 2 3; do bg "manager$m" "$WL" manager --id $m --listen "$NET.1$m:0"; done
agent "$NODES"; all_answer
within 30 status_is '[.managers[].enclaves] | length == 3 and min >= 1' || unfit "the managers do not share the enclaves"
[[ ${CONTROL:-} ]] || bg starver python3 -c 'import os, signal, sys, time
while True:
    for number, lasts in (signal.SIGSTOP, 0.1), (signal.SIGCONT, 0.03):
        for pid in sys.argv[1:]: os.kill(int(pid), number)
        time.sleep(lasts)' "$PID_manager1" "$PID_manager2" "$PID_manager3"
fallen() { wl device show --json | jq 'map(select(.left_us == 0)) | length'; }
none_fallen() { [ "$(fallen)" = 0 ]; }
throughout 5 none_fallen || unfit "nodes fall before the cut"
nft "table ip t { chain c { type filter hook input priority 0; ip saddr $NET.11 ip daddr $NET.20 drop; }; }" || unfit "no firewall"
most=0; for _ in {1..24}; do sleep 0.5; now=$(fallen); printf '%s ' "$now"; ((now < most)) || most=$now; done; echo "nodes had no lease"
wl history | grep -E 'takeover|fall' | head -4
[[ ${CONTROL:-} ]] || stop starver
((most == 0))
