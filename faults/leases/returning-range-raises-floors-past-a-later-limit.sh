#!/bin/bash
# 16 nodes have floors of 2.8kW, and boot with devices that take only 1.5kW, as after losing their GPUs. A limit of 90kW is saved 25 s ahead, and fits. Then they are mended, and boot with their whole range.
# Right: the draw fits a limit that was saved 10 s ahead (promises.md), and no floor rises that would not fit a coming limit (limits.md). So the limit is refused, or the floors stay low until it has ended.
# Wrong: the devices boot at 1.2kW, and the roots raise their floors to 2.8kW, since only the present ceiling is asked for room. All through the limit the floors alone are 102.4kW.
# CONTROL=1 leaves the nodes unmended.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
boot() { bg rack "$WL" node --name 'n[01-16]' --listen "$NET.21:7401" --simulate "$@"; }
reboot() { stop rack; rm "$D"/dev/n{01..16}.device; boot "$@"; }
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'; boot; all_answer
wl floor set 'n[01-16]' 2.8kW >/dev/null || unfit "the floors are not enforced"
reboot --max 1.5kW
within 20 status_is '.answering == 64 and any(.warnings[]; .code == "hardware_mismatch")' || unfit "the narrow devices are not heard"
within 10 status_is '.floors_w == 81600' >/dev/null # a product that keeps the higher floors reserved refuses the limit
start=$((SECONDS + 25)); wl limit add dr 90kW --from +25s --for 1h; code=$?
((code == 1)) && exit 0; ((code == 0)) || unfit "the limit is not saved"
[[ ${CONTROL:-} ]] || reboot
sleep $((start + 2 - SECONDS))
throughout 8 settings_are '<= 90000' && exit 0
wl status; echo "the settings are $(sum) W"; exit 1
