#!/bin/bash
# Four managers share 24 enclaves, and all are short of CPU: they run for 30 ms in every 130. The nodes of the first 20 enclaves have been dark for 8 s,
# as after the loss of a row's power or network. Then two managers die together. The other 4 enclaves' nodes are healthy.
# Right (promises.md: when a manager dies, another takes its enclaves "with no setting changed"): none of the healthy nodes' leases runs out.
# Wrong: takeovers are rationed, and one of a dark enclave holds its place for 1.5 s, since no node answers. The healthy enclaves wait behind those, and fall.
# CONTROL=1 leaves no node dark. DARK says how many enclaves are, and DIE how many managers die: DARK=12 DIE=3 shows it too.
# shellcheck source=/dev/null
NODES='n[0001-1536]' CAP=4MW; . "$(dirname "$0")/../lib/lib.sh"
roots --enclave-size 64
for m in 1 2 3 4; do bg "manager$m" "$WL" manager --id $m --listen "$NET.1$m:0"; done
within 20 status_is '.managers | length == 4' || unfit "no four managers"
last=$((${DARK:-20} * 64)); agent "$(printf 'n[0001-%04d]' $last)" dark; agent "$(printf 'n[%04d-1536]' $((last + 1)))" lit; all_answer
within 30 status_is '[.managers[].enclaves] | min >= 5' || unfit "the managers do not share the enclaves"; sleep 2
managers=("$PID_manager1" "$PID_manager2" "$PID_manager3" "$PID_manager4")
wl device show --json >"$D/before"
[[ ${CONTROL:-} ]] || kill -KILL "$PID_agentdark"
LAST=$(printf n%04d $last) python3 - "$WL" "$D/before" "${managers[@]}" <<'END'
import collections, json, os, signal, subprocess, sys, threading, time
pids = dict(enumerate(map(int, sys.argv[3:]), 1))
def signal_all(number):
    for pid in list(pids.values()): os.kill(pid, number)
def starve():
    while True: signal_all(signal.SIGSTOP); time.sleep(0.1); signal_all(signal.SIGCONT); time.sleep(0.03)
def healthy(): return [d for d in json.loads(subprocess.check_output([sys.argv[1], "device", "show", "--json"])) if d["node"] > os.environ["LAST"]]
threading.Thread(target=starve, daemon=True).start(); time.sleep(8)
before, dark = healthy(), collections.Counter(d["manager"] for d in json.load(open(sys.argv[2])) if d["node"] <= os.environ["LAST"])
if any(d["left_us"] == 0 for d in before): print("could not set up: a healthy node has no lease"); sys.exit(2)
dying = sorted(pids, key=lambda m: (all(d["manager"] != m for d in before), -dark[m]))[:int(os.environ.get("DIE", 2))]
print("managers %s die, with %d dark nodes and %d healthy ones" % (dying, sum(dark[m] for m in dying), sum(d["manager"] in dying for d in before)))
for m in dying: os.kill(pids.pop(m), signal.SIGKILL)
began, fell, moved = time.time(), set(), 0
while time.time() < began + 6:
    now = healthy(); fell |= {d["node"] for d in now if d["left_us"] == 0}
    if any(d["manager"] in dying for d in now): moved = time.time() - began
    time.sleep(0.05)
print("%d healthy nodes fell; the last still had a dead manager after %.1f s" % (len(fell), moved))
sys.exit(len(fell) > 0)
END
code=$?; wl history | grep -E 'takeover|fall' | head -6; exit $code
