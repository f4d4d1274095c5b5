#!/bin/bash
# Needs strace. One follower's syncs take 700 ms each, so a write (three syncs) takes 2.1 s; with MS=400, or 1.2 s, it happens in some runs. The leader dies. The two that are left are a majority with whole disks,
# but no election ends: no root leads, the nodes fall to their floors, and no lowering can be saved.
# Right: a leader is elected, and a lowering saved, in 40 s. CONTROL=1: syncs take 150 ms.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; dead=$(leader); slow=PID_root$((dead % 3 + 1)); victim=PID_root$dead
bg strace timeout 60 strace -f -qq -o /dev/null -p "${!slow}" -e trace=fdatasync -e inject=fdatasync:delay_enter=$([ -n "$CONTROL" ] && echo 150 || echo "${MS:-700}")ms
sleep 3; kill -9 "${!victim}"; began=$SECONDS
wl cap set 150kW --no-wait --timeout 40s; code=$?; echo "[exit $code] after $((SECONDS - began)) s"
sleep 5; wl root list; echo "settings of $(sum) W; the floors are 76800 W"; tail -n 3 "$D"/root?.log | cut -c1-220
stop strace; ((code == 0))
