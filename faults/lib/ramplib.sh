# `ramped DEVICE KW_A_MINUTE SECONDS <<PYTHON` runs a healthy cluster, far under its cap, whose agents play demand traces. Time zero is 12 s after the agents start, and `ramp set` comes 4 s before it.
# The Python calls group(NODES, lambda t: WATTS, JOB) for each run of like nodes. A node's draw is the lower of its demand and its highest setting within `settle`, read from the device files.
# It sets $ahead, the most by which the draw rose beyond the rate in any period, and $lacked, the most that a node of the job `steady` lacked for 3 s on end.
. "$(dirname "$0")/../lib/lib.sh"
ramped() {
	export WL NET D; CASE=$(cat) python3 - "$@" <<'X' | tee "$D/judged"
import mmap, os, struct, subprocess, sys, time
device, rate, seconds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
WL, NET, D, CONTROL = os.environ["WL"], os.environ["NET"], os.environ["D"], bool(os.environ.get("CONTROL"))
LEAD, FLOOR, HZ = 12, 1200, 20
settle = {"ideal": 0, "inband": .1, "bmc": 1, "gpu": 1}[device]
groups, children, events, options = [], [], [], ["--enclave-size", "256"]
def group(count, demand, job): groups.append(dict(first=1 + sum(g["count"] for g in groups), count=count, demand=demand, job=job))
exec(os.environ["CASE"])
nodes = sum(g["count"] for g in groups); cap = "%dW" % (3100 * nodes)
hosts = lambda g: "n[%04d-%04d]" % (g["first"], g["first"] + g["count"] - 1)
def leave(code):
    for child in children: child.kill()
    sys.exit(code)
def wl(*args):
    if subprocess.run([WL, *args], stdout=subprocess.DEVNULL).returncode: leave(2)
def bg(*args): children.append(subprocess.Popen([WL, *args], stdout=open(D + "/all.log", "a"), stderr=subprocess.STDOUT))
wl("init", D + "/c", "--nodes", "n[0001-%04d]" % nodes, "--cap", cap, "--device", device, "--roots", ",".join("%s.%d" % (NET, n) for n in (1, 2, 3)), *options)
for n in "123": bg("root", "--id", n, "--data", D + "/data-" + n, "--create", "--cap", cap)
wl("token", "whoami", "--timeout", "30s")
bg("manager", "--id", "1", "--listen", NET + ".10:0")
for job in {g["job"] for g in groups} - {None}: wl("job", "start", job, ",".join(hosts(g) for g in groups if g["job"] == job), "--no-wait")
for i, g in enumerate(groups):  # the agents start a tenth of a second apart
    with open("%s/%d.csv" % (D, i), "w") as f: f.writelines("%.2f,%d\n" % (k / HZ, g["demand"](k / HZ - LEAD + i / 10 + .001)) for k in range(HZ * (LEAD + seconds + 10)))
begun = time.monotonic(); zero = begun + LEAD + .03
for i, g in enumerate(groups):
    time.sleep(max(begun + i / 10 - time.monotonic(), 0)); bg("node", "--name", hosts(g), "--listen", NET + ".20:0", "--trace", "%s/%d.csv" % (D, i))
time.sleep(zero - 4 - time.monotonic()); wl("ramp", "set", "%dkW/min" % rate, "--no-wait")
files = [mmap.mmap(os.open("%s/dev/n%04d.device" % (D, n + 1), os.O_RDONLY), 384, prot=mmap.PROT_READ) for n in range(nodes)]
def setting(f, uptime):
    while True:
        flips, = struct.unpack_from("Q", f, 8); high, floor, _, expires = struct.unpack_from("4q", f, 128 + 128 * (flips % 2))
        if (flips,) == struct.unpack_from("Q", f, 8): return high if uptime < expires else floor
looks, late = [], 0
for k in range(10 * seconds):
    time.sleep(max(zero + k / 10 - time.monotonic(), 0)); late = max(late, time.monotonic() - zero - k / 10)
    while events and events[0][0] <= k / 10: bg(*events.pop(0)[1].split())
    uptime = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.monotonic_ns()
    looks.append([setting(f, uptime) for f in files])
ahead, lowest, lacks = 0, 1e18, []
for k in range(len(looks)):
    bounds = [max(column) for column in zip(*looks[max(k - round(10 * settle), 0):k + 1])]
    each = [(g["job"], g["demand"](k / 10 + .05), b) for g in groups for b in bounds[g["first"] - 1:][:g["count"]]]
    draw = sum(min(d, b) for _, d, b in each); level = draw - rate * k / .6
    if k >= 10 * int(os.environ.get("FROM", 0)): lowest = min(lowest, level); ahead = max(ahead, level - lowest)
    steady = [max(d - b, 0) for job, d, b in each if job == "steady"] or [0]; lacks.append(sum(steady) / len(steady))
    if k % 20 == 0: print("%3d s: demand %3.0f kW, draw %3.0f kW, settings %3.0f kW; a steady node lacks %d W" % (k / 10, sum(e[1] for e in each) / 1e3, draw / 1e3, sum(bounds) / 1e3, lacks[-1]))
if late < 1: print("RESULT %d W ahead of the ramp; a steady node lacked %d W; looks at most %.2f s late" % (ahead, max(min(lacks[k:k + 30]) for k in range(len(lacks) - 29)), late))
leave(0)
X
	ahead=$(awk '$1 == "RESULT" { print $2 }' "$D/judged") lacked=$(awk '$1 == "RESULT" { print $12 }' "$D/judged"); [ "$ahead" ] || unfit "no result"
}
