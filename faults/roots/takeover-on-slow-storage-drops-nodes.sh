#!/usr/bin/env bash
# Needs strace. Every sync of the roots takes 1.5 s, as when their machines share a busy array. One of two managers is then stopped with SIGTERM, as in an upgrade. The host is idle.
# Right: "slow shared storage costs no lease" (the changelog), and after a manager's end "its enclaves' settings stay as they are" (promises.md). No node falls.
# Wrong: nobody renews the leases until the takeover has been saved, and all of that manager's nodes fall to their floors. HOW=KILL kills it instead, and MS sets the time; 1200 is enough then.
# CONTROL=1 stops no manager.
source "$(dirname "$0")/../lib/lib.sh"
CAP=150kW roots; for n in 1 2; do bg "manager$n" "$WL" manager --id $n --listen "$NET.10:0"; done; agent "$NODES"; all_answer
within 20 settings_are '> 149000' || unfit "the nodes have no watts"
serving=PID_manager$(wl enclave list | awk 'NR == 2 { print $2 }')
for n in 1 2 3; do
	v=PID_root$n; bg "strace$n" timeout 16 strace -f -qq -o "$D/syncs$n" -p "${!v}" -e trace=fsync,fdatasync -e "inject=fsync,fdatasync:delay_exit=${MS:-1500}ms"
done
throughout 4 settings_are '> 140000' || unfit "nodes fall before the manager's end"
[[ ${CONTROL:-} ]] || kill "-${HOW:-TERM}" "${!serving}"
throughout 8 settings_are '> 100000'; fell=$?
for v in "${!PID_strace@}"; do wait "${!v}"; done # a signal can be lost while strace detaches
grep -q DELAYED "$D"/syncs? || unfit "no sync was slow"
wl history --who 'the cluster'; exit $fell
