#!/bin/bash
# A meter's, a scheduler's and a power token get 403 for the history. Each sends a dry run of its own call with "if_revision": 1, which leaves no trace, and the
# refusal quotes the newest change: who made it, what it was and its reason. Asked again and again, that is the whole history from then on.
# Right: a role that may not read the history gets a refusal that names only the revision. CONTROL=1 leaves out if_revision.
. "$(dirname "$0")/../lib/lib.sh"
up; for role in meter scheduler power; do (umask 077; wl token create $role --role $role >"$D/$role" 2>/dev/null); done
call() { curl -sS --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/$1")" "https://$NET.1:7400/v1/$2" "${@:3}"; }
wl limit add embargoed 150kW --reason "contract 77 pays 400 a MWh" >/dev/null
guard=', "if_revision": 1'; [ "$CONTROL" ] && guard=
{ call meter history
  call meter loads/set -d '{"name": "x", "load_w": 0, "dry_run": true'"$guard}"
  call scheduler jobs/end -d '{"id": "x", "dry_run": true'"$guard}"
  call power nodes/on -d '{"nodes": "n01", "dry_run": true'"$guard}"; } | tee "$D/out"
! grep -qE 'contract 77|embargoed' "$D/out"
