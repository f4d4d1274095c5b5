#!/bin/bash
# Needs strace. With root 3 down, syncs of root 1 fail for two seconds while a lowering is being saved. SKIP is how many of each thread succeed first.
# Right: root 1 does not write that file again but a new one, the lowering is saved, and it outlasts the death of both roots and root 2's disk.
. "$(dirname "$0")/../lib/lib.sh"
roots; sleep 2; stop root3; sleep 2; ln "$D/data-1/root.db" "$D/first.db"
bg strace timeout 3 strace -f -qq -o "$D/syncs" -p "$PID_root1" -P "$D/data-1/root.db" -e trace=fdatasync -e inject=fdatasync:error=EIO:when=$((${SKIP:-0} + 1))+
sleep 1; wl cap set 150kW --no-wait && wl cap set 140kW --no-wait && wl cap set 130kW --no-wait || exit 1
grep -q INJECTED "$D/syncs" || exit 2
wait "$PID_strace"; grep -h ERROR "$D/root1.log"; [ "$D/data-1/root.db" -ef "$D/first.db" ] && exit 1
{ kill -9 "$PID_root1" "$PID_root2"; wait; } 2>/dev/null; rm -r "$D/data-2"; rebooted
for n in 1 2 3; do root $n; done; wl cap | grep '^cap  *130kW'
