#!/bin/bash
# A node with a sound ACPI meter runs a light job. The sensor of one GPU has frozen at the 560W that it drew in the last job.
# Right: the job is billed what the meter shows, as in 0.4.0. CONTROL=1 freezes nothing.
# Wrong: the meter is taken for failed, and the job is billed nothing.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for n in 1 2 3 4; do gpu r1 $n; done; package r1 0; meter r1
CAP=4kW cluster 1 watch --rest 200W
await 20 'wl status | grep -q "^draw *2\.[78]"' || exit 2
[ -n "$CONTROL" ] || put "$(gpudir r1 1)" shows=560000000
for n in 1 2 3 4; do put "$(gpudir r1 $n)" demand=60; done; put "$(zonedir r1 0)" demand=120
sleep 6; wl job start j r1 >/dev/null || exit 2; sleep 10; wl status
ended j | jq -e '(.energy_j // 0) >= 5000'
