#!/bin/bash
# 9,600 nodes lie in rows, racks, chassis and blades. Another controller overrides the devices of half of them, which are quarantined. The others have room.
# Then 1,000 small jobs start and end, each about once a second, which is a third of one token's rate. Meanwhile a sound rack's limit is lowered. It needs 4 idle cores.
# Right (cap_change; api.md: a lowering "waits behind no other change"): the rack's settings fit within 5 s of the command, no sound node falls, and the leader stays.
# Wrong: every entry of the log, each notice too, sums all quarantined nodes' reserves three times (state.followReserves), so the roots apply only about 130 entries a second.
# CONTROL=1 overrides no device. HELD and SENDERS set other sizes.
. "$(dirname "$0")/../lib/lib.sh"
. "$(dirname "$0")/../lib/apilib.sh"
held=${HELD:-4800}
range() { printf 'n[%04d-%04d]' "$1" "$2"; }
NODES=$(range 1 9600) CAP=28MW WATTLEASE_DEVICES=$RUNTIME_DIRECTORY/devices
roots
for n in 1 2; do bg "manager$n" "$WL" manager --id $n --listen "$NET.10:0"; done
for ((n = 1; n < 9600; n += 400)); do bg agent "$WL" node --name "$(range $n $((n + 399)))" --listen "$NET.20:0" --demand 3.1kW; done
all_answer
for size in 960 64 16 4; do for ((n = 1; n < 9600; n += size)); do echo "c$size-$n,$(range $n $((n + size - 1))),$((size * 3100))W"; done; done >"$D/circuits.csv"
wl circuit import "$D/circuits.csv" >/dev/null || unfit "the import failed"
if [ -z "${CONTROL:-}" ]; then
	wl device hold "$(range 1 "$held")" 3.1kW || unfit "no hold"
	within 20 status_is '.warnings | tostring | contains("devices_departing")' || unfit "no device was caught"
fi
sleep 4
SENDERS=${SENDERS:-1000} D=$D api <<'END' &
root, senders, statuses = leader(), int(os.environ["SENDERS"]), collections.Counter()
secret = token("slurm", "scheduler")
clients = [Client(secret, root) for _ in range(senders)]
for client in clients:
    while client("/v1/whoami")[0] != 200: time.sleep(0.1)
def notices(k, client):
    time.sleep(k / senders)
    for n in range(1000):
        began = time.time()
        statuses[(client("/v1/jobs/end", dict(id=f"{k}-{n // 2}")) if n % 2 else client("/v1/jobs/start", dict(id=f"{k}-{n // 2}", nodes=f"n{8000 + k}")))[0]] += 1
        time.sleep(max(began + 1 - time.time(), 0))
for k, client in enumerate(clients): threading.Thread(target=notices, args=(k, client), daemon=True).start()
open(os.environ["D"] + "/begun", "w")
while not os.path.exists(os.environ["D"] + "/end"): time.sleep(0.1)
print("the notices' answers:", dict(statuses), flush=True); os._exit(0)
END
within 60 test -e "$D/begun" || unfit "the notices do not begin"
rack() { wl device show "$(range "$1" $(($1 + 63)))" --json | jq 'map(.setting_w) | add'; }
fits() { (($(rack 9537) <= 100000)); }
watch() { until [ -e "$D/end" ]; do (($(rack 9473) > 76800)) || echo fell; sleep 0.2; done; }
bg watch watch
sleep 3; fits && unfit "the rack is low already"
from=${EPOCHREALTIME/./}; wl circuit set c64-9537 100kW --timeout 30s --no-wait; status=$? saved=$(((${EPOCHREALTIME/./} - from) / 1000))
within 30 fits; took=$(((${EPOCHREALTIME/./} - from) / 1000))
sleep 5; touch "$D/end"; sleep 1
wl history --who 'the cluster' --timeout 60s | grep -E ' (election|fall) ' | tee "$D/events"
echo "the lowering exited with $status after $saved ms, and the settings fit after $took ms; $(wc -l <"$D/watch.log") looks found a sound rack at its floors"
((status == 0 && took < 5000 && $(wc -l <"$D/events") == 1)) && [ ! -s "$D/watch.log" ]
