#!/bin/bash
# `node add` of 10 nodes waits for room on bmc devices. A meter's reading rises just then, so their floors no longer fit, and are never reserved.
# A second operator removes those nodes. Right: the first command ends as replaced (exit 7), since "enforced" tells its operator that they may be powered.
# 541ef50: "enforced", exit 0, with no floor reserved for them; powered, they would take the floors to 88.8kW under a ceiling of 85kW.
# CONTROL=1 leaves out the removal, and the first command goes on waiting (exit 5).
. "$(dirname "$0")/../lib/lib.sh"
CAP=100kW; up --device bmc; sleep 5; wl load set cooling 5kW >/dev/null; sleep 3
(sleep 0.4; wl load set cooling 15kW >/dev/null; sleep 2; [ "$CONTROL" ] || wl node remove 'x[01-10]' >/dev/null 2>&1) & other=$!
wl node add 'x[01-10]' --wait 10s; code=$?; wait $other; echo "exit $code"
wl status | grep -E '^(ceiling|floors|pending)'; try history --limit 2
[ $code != 0 ]
