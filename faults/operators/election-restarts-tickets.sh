#!/bin/bash
# Needs prometheus and curl.
# Promise: alerts.yml ("So that an election restarts no alert ..."), I14 (silent nodes raise a ticket after 10 minutes, a missing root after 2).
# The manual's scrape configuration, with scrapes every 15 s and rules every 5 s. Prometheus scrapes each root at another moment, so after an election of 0.3 s the
# old leader's series go stale up to 15 s before the new leader's arrive. Only pages have keep_firing_for, and nothing holds a pending alert. So a firing ticket
# resolves, and stays away for its whole `for` (10 minutes here, an hour for WattleaseFloorsStranded); a pending page starts again too.
# Right: the alert stays active through every election. CONTROL=1 restarts followers only.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-60]' # four nodes stay silent
(umask 077; wl token create prometheus --role viewer >"$D/token" 2>/dev/null)
cat >"$D/p.yml" <<YAML
global: {scrape_interval: 15s, evaluation_interval: 5s}
rule_files: [${ALERTS:-$PWD/packaging/prometheus/alerts.yml}]
scrape_configs:
  - job_name: wattlease
    scheme: https
    tls_config: {ca_file: $D/c/ca.pem, server_name: root.wattlease}
    authorization: {credentials_file: $D/token}
    static_configs: [{targets: [$NET.1:7400, $NET.2:7400, $NET.3:7400]}]
YAML
bg prometheus prometheus --config.file "$D/p.yml" --storage.tsdb.path "$D/tsdb" --web.listen-address 127.0.0.1:9090
since() { curl -s --noproxy '*' 127.0.0.1:9090/api/v1/alerts | python3 -c 'import json, sys
print(*[a["activeAt"] for a in json.load(sys.stdin)["data"]["alerts"] if a["labels"]["alertname"] == "WattleaseNodesSilent"])'; }
sleep 30; first=$(since); echo "active since $first"; [ "$first" ] || exit 2
for _ in 1 2 3 4 5 6; do
  n=$(leader); [ "$CONTROL" ] && n=$((n % 3 + 1))
  stop "root$n"; sleep 1; root "$n"; sleep 22; echo "root $n was restarted; active since $(since)"; [ "$(since)" = "$first" ] || exit 1
done
