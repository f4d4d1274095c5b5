#!/bin/bash
# 64 running nodes join an enclave while it has no manager. A move or a merge during a takeover does the same, but only for a moment.
# Right: `status` counts their floors. It kept the enclave's totals from before, so they were missing for a second or two. CONTROL=1 leaves the manager running.
CAP=400kW NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
up --enclave-size 128 --when-cut-off keep; wl node remove 'n[065-128]' >/dev/null || exit 2; sleep 5; wl status >/dev/null
[ -n "${CONTROL:-}" ] || { kill -9 "$PID_manager"; until wl status | grep " 0 answering"; do sleep 0.05; done; }
wl node add 'n[065-128]' --to e001 --no-wait >/dev/null || exit 2
for _ in {1..8}; do
	sleep 0.2; shown=$(wl status --json | grep -o '"setting_w":[0-9]*' | head -1 | cut -d: -f2); has=$(sum)
	echo "status has settings of $shown W, and the devices $has W"; ((shown * 100 >= has * 98)) || wrong=1
done
((!wrong))
