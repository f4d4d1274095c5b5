#!/bin/bash
# Promise: K4 (`circuit list` shows `ok` or `binds` truly), circuits.md ("binds: the limit ... holds some nodes under their wants. `wattlease why` names the circuit for those"), I9.
# The only manager stops while a circuit binds. Its nodes fall to their floors, 21.6 kW under its limit, and `why` says no_manager. But `circuit list`, `status`
# ("1 hold nodes back"), the page and wattlease_circuit_binds go on blaming the circuit for as long as the manager is down.
# Cause: overview/circuits.go takes `binds` from the leader's last level for the circuit, whether or not any of its nodes answers.
# Right: a circuit with no answering node does not bind. CONTROL=1 stops the agents in place of the manager.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl circuit add rack 'n[01-32]' 60kW >/dev/null; sleep 3; wl circuit list | grep -q binds || exit 2
if [ "$CONTROL" ]; then stop agent; else stop manager; fi
sleep 15; try why rack; wl status | grep ^circuits; try circuit list; ! wl circuit list | grep -q binds
