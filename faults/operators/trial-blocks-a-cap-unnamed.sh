#!/bin/bash
# Sixteen devices were stuck, are mended, and are on trial while their job idles. The cap is lowered to where their range has no room. There are no jobs.
# Right: the cap is enforced, or `status` or `why` names the nodes or the trial that it waits for, and `why` blames no priority. CONTROL=1: no device was stuck.
# Wrong: "the managers have yet to give up their watts" and "higher priorities take all that the floors leave". Nothing leads to those nodes.
# shellcheck source=/dev/null disable=SC2034
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n14,1.2kW\n300,1.2kW\n' >"$D/trace"
CAP=130kW; roots --device inband; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"
sleep 5; [ -n "${CONTROL:-}" ] || wl device hold 'n[01-16]' 3.1kW
sleep 10; wl device release 'n[01-16]'; sleep 10; wl cap set 100kW --no-wait || exit 2; sleep 8
{ wl status; wl why n20; } | tee "$D/said"
! grep -q 'higher priorities' "$D/said" && grep -qE '100kW, enforced|n\[01-16\]|trial' "$D/said"
