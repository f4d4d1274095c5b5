#!/bin/bash
# 64 nodes draw a steady 160kW while the leader is killed and restarted, nine times. Each root is scraped twice a second, and the counters are added
# over the roots, across resets. The machine's is 5 to 10% too low, and that of a circuit with the same nodes about 11%: each kill costs it half a second.
# Right: both are within 6% of what was drawn, which leaves 0.3 s for each election. CONTROL=1 kills no root.
. "$(dirname "$0")/../lib/lib.sh"
up; wl circuit add rack "$NODES" 190kW >/dev/null; sleep 3
python3 - "$D/c" "$NET" <<'X' & scraper=$!
import http.client, re, ssl, sys, threading, time
tls = ssl.create_default_context(cafile=sys.argv[1] + "/ca.pem"); tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
token, seen, began = open(sys.argv[1] + "/admin.token").read().strip(), {}, time.time()
def scrape(root):
    while time.time() - began < 45:
        try:
            c = http.client.HTTPSConnection(f"{sys.argv[2]}.{root}", 7400, timeout=1, context=tls); c.request("GET", "/metrics", headers={"Authorization": "Bearer " + token})
            for name, joules in re.findall(r"(?m)^wattlease_((?:circuit_)?energy_joules_total)\S* (\S+)", c.getresponse().read().decode()):
                seen.setdefault(name, {}).setdefault(root, [float(joules) * (time.time() - began < 1)]).append(float(joules))
        except Exception: pass
        time.sleep(0.5)
threads = [threading.Thread(target=scrape, args=(n,)) for n in (1, 2, 3)]; [t.start() for t in threads]; [t.join() for t in threads]
shares = {name: round(sum(b - a if b >= a else b for v in roots.values() for a, b in zip(v, v[1:])) / (160000 * 44.5), 3) for name, roots in seen.items()}
print("of the energy drawn:", shares); sys.exit(len(shares) != 2 or any(abs(s - 1) > 0.06 for s in shares.values()))
X
sleep 2; for _ in {1..9}; do v=PID_root$(leader); [ "$CONTROL" ] || { kill -9 "${!v}"; sleep 1; root "${v#PID_root}"; }; sleep 3.3; done 2>/dev/null
wait $scraper
