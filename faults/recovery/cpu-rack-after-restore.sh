#!/bin/bash
# A rack of 32 CPU nodes (300 to 900 W) has a limit of 29kW, enough for all at their highest. Ten are down during a restore, and each now counts at the GPU
# nodes' 3.1kW. After `node off`, as `status` advises, that guess stays: `node on` is refused ("the lowest limit that would fit is 37.6kW"), so Slurm cannot boot them.
# Right (C21, I7): it is enforced, as on 541ef50. CONTROL=1 has no GPU nodes.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots --type "name=cpu nodes=n[$([ -n "$CONTROL" ] && echo 01 || echo 33)-64] min=300W max=900W"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-54]'; agent 'n[55-64]' 2; sleep 3
wl circuit add rack 'n[33-64]' 29kW >/dev/null || exit 2; wl backup "$D/b" >/dev/null; stop agent2
for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 190kW; done; confirm; sleep 22
wl status | grep ^warning | cut -c1-130; wl node off 'n[55-64]' || exit 2; wl node on 'n[55-64]'
