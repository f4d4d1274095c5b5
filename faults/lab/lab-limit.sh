#!/bin/bash
# On a lab's cluster, an operator adds a named limit (or, with WHAT=load, another load), and the cluster obeys it.
# That is neither recorded nor marked as a change by hand, so the run fails `reuse` with exit 1.
# Right: exit 0, or 2 for a run that cannot be judged, as lab.md says. CONTROL=1 lowers the cap by as much.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/lablib.sh"
lab 18
if [ -n "$CONTROL" ]; then try cap set 120kW; elif [ "$WHAT" = load ]; then try load set cooling 30kW; else try limit add dr 120kW; fi
verdict; ((code != 1))
