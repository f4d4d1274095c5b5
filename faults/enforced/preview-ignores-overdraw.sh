#!/bin/bash
# 12 of 64 devices ignore their grants, `status` says so, and the other nodes are cut for them. An operator previews a lower cap, and then sets it.
# Right: the preview's figure for job 1 is within 3% of what it then gets, and the machine's draw is not given as over the cap. Before its fix: the preview shares the cap
# as if those devices obeyed, and adds their draw on top: job 1 is promised about 23 kW more than it gets, and "the draw" is over the new cap. CONTROL=1 holds no device.
. "$(dirname "$0")/../lib/lib.sh"
CAP=140kW; up; wl job start 1 'n[13-64]'; [ "$CONTROL" ] || wl device hold 'n[01-12]' 3kW; sleep 6
try cap set 115kW --dry-run; promised=$(wl cap set 115kW --dry-run --json | python3 -c 'import json, sys; print(*[e["after_w"] for e in json.load(sys.stdin)["preview"]["effects"] if e.get("job") == "1"])')
try cap set 115kW --no-wait; sleep 5; try job list; got=$(wl job list --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["jobs"][0]["draw_w"])')
echo "the preview said $promised W, and the job got $got W"; ((promised * 100 < got * 103))
