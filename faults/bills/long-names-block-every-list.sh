#!/bin/bash
# Slurm runs 10,000 jobs on 100 nodes, which take 10,100 (api.md, "Limits"). Their names have 200 bytes, as a workflow's may, and the roots have had no notice of them.
# Right: the list is saved, and the roots have the jobs. Wrong: each try gets 400 for its bytes of names, so no job is known or billed.
# CONTROL=1 has short names.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/packedlib.sh"
[[ ${CONTROL:-} ]] || JOB_NAME=$(printf '%0200d' 0); export JOB_NAME
NODES='n[001-100]' CAP=300kW up; packed 10000
for _ in 1 2 3; do try slurm reconcile; has=$(wl status --json | jq .jobs); ((has < 10000)) || break; sleep 1; done
echo "the roots have $has of 10000 jobs"; ((has == 10000))
