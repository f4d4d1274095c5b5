#!/bin/bash
# Sixteen busy devices ignore their limits. A manager of 0.6.0 takes their enclave over, and they are then mended.
# Right (reuse; "until it has obeyed for 5 s"): the nodes soon share the whole cap of 130kW again. CONTROL=1: the second manager is of this version.
# Wrong: only a new manager can end the roots' record of a trial, so 30kW stay set aside for good, and neither `status` nor `why` says so.
# shellcheck source=/dev/null disable=SC2034
. "$(dirname "$0")/../lib/lib.sh"
second=${FORMAT6:?}; [ -z "${CONTROL:-}" ] || second=$WL
CAP=130kW; up --device inband; sleep 1; bg second "$second" manager --id 2 --listen "$NET.11:0"; sleep 2
wl device hold 'n[01-16]' 3.1kW; sleep 8; wl status | grep -q devices_departing || exit 2
crash manager; sleep 3; wl device release 'n[01-16]'; sleep "${WAIT:-25}"
try status; try why n01; s=$(sum); echo "the settings are $s W, under a cap of 130000 W"; ((s > 125000))
