#!/bin/bash
# A job named hpl runs, and `why hpl` finds it.
# Right: `job show hpl` finds it too. f1db4f7: 'no job "hpl" is running'. CONTROL=1 asks by its id.
. "$(dirname "$0")/../lib/lib.sh"
up; wl job start 1 "$NODES" --name hpl && sleep 2 && wl why hpl || exit 2
wl job show "$([ "$CONTROL" ] && echo 1 || echo hpl)"
