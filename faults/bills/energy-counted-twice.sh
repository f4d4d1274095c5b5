#!/bin/bash
# 64 nodes draw a steady 160kW while the leader is paused for 1.5 s, nine times. Each root is scraped twice a second, and the counters are added
# over the roots, as docs/monitoring.md says. The machine's is 10 to 25% too high, since a root that leads again within 2 s counts the time in
# which another led. That of a circuit with the same nodes is 1 to 5% too low.
# Right: both are within 3% of what was drawn. CONTROL=1 pauses no root.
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
        except OSError: pass
        time.sleep(0.5)
threads = [threading.Thread(target=scrape, args=(n,)) for n in (1, 2, 3)]; [t.start() for t in threads]; [t.join() for t in threads]
shares = {name: round(sum(v[-1] - v[0] for v in roots.values()) / (160000 * 44.5), 3) for name, roots in seen.items()}
print("of the energy drawn:", shares); sys.exit(len(shares) != 2 or any(abs(s - 1) > 0.03 for s in shares.values()))
X
sleep 2; for _ in {1..9}; do v=PID_root$(leader); [ "$CONTROL" ] || kill -STOP "${!v}"; sleep 1.5; kill -CONT "${!v}"; sleep 2.8; done
wait $scraper
