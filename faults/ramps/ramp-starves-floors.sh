#!/bin/bash
# No fault. On `bmc` devices, while a cap falls by `--ramp`, no higher floor and no `node on` is ever enforced,
# though their watts were taken from the other nodes in the first 2 s. They wait for the whole ramp, however long; `slurm on` fails.
# The ceiling falls each second and cuts take 1.5 s, so there is no instant at which all that is held fits the newest ceiling.
# Right: each is enforced within a few seconds. CONTROL=1 lowers the cap with no ramp.
CAP=150kW; source "$(dirname "$0")/../lib/lib.sh"
roots --device bmc
bg manager "$WL" manager --id 1 --listen "$NET.10:0"
agent 'n[01-60]'
wl node off 'n[61-64]' --timeout 30s >/dev/null || exit 2
sleep 3
if [ -n "$CONTROL" ]; then try cap set 100kW; else try cap set 100kW --ramp 30kW/min; fi
sleep 5
bad=0
for change in "node on n[61-64]" "floor set n01 2kW"; do
	set -f; echo "\$ wattlease $change"; wl $change --wait 15s 2>&1 || bad=1; set +f
done
wl device show n01; wl status | grep -i -A4 'warning\|pending' | cut -c1-160
exit $bad
