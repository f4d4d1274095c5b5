#!/bin/bash
# As retired-node-passes-enforced-cap, with the users of the packaged units: the guard is root in the agent's group, the agent is not root, and `sudo wattlease-guard restore` is in root's group.
# Right (B1): the limits fit the cap, or it is no longer called enforced. CONTROL=1 runs `restore` in the agent's group.
# Wrong: the socket on which `restore` watches belongs to root's group, so the agent cannot connect and tells nobody. 5.4kW under an "enforced" 4.4kW, for good.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
nobody=65534; in_group=(setpriv --regid "$nobody" --clear-groups)
chmod a+x "$RUNTIME_DIRECTORY" "$RUNTIME_DIRECTORY/.." "$D"; cp "$WL" "$D/wattlease"
guard() { install -d -m 750 -g "$nobody" "$T/$1/run"; bg "guard$1" "${in_group[@]}" "$GUARD" "$2" --sysfs "$T/$1/sys" --socket "$T/$1/run/socket" --originals "$T/$1/originals.json" "${FLAGS[@]}"; }
real() {
	mkdir "$D/$1"; cp -a "$D/c" "$D/$1/c"; chown -R "$nobody" "$D/$1"
	WATTLEASE_CLUSTER=$D/$1/c WATTLEASE_DEVICES=$D/$1/dev CACHE_DIRECTORY=$D/$1/cache \
		bg "agent$1" "${in_group[@]}" --reuid "$nobody" "$D/wattlease" node --name "$1" --listen "$NET.$((20 + ${1#r})):7401" --guard "$T/$1/run/socket"
}
for n in r1 r2; do meter $n caps; done
CAP=4.4kW cluster 2 enforce --boot 1.2kW
await 30 '(($(limits r1 r2) > 4300 && $(limits r1 r2) <= 4400 && $(limits r1) > 1200 && $(limits r2) > 1200))' || { tail "$D"/*r1.log; exit 2; }; sleep 2
stop guardr1; ${CONTROL:+"${in_group[@]}"} "$GUARD" restore --sysfs "$T/r1/sys" --originals "$T/r1/originals.json"; (($? < 2)) || exit 2
sleep 15; wl status; tail -3 "$D/agentr1.log"; echo "the limits add up to $(limits r1 r2)W"
(($(limits r1 r2) <= 4400)) || wl status --json | jq -e '.standing != "enforced"' || exit 1
