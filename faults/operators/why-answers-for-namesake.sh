#!/bin/bash
# Job 4711 has ended, throttled throughout. Its owner submits the next with the old number as its name (`sbatch -J 4711`); it is job 4712, and is not throttled.
# `why 4711` then answers for 4712: "not limited by power". The API's schema puts a job's id before a job's name, but the ids of ended jobs are tried last.
# Right (J8, A17): the answer is that of job 4711, with `ended`. CONTROL=1 gives the second job another name.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW; up --feed 190kW
wl job start 4711 'n[01-32]' >/dev/null || exit 2; sleep 4; wl job end 4711 >/dev/null; wl cap set 190kW >/dev/null || exit 2
wl job start 4712 'n[33-40]' --name "$([ "$CONTROL" ] && echo next || echo 4711)" >/dev/null || exit 2; sleep 3
try why 4711; wl why 4711 --json | python3 -c 'import json, sys; why = json.load(sys.stdin); sys.exit(why["subject"] != "4711" or "ended" not in why)'
