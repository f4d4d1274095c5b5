#!/bin/bash
# Images are taken of three roots. Two roots and then a circuit are added. After a power cut the first three come back from their images, and withdraw. Roots 4 and 5 then boot with whole disks.
# Right (roots.md): `root list` does not advise replacing those two, and with all five running, --accept-loss "restores the longest log that is left", or waits. CONTROL=1 boots all five together.
# Wrong: the only two disks with the saved changes are called foreign, and the loss is accepted from an image, so the circuit is gone.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
start() { for n in 1 2 3; do root $n; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; }
later() { for n in 4 5; do root $n --cluster admin; done; }
roots; cd "$D" || exit 2; sleep 1; halt; mkdir image; cp -a c data-? image; start; sleep 3; copy admin
for n in 4 5; do wl root add "$NET.$n" --cluster admin >/dev/null || exit 2; root $n --cluster admin; sleep 4; done
wl circuit add late n01 2kW --no-wait || exit 2
sleep 1; halt; rebooted; rm -r c data-[123]; mv image/* .
if [ -n "${CONTROL:-}" ]; then later; sleep 1; start; else start; sleep 4; later; fi
sleep 4; wl root list --cluster admin | tee list; wrong=0
! grep -q '^[45] .*root replace' list || { echo "WRONG: the good disks are to be replaced"; wrong=1; }
stop root4; root 4 --cluster admin --accept-loss --cap 150kW; sleep 4; try circuit list --timeout 1s
stop root1; root 1 --accept-loss --cap 150kW; sleep 6; try root list
if wl circuit list --timeout 2s >circuits && ! grep -q '^late' circuits; then echo "WRONG: the circuit is lost"; wrong=1; fi
exit $wrong
