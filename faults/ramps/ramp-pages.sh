#!/bin/bash
# A healthy cluster on `bmc` devices follows `cap set --ramp`, for 3 minutes, as asked. A real Prometheus scrapes it every 15 s with the packaged rules.
# Right: nobody is paged; the rule's own comment says that a ramp's moments over the ceiling mean nothing. Before its fix: the ceiling steps down every second and each
# step takes longer than that to be confirmed, so enforced is over it in every scrape, and WattleaseCeilingNotEnforced pages after 2 minutes. `status` says "NOT in force" throughout.
# CONTROL=1 lowers the cap at once. DEVICE names another device. Needs prometheus, and RULES if it is not started in the project's root.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 6
cat >"$D/prometheus.yml" <<YAML
global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [$(realpath "${RULES:-packaging/prometheus/alerts.yml}")]
scrape_configs:
  - job_name: wattlease
    scheme: https
    tls_config: {ca_file: $D/c/ca.pem, server_name: root.wattlease}
    authorization: {credentials_file: $D/c/admin.token}
    static_configs: [{targets: [$(wl root list | awk 'NR > 1 && NR < 5 { printf "%s, ", $2 }')]}]
YAML
bg prometheus prometheus --config.file "$D/prometheus.yml" --storage.tsdb.path "$D/tsdb" --web.listen-address "$NET.30:9090"
if [ "$CONTROL" ]; then try cap set 100kW; else try cap set 100kW --ramp 28kW/min; fi; sleep 175; try status
curl -sS "http://$NET.30:9090/api/v1/query?query=wattlease_cap_watts" | grep -q '"value"' || exit 2
curl -sS "http://$NET.30:9090/api/v1/alerts" | python3 -c 'import json, sys
paged = [a for a in json.load(sys.stdin)["data"]["alerts"] if a["state"] == "firing" and a["labels"]["severity"] == "page"]
for a in paged: print("PAGE", a["labels"]["alertname"], a["annotations"]["summary"])
sys.exit(len(paged))'
