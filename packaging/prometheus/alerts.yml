# Example alert rules, for a Prometheus of 2.42 or later that scrapes every root every 15 s or more often.
# Clusters that share a Prometheus must differ in the label "job" or "cluster".
#
# Only the leader describes the cluster, and each root is scraped at another moment. So after an election, the old
# leader's series may end before the new one's begin. So that this restarts no alert, each condition is recorded
# without the label "instance", and keeps its last value while no root describes the cluster, for up to 2 minutes.
groups:
  - name: wattlease
    rules:
      # Roots with no leader answer no scrape. So a cluster that was once seen is remembered for as long as its job has targets.
      - record: wattlease:cluster
        expr: >-
          group by (job, cluster) (wattlease_root_leading or up{job="wattlease"}
          or last_over_time(wattlease:cluster[7d]) and on (job, cluster) up)
      - record: wattlease:leaders
        expr: count by (job, cluster) (wattlease_cap_watts)
      # Other labels may tell clusters apart, or the roots of one. Only in the first case has the number of leaders fallen.
      - record: wattlease:between_leaders
        expr: >-
          group without (instance) (last_over_time(wattlease_cap_watts[2m])) unless ignoring (instance) wattlease_cap_watts
          unless on (job, cluster) wattlease:leaders >= max_over_time(wattlease:leaders[2m])
      - alert: WattleaseNoLeader
        expr: wattlease:cluster unless on (job, cluster) wattlease_root_leading == 1 or absent(wattlease:cluster)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No root leads, so nodes are at their floors (or a site's halls at their bases) and the cap cannot be changed.
          action: Run "wattlease root list", and start the roots that are missing.
      # A fall may be over before a scrape sees it, so these two go by the history. Machines that are powered down count as a fall too.
      - record: wattlease:fell
        expr: >-
          min without (instance) (wattlease_last_fall_age_seconds < 600)
          or wattlease:fell and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseMachineFell
        expr: wattlease:fell{nodes="most"}
        labels: {severity: page}
        annotations:
          summary: Most nodes fell to their floors within the last 10 minutes.
          action: Run "wattlease history", which says why and whether they are back.
      - alert: WattleaseNodesFell
        expr: wattlease:fell{nodes="some"} unless on (job, cluster) wattlease:fell{nodes="most"}
        labels: {severity: ticket}
        annotations:
          summary: At least 64 nodes fell to their floors within the last 10 minutes.
          action: Run "wattlease history", which says why and whether they are back.
      - record: wattlease:cap_not_enforced
        expr: >-
          max without (instance) (wattlease_cap_enforced_watts - (wattlease_cap_watts > 0) > 0 unless wattlease_ceiling_watched == 1)
          or wattlease:cap_not_enforced and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseCapNotEnforced
        expr: wattlease:cap_not_enforced
        for: 30s
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: The nodes may take {{ $value | humanize }}W more than the cap.
          action: Run "wattlease status", which says why and names the nodes.
      - record: wattlease:floors_over_cap
        expr: >-
          max without (instance) (wattlease_warnings{code="floors_over_cap",part_of=""} > 0
          unless on (job, cluster) (wattlease:cap_not_enforced or wattlease_ceiling_watched == 1))
          or wattlease:floors_over_cap and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseFloorsOverCap
        expr: wattlease:floors_over_cap
        for: 30s
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: The floors alone pass the ceiling, and no node can be held under its floor.
          action: Run "wattlease status", which says by how much. Lower some floors or loads, or switch nodes off.
      # A ramp or a meter lowers the ceiling every second, and slow devices are always a step behind. So this goes by the last minute's highest.
      - record: wattlease:ceiling_not_enforced
        expr: >-
          max without (instance) (wattlease_cap_enforced_watts and wattlease_ceiling_watts < wattlease_cap_watts unless wattlease_ceiling_watched == 1)
          - max without (instance) (max_over_time(wattlease_ceiling_watts[70s])) > 0
          or wattlease:ceiling_not_enforced and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseCeilingNotEnforced
        expr: wattlease:ceiling_not_enforced unless on (job, cluster) ALERTS{alertname=~"WattleaseCapNotEnforced|WattleaseFloorsOverCap",alertstate="firing"}
        for: 1m
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: The nodes may take {{ $value | humanize }}W more than a named limit or other loads leave.
          action: Run "wattlease status", which says why and names the nodes.
      # A load that pauses now and then restarts that alert's wait each time. So this one goes by how often the ceiling is passed.
      - record: wattlease:ceiling_passed
        expr: >-
          max without (instance) (wattlease_cap_enforced_watts and wattlease_cap_watts > 0 unless wattlease_ceiling_watched == 1)
          > bool max without (instance) (max_over_time(wattlease_ceiling_watts[35s]))
      - alert: WattleaseCeilingOftenPassed
        expr: >-
          avg_over_time(wattlease:ceiling_passed[3m]) > 0.4 and max_over_time(wattlease:ceiling_passed[1m]) == 1 and wattlease:ceiling_passed offset 2m
          unless on (job, cluster) max_over_time(ALERTS{alertname=~"WattleaseCapNotEnforced|WattleaseFloorsOverCap|WattleaseCeilingNotEnforced",alertstate="firing"}[3m])
        for: 1m
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: For much of the last 3 minutes, the nodes could take more than a named limit or other loads leave.
          action: Run "wattlease status", which says why and names the nodes.
      # Devices that ignore their grants keep a lowering from being enforced, even once the other nodes have made room.
      - record: wattlease:lowering_overdue
        expr: >-
          max without (instance) (wattlease_warnings{code="cap_overdue",part_of=""} > 0
          unless on (job, cluster) (wattlease_cap_enforced_watts > wattlease_ceiling_watts unless wattlease_ceiling_watched == 1))
          or wattlease:lowering_overdue and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseLoweringOverdue
        expr: wattlease:lowering_overdue
        for: 30s
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: A lower cap or a named limit is saved, but not enforced.
          action: Run "wattlease status", which says why and names the nodes.
      - record: wattlease:limit_not_enforced
        expr: >-
          max without (instance) (wattlease_circuit_enforced_watts - wattlease_circuit_limit_watts > 0 unless wattlease_circuit_watched == 1)
          or wattlease:limit_not_enforced and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseLimitNotEnforced
        expr: wattlease:limit_not_enforced
        for: 30s
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: The nodes of {{ $labels.circuit }} may take {{ $value | humanize }}W more than its limit.
          action: Run "wattlease status", which says why and names the nodes.
      # This one also covers the circuits that have no series of their own.
      - record: wattlease:circuits_need_attention
        expr: >-
          max without (instance) (wattlease_warnings{code=~"overdraws_over_limit|floors_over_limit|limit_overdue",part_of=""} > 0
          unless on (job, cluster) (wattlease:limit_not_enforced or wattlease:cap_not_enforced or wattlease:ceiling_not_enforced))
          or wattlease:circuits_need_attention and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseCircuitsNeedAttention
        expr: wattlease:circuits_need_attention
        for: 30s
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: Some circuits may be over their limits ({{ $labels.code }}).
          action: Run "wattlease status", which names them.
      - record: wattlease:held_at_floors
        expr: >-
          max without (instance) (wattlease_warnings{code=~"cap_unnamed|.*_in_doubt|hold_off",part_of=""} > 0)
          or wattlease:held_at_floors and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseHeldAtFloors
        expr: wattlease:held_at_floors
        for: 1m
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: The roots were recovered, and every node is held at its floor.
          action: Run "wattlease status". It may be waiting for "wattlease cap set" or for a confirmation.
      - record: wattlease:cannot_save
        expr: >-
          max without (instance) (wattlease_warnings{code=~"cannot_save|leases_stopped",part_of=""} > 0)
          or wattlease:cannot_save and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseCannotSave
        expr: wattlease:cannot_save
        for: 15s
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: Most roots cannot write their disks, so the cap cannot be lowered.
          action: Make room in the data directories that "wattlease status" names.
      - record: wattlease:enclaves_unserved
        expr: >-
          max without (instance) (wattlease_warnings{code=~"no_managers|enclaves_unserved",part_of=""} > 0)
          or wattlease:enclaves_unserved and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseEnclavesUnserved
        expr: wattlease:enclaves_unserved
        for: 30s
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: Some enclaves have no manager, so their nodes are at their floors.
          action: Start "wattlease manager".
      - record: wattlease:root_missing
        expr: >-
          min without (instance) (wattlease_root_trusted) == 0
          or wattlease:root_missing and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseRootMissing
        expr: wattlease:root_missing
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: Root {{ $labels.root }} does not count towards a majority.
          action: Start it, or see "wattlease root replace --help".
      - alert: WattleaseDiskStalled
        expr: wattlease_root_disk_stalled == 1
        for: 30s
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.instance }} is full or has stalled.
      - record: wattlease:nodes_silent
        expr: >-
          max without (instance) (wattlease_nodes - wattlease_nodes_answering > 0)
          or wattlease:nodes_silent and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseNodesSilent
        expr: wattlease:nodes_silent
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes do not answer, and stay at their floors."
          action: Run "wattlease node list --state silent".
      # This one takes every warning that no other rule covers.
      - record: wattlease:nodes_need_attention
        expr: >-
          max without (instance) (wattlease_warnings{code!~"overdraws_over_limit|hall_uncounted|cap_overdue|floors_over_cap|floors_over_limit|limit_overdue|cap_unnamed|.*_in_doubt|hold_off|cannot_save|leases_stopped|no_managers|enclaves_unserved|root_missing|root_recovering|root_foreign|root_other_version|root_disk_stalled|nodes_silent|node_removed_not_off",part_of=""} > 0)
          or wattlease:nodes_need_attention and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseNodesNeedAttention
        expr: wattlease:nodes_need_attention
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The roots warn of something that needs attention ({{ $labels.code }}).
          action: Run "wattlease status", which says what to do.
      - record: wattlease:floors_stranded
        expr: >-
          max without (instance) (wattlease_warnings{code="node_removed_not_off",part_of=""} > 0)
          or wattlease:floors_stranded and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseFloorsStranded
        expr: wattlease:floors_stranded
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Floors are still reserved for nodes that were removed.
          action: Once they are powered down, run "wattlease node off".
      - alert: WattleaseHallUncounted
        expr: max without (instance) (wattlease_warnings{code="hall_uncounted"} > 0)
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: A cluster draws a base that its site does not count.
          action: Run "wattlease status" at the site.
      - record: wattlease:watts_stranded
        expr: >-
          max without (instance) (wattlease_want_watts > wattlease_ceiling_watts and wattlease_draw_watts < 0.95 * wattlease_ceiling_watts unless wattlease_nodes_throttled == 0 unless wattlease_circuits_binding > 0 unless wattlease_ramp_binds > 0 unless wattlease_site_binds > 0)
          or wattlease:watts_stranded and ignoring (circuit, code, nodes, part_of, root) wattlease:between_leaders
      - alert: WattleaseWattsStranded
        expr: wattlease:watts_stranded
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Jobs want more than the ceiling, yet over 5% of it is not drawn.
          action: Look for high floors on idle nodes with "wattlease floor".
      - alert: WattleaseDatagramsDropped
        expr: rate(wattlease_datagrams_dropped_total[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps dropping datagrams ({{ $labels.reason }})."
          action: Its log names the sender, which may have another cluster's key.
