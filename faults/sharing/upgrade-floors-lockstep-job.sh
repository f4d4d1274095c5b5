#!/bin/bash
# A lockstep job runs on two enclaves, under a cap with room for all. All its nodes have floors of 1.8kW, and a rack's limit holds 16 of them at 2.4kW. The managers are half way through an upgrade: the rack's is of 0.6.0.
# Right: the other enclave's nodes have about 2.4kW, as they do under two managers of either release. CONTROL=1 has upgraded both.
# Wrong: the old manager counts a pace from the floor, and the new one takes the raised floor off it again. So its nodes stay at their floors until the upgrade is over.
export NODES='n[001-128]'
. "$(dirname "$0")/../lib/lib.sh"
old=$FORMAT6; [ "$CONTROL" ] && old=$WL
new=$WL; WL=$FORMAT6; CAP=396kW roots --enclave-size 64; WL=$new
for n in 1 2 3; do stop root$n; root $n; sleep 1; done
bg manager1 "$old" manager --id 1 --listen "$NET.10:0"; bg manager2 "$WL" manager --id 2 --listen "$NET.11:0"
bg agent "$FORMAT6" node --name "$NODES" --listen "$NET.20:0" --demand 3kW; sleep 5
case $(wl enclave --json | jq -c 'map(.manager)') in
'[1,2]') rack='n[001-016]' others='n[065-128]' ;;
'[2,1]') rack='n[065-080]' others='n[001-064]' ;;
*) wl enclave; exit 2 ;;
esac
mean() { wl device show "$1" --json | jq 'map(.setting_w) | add / length | floor'; }
wl floor set "$NODES" 1.8kW && wl circuit add rack "$rack" 38.4kW && wl job start j "$NODES" --lockstep || exit 2
sleep 14; echo "the rack's nodes have $(mean "$rack") W each, and the other enclave's $(mean "$others") W"; wl status | grep ^draw
(($(mean "$others") > 2300))
