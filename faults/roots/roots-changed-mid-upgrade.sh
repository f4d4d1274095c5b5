#!/bin/bash
# Root 3 still runs the last release, which could not follow a change of the roots.
# Right: the change is refused until root 3 is upgraded.
. "$(dirname "$0")/../lib/lib.sh"
WL=$RELEASED roots
for n in 1 2; do stop root$n; root $n; sleep 2; done
stop root3; WL=$RELEASED root 3; sleep 3 # so that another leads
wl root add "$NET.4" 2>&1 | grep 'new version' || exit 1
stop root3; root 3; sleep 3
wl root add "$NET.4" && root 4 && sleep 2 && wl root add "$NET.4" | grep 'root 4 votes' && curl -fsS --cacert "$D/c/ca.pem" "https://$NET.4:7400/readyz"
