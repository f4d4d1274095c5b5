#!/bin/bash
# 24,000 nodes with steady demand lie in about 6,700 circuits, six deep. Each circuit's nodes are scattered over the enclaves, as `follow_jobs` or `node move` leave them.
# No fault. The roots have three eighths of the cores to themselves, so it needs 8 idle ones. COUNT sets another size. The cap is then lowered three times.
# Right (circuits.md: "There can be 10,000, and a node can be in six"; cap_change; security.md: "A lowering goes first"): each is enforced within 5 s, and no node falls.
# Wrong: the leader's one loop is filled by offers and summaries that carry every part, about six for each node. It answers "too busy", also to a lowering of the cap.
# CONTROL=1 has the same circuits, of neighbouring nodes.
[[ ${LARGE:-} ]] || { echo "this would starve every other script: run it alone, with LARGE=1"; exit 2; }
. "$(dirname "$0")/../lib/lib.sh"
count=${COUNT:-24000}
range() { printf 'n[%05d-%05d]' "$1" "$2"; }
NODES=$(range 1 "$count") CAP=$((count * 2400))W WATTLEASE_DEVICES=$RUNTIME_DIRECTORY/devices
mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
own=$((${#cores[@]} * 3 / 8))
on() { taskset -pc "$(IFS=,; echo "$*")" $$ >/dev/null; }
on "${cores[@]:0:own}"; roots; on "${cores[@]:own}"
for n in 1 2 3; do bg "manager$n" "$WL" manager --id $n --listen "$NET.10:0"; done
for ((n = 1; n < count; n += 1000)); do agent "$(range $n $((n + 999)))"; done
all_answer
python3 - "$count" >"$D/circuits.csv" <<'END'
import os, random, sys
names = [f"n{n + 1:05}" for n in range(int(sys.argv[1]))]
if not os.environ.get("CONTROL"): random.Random(1).shuffle(names)
for size in 3840, 960, 192, 48, 12, 6:
    for first in range(0, len(names), size):
        own = names[first:first + size]
        print(f'c{size}-{first},"{",".join(own)}",{len(own) * 2700}W')
END
wl circuit import "$D/circuits.csv" --no-wait >/dev/null || unfit "the import failed"
on "${cores[@]:0:own}"; sleep 12
ticks() { awk '{ print $14 + $15 }' "/proc/$1/stat"; }
for p in "$PID_root1" "$PID_root2" "$PID_root3"; do before=$(ticks "$p"); sleep 1; echo "a root takes $(($(ticks "$p") - before))% of a core"; done
slowest=0 failed=0
for watts in 2300 2200 2100; do
	from=${EPOCHREALTIME/./}; wl cap set $((count * watts))W --wait 6s || failed=$((failed + 1))
	took=$(((${EPOCHREALTIME/./} - from) / 1000)); ((took < slowest)) || slowest=$took
done
wl history --who 'the cluster' --limit 1000 | grep -E ' (election|fall) ' | tee "$D/events"
echo "$failed of 3 lowerings failed, and the slowest took $slowest ms"
((failed == 0 && slowest < 5000 && $(wc -l <"$D/events") == 1))
