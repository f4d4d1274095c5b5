# Example alert rules, for a Prometheus that scrapes every root.
groups:
  - name: wattlease
    rules:
      - alert: WattleaseNoLeader
        expr: absent(wattlease_root_leading == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No root leads, so nodes are at their floors and the cap cannot be changed.
          action: Run "wattlease root list", and start the roots that are missing.
      - alert: WattleaseCapNotEnforced
        expr: wattlease_cap_enforced_watts - (wattlease_cap_watts > 0) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The nodes may take {{ $value | humanize }}W more than the cap.
          action: Run "wattlease status", which says why and names the nodes.
      # A ramp or a meter lowers the ceiling every second, so a moment over it means nothing.
      - alert: WattleaseCeilingNotEnforced
        expr: wattlease_cap_enforced_watts - (wattlease_ceiling_watts < wattlease_cap_watts) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The nodes may take {{ $value | humanize }}W more than a named limit or other loads leave.
          action: Run "wattlease status", which says why and names the nodes.
      - alert: WattleaseLimitNotEnforced
        expr: wattlease_circuit_enforced_watts - wattlease_circuit_limit_watts > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The nodes of {{ $labels.circuit }} may take {{ $value | humanize }}W more than its limit.
          action: Run "wattlease status", which says why and names the nodes.
      # This one also covers the circuits that have no series of their own.
      - alert: WattleaseCircuitsNeedAttention
        expr: wattlease_warnings{code=~"floors_over_limit|limit_overdue"} > 0 unless on () wattlease_circuit_enforced_watts > wattlease_circuit_limit_watts
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Some circuits may be over their limits ({{ $labels.code }}).
          action: Run "wattlease status", which names them.
      - alert: WattleaseHeldAtFloors
        expr: wattlease_warnings{code=~"cap_unnamed|circuits_in_doubt|tokens_in_doubt|hold_off"} > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The roots were recovered, and every node is held at its floor.
          action: Run "wattlease status". It may be waiting for "wattlease cap set" or for a confirmation.
      - alert: WattleaseCannotSave
        expr: wattlease_warnings{code="cannot_save"} > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Most roots cannot write their disks, so the cap cannot be lowered.
          action: Make room in the data directories that "wattlease status" names.
      - alert: WattleaseEnclavesUnserved
        expr: wattlease_warnings{code=~"no_managers|enclaves_unserved"} > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Some enclaves have no manager, so their nodes are at their floors.
          action: Start "wattlease manager".
      - alert: WattleaseRootMissing
        expr: min by (root) (wattlease_root_trusted) == 0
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
      - alert: WattleaseNodesSilent
        expr: wattlease_nodes - wattlease_nodes_answering > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes do not answer, and stay at their floors."
          action: Run "wattlease node list --state silent".
      - alert: WattleaseNodesNeedAttention
        expr: wattlease_warnings{code=~"devices_departing|hardware_mismatch|hardware_refused|floor_found|floors_assumed|node_twins|node_heard_.*|version_mismatch|neighbour_table_small|manager_misses_nodes|manager_slow|root_slow|roots_distant|records_unwritten|scheduler_quiet"} > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: Some machines are not as the roots expect ({{ $labels.code }}).
          action: Run "wattlease status", which names them.
      - alert: WattleaseFloorsStranded
        expr: wattlease_warnings{code="node_removed_not_off"} > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Floors are still reserved for nodes that were removed.
          action: Once they are powered down, run "wattlease node off".
      - alert: WattleaseWattsStranded
        expr: wattlease_want_watts > wattlease_cap_watts and wattlease_draw_watts < 0.95 * wattlease_cap_watts unless wattlease_circuits_binding > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Jobs want more than the cap, yet over 5% of it is not drawn.
          action: Look for high floors on idle nodes with "wattlease floor".
      - alert: WattleaseDatagramsDropped
        expr: rate(wattlease_datagrams_dropped_total[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps dropping datagrams ({{ $labels.reason }})."
          action: Its log names the sender, which may have another cluster's key.
