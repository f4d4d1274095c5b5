#!/bin/bash
# One Prometheus scrapes the production machine and a small test system, each as a job of its own, with the packaged rules. All of production's roots die.
# Right: WattleaseNoLeader pages. f1db4f7: the test system's leader satisfies absent(), and no alert at all fires in 10 minutes, with every node at its floor.
# CONTROL=1 leaves the test system out. Needs promtool, and RULES if it is not started in the project's root.
. "$(dirname "$0")/../lib/lib.sh"
cluster() { # NAME, and the values of `up`, of the leader's flag and of its cap
  for n in 1 2 3; do echo "      - {series: 'up{job=\"$1\",instance=\"$1-$n\"}', values: '$2'}"; done
  echo "      - {series: 'wattlease_root_leading{job=\"$1\",instance=\"$1-1\"}', values: '$3'}"
  echo "      - {series: 'wattlease_cap_watts{job=\"$1\",instance=\"$1-1\"}', values: '$4'}"; }
cat >"$D/test.yml" <<YAML
rule_files: [$(realpath "${RULES:-packaging/prometheus/alerts.yml}")]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
$(cluster wattlease '1+0x20 0+0x60' '1+0x20 stale' '24000000+0x20 stale'; [ "$CONTROL" ] || cluster wattlease-test 1+0x80 1+0x80 200000+0x80)
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="WattleaseNoLeader",alertstate="firing"}) > bool 0', eval_time: 7m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS) > bool 0', eval_time: 15m, exp_samples: [{labels: '{}', value: 1}]}
YAML
promtool test rules "$D/test.yml"
