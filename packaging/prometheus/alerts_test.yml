rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: the only leader disappears after a minute
    interval: 15s
    input_series:
      - {series: 'wattlease_root_leading{instance="a"}', values: 1x4 stale}
      - {series: 'wattlease_root_leading{instance="b"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 1m, alertname: WattleaseNoLeader, exp_alerts: []}
      - eval_time: 2m
        alertname: WattleaseNoLeader
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No root leads, so nodes are at their floors (or a site's halls at their bases) and the cap cannot be changed.
              action: Run "wattlease root list", and start the roots that are missing.
  - name: a root stays missing while the leader changes
    interval: 15s
    input_series:
      - {series: 'wattlease_root_trusted{instance="a",root="3"}', values: 0x4 stale}
      - {series: 'wattlease_root_trusted{instance="b",root="3"}', values: _x5 0x10}
    alert_rule_test:
      - eval_time: 2m30s
        alertname: WattleaseRootMissing
        exp_alerts:
          - exp_labels: {severity: ticket, root: "3"}
            exp_annotations:
              summary: Root 3 does not count towards a majority.
              action: Start it, or see "wattlease root replace --help".
  - name: limits that are only watched page nobody
    interval: 15s
    input_series:
      - {series: 'wattlease_cap_watts{instance="a"}', values: 128000x10}
      - {series: 'wattlease_cap_enforced_watts{instance="a"}', values: 160000x10}
      - {series: 'wattlease_ceiling_watched{instance="a"}', values: 1x10}
      - {series: 'wattlease_circuit_limit_watts{instance="a",circuit="r"}', values: 1000x10}
      - {series: 'wattlease_circuit_enforced_watts{instance="a",circuit="r"}', values: 2000x10}
      - {series: 'wattlease_circuit_watched{instance="a",circuit="r"}', values: 1x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: WattleaseCapNotEnforced, exp_alerts: []}
      - {eval_time: 2m, alertname: WattleaseLimitNotEnforced, exp_alerts: []}
  - name: a lowering passes, and devices that stay above the cap do not
    interval: 15s
    input_series:
      - {series: 'wattlease_cap_watts{instance="a"}', values: 128000x10}
      - {series: 'wattlease_cap_enforced_watts{instance="a"}', values: 128000 160000 128000x2 160000x5}
    alert_rule_test:
      - {eval_time: 45s, alertname: WattleaseCapNotEnforced, exp_alerts: []}
      - eval_time: 2m
        alertname: WattleaseCapNotEnforced
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The nodes may take 32kW more than the cap.
              action: Run "wattlease status", which says why and names the nodes.
  - name: a rack stays over its limit, and pages once
    interval: 15s
    input_series:
      - {series: 'wattlease_circuit_limit_watts{circuit="rack1"}', values: 100000x10}
      - {series: 'wattlease_circuit_enforced_watts{circuit="rack1"}', values: 120000x5 100000x4}
      - {series: 'wattlease_warnings{code="floors_over_limit"}', values: 1x10}
    alert_rule_test:
      - eval_time: 1m
        alertname: WattleaseLimitNotEnforced
        exp_alerts:
          - exp_labels: {severity: page, circuit: rack1}
            exp_annotations:
              summary: The nodes of rack1 may take 20kW more than its limit.
              action: Run "wattlease status", which says why and names the nodes.
      - {eval_time: 1m, alertname: WattleaseCircuitsNeedAttention, exp_alerts: []}
      - eval_time: 2m30s
        alertname: WattleaseCircuitsNeedAttention
        exp_alerts:
          - exp_labels: {severity: page, code: floors_over_limit}
            exp_annotations:
              summary: Some circuits may be over their limits (floors_over_limit).
              action: Run "wattlease status", which names them.
  - name: a load leaves too little for the floors
    interval: 15s
    input_series:
      - {series: 'wattlease_cap_watts{instance="a"}', values: 128000x20}
      - {series: 'wattlease_ceiling_watts{instance="a"}', values: 70000x20}
      - {series: 'wattlease_cap_enforced_watts{instance="a"}', values: 76800x20}
    alert_rule_test:
      - {eval_time: 3m, alertname: WattleaseCapNotEnforced, exp_alerts: []}
      - eval_time: 3m
        alertname: WattleaseCeilingNotEnforced
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The nodes may take 6.8kW more than a named limit or other loads leave.
              action: Run "wattlease status", which says why and names the nodes.
  - name: slow devices follow a ramp a step behind, and then stop following it
    interval: 15s
    input_series:
      - {series: 'wattlease_cap_watts{instance="a"}', values: 190000x40}
      - {series: 'wattlease_ceiling_watts{instance="a"}', values: 180000-1000x40}
      - {series: 'wattlease_cap_enforced_watts{instance="a"}', values: 180100-1000x20 160100x20}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="WattleaseCeilingNotEnforced",alertstate="firing"}[5m])', eval_time: 5m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="WattleaseCeilingNotEnforced",alertstate="firing"})', eval_time: 8m, exp_samples: [{labels: '{}', value: 1}]}
  - name: the cap is exceeded throughout an election, in which one scrape finds no leader
    interval: 15s
    input_series:
      - {series: 'wattlease_cap_watts{instance="a"}', values: 128000x7 stale}
      - {series: 'wattlease_cap_enforced_watts{instance="a"}', values: 160000x7 stale}
      - {series: 'wattlease_cap_watts{instance="b"}', values: _x9 128000x10}
      - {series: 'wattlease_cap_enforced_watts{instance="b"}', values: _x9 160000x10}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="WattleaseCapNotEnforced",alertstate="firing"}[119s])
        eval_time: 3m
        exp_samples: [{labels: '{alertname="WattleaseCapNotEnforced",alertstate="firing",severity="page"}', value: 8}]
  - name: a named limit binds, and the machine draws all of it
    interval: 30s
    input_series:
      - {series: 'wattlease_root_leading', values: 1x40}
      - {series: 'wattlease_cap_watts', values: 150000x40}
      - {series: 'wattlease_ceiling_watts', values: 120000x40}
      - {series: 'wattlease_cap_enforced_watts', values: 120000x40}
      - {series: 'wattlease_draw_watts', values: 119900x40}
      - {series: 'wattlease_want_watts', values: 179000x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 15m, exp_samples: []}
  - name: an election restarts no ticket and no pending page, and keeps no condition that has ended
    interval: 15s
    input_series:
      - {series: 'wattlease_cap_watts{instance="a"}', values: 128000x43 stale}
      - {series: 'wattlease_nodes{instance="a"}', values: 64x43 stale}
      - {series: 'wattlease_nodes_answering{instance="a"}', values: 60x43 stale}
      - {series: 'wattlease_warnings{instance="a",code="hold_off"}', values: _x42 1x1 stale}
      - {series: 'wattlease_warnings{instance="a",code="no_managers"}', values: _x42 1 stale}
      - {series: 'wattlease_cap_watts{instance="b"}', values: _x46 128000x10}
      - {series: 'wattlease_nodes{instance="b"}', values: _x46 64x10}
      - {series: 'wattlease_nodes_answering{instance="b"}', values: _x46 60x3 64x6}
      - {series: 'wattlease_warnings{instance="b",code="hold_off"}', values: _x46 1x10}
    alert_rule_test:
      - eval_time: 11m15s
        alertname: WattleaseNodesSilent
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: 4 nodes do not answer, and stay at their floors.
              action: Run "wattlease node list --state silent".
      - {eval_time: 12m30s, alertname: WattleaseNodesSilent, exp_alerts: []}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="WattleaseNodesSilent",alertstate="firing"})', eval_time: 12m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count by (code) (ALERTS{alertstate="firing",code!=""})', eval_time: 11m30s, exp_samples: [{labels: '{code="hold_off"}', value: 1}]}
  - name: a condition is not kept for good when no root leads
    interval: 15s
    input_series:
      - {series: 'wattlease_cap_watts{instance="a"}', values: 128000x3 stale}
      - {series: 'wattlease_warnings{instance="a",code="node_removed_not_off"}', values: 1x3 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="WattleaseFloorsStranded"})', eval_time: 2m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS{alertname="WattleaseFloorsStranded"})', eval_time: 3m, exp_samples: []}
  - name: each cluster is judged alone, whether it differs by job or by label, and one that is no longer scraped is forgotten
    interval: 1m
    input_series:
      - {series: 'up{job="power",cluster="dead",instance="a"}', values: 1x2 0x30}
      - {series: 'wattlease_root_leading{job="power",cluster="dead",instance="a"}', values: 1x2 stale}
      - {series: 'up{job="retired",instance="b"}', values: 1x2 stale}
      - {series: 'wattlease_root_leading{job="retired",instance="b"}', values: 1x2 stale}
      - {series: 'wattlease_root_leading{job="power",cluster="overdue",instance="c"}', values: 1x30}
      - {series: 'wattlease_warnings{job="power",cluster="overdue",instance="c",code="cap_overdue"}', values: 1x30}
      - {series: 'wattlease_root_leading{job="test",instance="d"}', values: 1x30}
      - {series: 'wattlease_cap_watts{job="test",instance="d"}', values: 100x30}
      - {series: 'wattlease_ceiling_watts{job="test",instance="d"}', values: 100x30}
      - {series: 'wattlease_cap_enforced_watts{job="test",instance="d"}', values: 120x30}
    promql_expr_test:
      - expr: count by (alertname, job, cluster) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="WattleaseNoLeader",job="power",cluster="dead"}', value: 1}
          - {labels: '{alertname="WattleaseLoweringOverdue",job="power",cluster="overdue"}', value: 1}
          - {labels: '{alertname="WattleaseCapNotEnforced",job="test"}', value: 1}
  - name: a fall between two scrapes pages for 10 minutes, under whichever root leads afterwards
    interval: 15s
    input_series:
      - {series: 'wattlease_root_leading{instance="a"}', values: 1x3 0x60}
      - {series: 'wattlease_root_leading{instance="b"}', values: 0x3 1x60}
      - {series: 'wattlease_last_fall_age_seconds{instance="b",nodes="most"}', values: _x4 2+15x60}
      - {series: 'wattlease_last_fall_age_seconds{instance="b",nodes="some"}', values: _x30 2+15x34}
    promql_expr_test:
      - {expr: 'count by (alertname, severity) (ALERTS{alertstate="firing"})', eval_time: 1m, exp_samples: [{labels: '{alertname="WattleaseMachineFell",severity="page"}', value: 1}]}
      - {expr: 'count by (alertname, severity) (ALERTS{alertstate="firing"})', eval_time: 12m, exp_samples: [{labels: '{alertname="WattleaseNodesFell",severity="ticket"}', value: 1}]}
  - name: floors over the ceiling page soon, and once
    interval: 15s
    input_series:
      - {series: 'wattlease_cap_watts{instance="a"}', values: 190000x20}
      - {series: 'wattlease_ceiling_watts{instance="a"}', values: 50000x20}
      - {series: 'wattlease_cap_enforced_watts{instance="a"}', values: 76800x20}
      - {series: 'wattlease_warnings{instance="a",code="floors_over_cap"}', values: 1x20}
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing",alertname!="WattleaseNoLeader"})', eval_time: 45s, exp_samples: [{labels: '{alertname="WattleaseFloorsOverCap"}', value: 1}]}
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing",alertname!="WattleaseNoLeader"})', eval_time: 4m, exp_samples: [{labels: '{alertname="WattleaseFloorsOverCap"}', value: 1}]}
  - name: a stuck lowering beside a load pages once
    interval: 15s
    input_series:
      - {series: 'wattlease_cap_watts{instance="a"}', values: 100000x20}
      - {series: 'wattlease_ceiling_watts{instance="a"}', values: 95000x20}
      - {series: 'wattlease_cap_enforced_watts{instance="a"}', values: 170000x20}
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing",alertname!="WattleaseNoLeader"})', eval_time: 4m, exp_samples: [{labels: '{alertname="WattleaseCapNotEnforced"}', value: 1}]}
  - name: a job at its own maximum strands no watts
    interval: 15s
    input_series:
      - {series: 'wattlease_want_watts{instance="a"}', values: 198000x30}
      - {series: 'wattlease_ceiling_watts{instance="a"}', values: 190000x30}
      - {series: 'wattlease_draw_watts{instance="a"}', values: 128000x30}
      - {series: 'wattlease_nodes_throttled{instance="a"}', values: 0x30}
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing",alertname!="WattleaseNoLeader"})', eval_time: 6m, exp_samples: []}
  - name: another machine under the same job restarts no alert
    interval: 15s
    input_series:
      - {series: 'wattlease_cap_watts{machine="east",instance="a"}', values: 200000x12 stale}
      - {series: 'wattlease_cap_watts{machine="east",instance="b"}', values: _x15 200000x10}
      - {series: 'wattlease_root_trusted{machine="east",instance="a"}', values: 0x12 stale}
      - {series: 'wattlease_root_trusted{machine="east",instance="b"}', values: _x15 0x10}
      - {series: 'wattlease_cap_watts{machine="west",instance="c"}', values: 200000x30}
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing",alertname!="WattleaseNoLeader"})', eval_time: 4m30s, exp_samples: [{labels: '{alertname="WattleaseRootMissing"}', value: 1}]}
  - name: a load that pauses now and then hides no excess
    interval: 15s
    input_series:
      - {series: 'wattlease_cap_watts{instance="a"}', values: 190000x30}
      - {series: 'wattlease_ceiling_watts{instance="a"}', values: 120000x5 180000 120000x5 180000 120000x5 180000 120000x5}
      - {series: 'wattlease_cap_enforced_watts{instance="a"}', values: 126000x30}
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing",alertname!="WattleaseNoLeader"})', eval_time: 6m30s, exp_samples: [{labels: '{alertname="WattleaseCeilingOftenPassed"}', value: 1}]}
