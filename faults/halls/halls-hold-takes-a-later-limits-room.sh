#!/bin/bash
# A site saves a limit of 170kW 30 s ahead, which is called enforced, since no node has a hold. One of its two halls then tells its nodes to keep their settings when cut off, and their agent hangs.
# Right (A3; limits.md: "a new hold ... that would take that room is refused"): the hold is refused or not called enforced, or the limit holds. CONTROL=1 leaves the hold out.
# Wrong: the hall knew nothing of the limit, and called the hold enforced at once. The limit was passed by 100kW for as long as the agent hung.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 380kW; cluster a 2; hung=$!; cluster b 3; admit a 80kW; admit b 80kW; reach a 190 30; reach b 190 30
start=$((SECONDS + 30)); at site limit add dr 170kW --from +30s --for 1h --wait 5s || unfit "the limit is not enforced"
[[ ${CONTROL:-} ]] || at a node set 'a[01-64]' --when-cut-off keep --wait 8s || exit 0
sleep 3; kill -STOP "$hung"; sleep $((start + 4 - SECONDS))
at site status; echo "4 s into the limit the settings are $(kw '')kW, where 170kW are allowed"
(($(kw '') <= 170))
