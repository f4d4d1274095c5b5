#!/bin/bash
# Two roots of $FORMAT6 are upgraded. The third hangs before its turn, and the manager is upgraded, so the roots switch formats without it. It then wakes.
# Right (deploying.md: after the switch "an old root refuses the data and leaves it untouched"): it is shut out, and `status` says to upgrade it.
# Wrong: it is sent the first entry of the new format, and panics. `status` says to start it. CONTROL=1 stops it and starts it again instead.
NEW=$WL WL=$FORMAT6
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
up; last=$(($(leader) % 3 + 1)); WL=$NEW
for n in 1 2 3; do ((n == last)) || { stop root$n; root $n; sleep 4; }; done
while [ "$(leader)" = $last ]; do stop root$last; sleep 2; WL=$FORMAT6 root $last; sleep 4; done
pid=PID_root$last
if [ -n "${CONTROL:-}" ]; then stop root$last; else kill -STOP "${!pid}"; fi
stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; sleep 9
if [ -n "${CONTROL:-}" ]; then WL=$FORMAT6 root $last; else kill -CONT "${!pid}"; fi
sleep 5; wl status; ! grep '^panic' "$D/root$last.log"
