#!/bin/bash
# No scheduler is connected. An operator starts a job with a maximum of 1.8kW, and then a high job on its nodes. Nothing can have suspended the first, and no list will ever come.
# Right (slurm.md: a shared node "keeps to their lowest maximum"): the nodes keep to it. CONTROL=1 starts the second job at the same priority.
# Wrong: they draw 2.5kW for as long as both run, while `job show` says "at most 1.8kW a node".
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
priority=high; [ -z "${CONTROL:-}" ] || priority=normal
up; wl job start a 'n[01-32]' --max 1.8kW --reason hot && wl job start b 'n[01-32]' --priority $priority --reason urgent || exit 2
sleep 35; wl job list; wl node list --json | jq -e '.[0].draw_w <= 1800'
