#!/bin/bash
# `audit --watch` judges one look, and then the roots stop answering. For the rest of its time the devices are held at 198.4kW under a cap of 130kW,
# which each line prints. It says "not judged" for them all, and exits 0, which means that every promise held.
# Right: exit 1 or 2. CONTROL=1 leaves the roots running, and the watch exits 1.
. "$(dirname "$0")/../lib/lib.sh"
CAP=130kW; up
"$WL" audit --watch --for 15s & watch=$!
sleep 0.5; [ "$CONTROL" ] || kill -STOP $PID_root1 $PID_root2 $PID_root3
wl device hold "$NODES" 3.1kW >/dev/null
wait $watch; code=$?; echo "[exit $code]"; ((code != 0))
