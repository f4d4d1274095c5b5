#!/bin/bash
# Half the nodes are silent and keep their settings. With cooling of 70kW, the feed is then 6kW over its cap of 190kW, for 100 s at a time.
# Right (monitoring.md: a ceiling that is not enforced pages): the example rules raise a page. CONTROL=1 keeps the cooling steady.
# Wrong: the one rule that can fire needs 130 s without a lower reading, so a chiller that pauses for 10 s in every 110 keeps it silent for good.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
RULES=${RULES:-$PWD/packaging/prometheus/alerts.yml}
command -v prometheus >/dev/null && [[ -f $RULES ]] || exit 2
CAP=190kW roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]'; agent 'n[33-64]' held; sleep 3
wl token create scraper --role viewer --out "$D/viewer.token" && wl load set cooling 10kW && wl node set 'n[33-64]' --reclaim-after never --when-cut-off keep || exit 2
cat >"$D/prometheus.yml" <<END
global: {scrape_interval: 5s, evaluation_interval: 5s}
rule_files: [$RULES]
scrape_configs:
  - job_name: wattlease
    scheme: https
    tls_config: {ca_file: $D/c/ca.pem, server_name: root.wattlease}
    authorization: {credentials_file: $D/viewer.token}
    static_configs: [{targets: ["$NET.1:7400", "$NET.2:7400", "$NET.3:7400"]}]
END
bg prometheus prometheus --config.file "$D/prometheus.yml" --storage.tsdb.path "$D/series" --web.listen-address "$NET.30:9090"
ask() { curl -sS "http://$NET.30:9090/api/v1/query" --data-urlencode "query=$1" | jq -c '.data.result[] | [.metric.alertname // .metric.code, .value[1]]'; }
sleep 15; kill -STOP "${PID_agentheld:?}"; sleep 5
for _ in 1 2 3; do
	wl load set cooling 70kW --no-wait; sleep 100; echo "the settings are $(sum) W"; wl status | grep '^ceiling'
	[[ -n ${CONTROL:-} ]] || wl load set cooling 10kW --no-wait; sleep 10
done
echo "scrapes with the ceiling passed:"; ask 'count_over_time((wattlease_cap_enforced_watts > wattlease_ceiling_watts)[330s:5s])' | grep . || exit 2
echo "alerts:"; ask 'count_over_time(ALERTS{alertstate="firing"}[330s])'
echo "pages:"; ask 'count_over_time(ALERTS{alertstate="firing",severity="page"}[330s])' | grep .
