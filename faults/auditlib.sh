# Runs a short lab, with two lowerings and a cut. `doctor` then edits its record by the Python on its input, and succeeds if the audit refuses the result.
# The Python starts in the record's directory, and has `run` (run.json), `read(path)` and `write(path, lines)`. With CONTROL=1 the record is audited as it is.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -rn bash "$0"
ip link set lo up; . "$(dirname "$0")/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
cat >"$D/s.yaml" <<'X'
name: base
duration: 12s
machine: {nodes: 64, cap: 150kW, feed: 160kW, enclave_size: 64, nodes_per_process: 32, circuits: [{name: rack, nodes: "n[0001-0032]", limit: 90kW}]}
jobs: [{id: ocean, nodes: "n[0001-0064]", power: 3kW}]
events: [{at: 1s, do: set_cap, cap: 140kW}, {at: 2s, do: set_limit, circuit: rack, limit: 60kW}, {at: 3s, do: cut, target: "n[0033-0064]", for: 6s}]
X
wl lab run "$D/s.yaml" --out "$D/out" >/dev/null 2>&1 || exit 2
[ "$CONTROL" ] && { wl audit "$D/out"; exit; }
doctor() {
	python3 -c '
import json, os, sys
os.chdir(sys.argv[1]); run = json.load(open("run.json"))
read = lambda path: [json.loads(line) for line in open(path)]
def write(path, lines): open(path, "w").writelines(json.dumps(line) + "\n" for line in lines); run["lines"][path] = len(lines)
exec(sys.stdin.read())
json.dump(run, open("run.json", "w"))' "$D/out" || exit 2
	wl audit "$D/out" >"$D/said"; code=$?; head -n 6 "$D/said"; echo "[exit $code]"; ((code != 0))
}
