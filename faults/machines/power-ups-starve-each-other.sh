#!/bin/bash
# No fault, and the ceiling stands still. 128 busy `bmc` nodes use the whole cap, and 64 others are off. Slurm wakes those in pairs, one `node on` each second.
# 541ef50: each request waits until there is room for all later ones too, so none is enforced, and no node may boot, until the requests stop.
# Right: the first is enforced in about the 2 s that it takes alone; here 10 s are allowed. CONTROL=1 sends only the first.
NODES='n[001-192]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=300kW; roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[001-128]'
wl node off 'n[129-192]' --timeout 30s >/dev/null || exit 2
sleep 5; (($(sum) > 295000)) || exit 2
start=$SECONDS
[ -n "${CONTROL:-}" ] || { for i in $(seq 131 2 179); do sleep 1; wl node on "n[$i-$((i + 1))]" --no-wait >/dev/null; done & }
wl node on 'n[129-130]' --wait 40s; code=$? took=$((SECONDS - start))
echo "the first request exits $code after $took s"; ((code == 0 && took <= 10))
