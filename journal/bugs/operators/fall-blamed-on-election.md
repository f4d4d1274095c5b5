# A manager's outage was blamed on the roots

Found on real processes, by replacing the leader while the only manager was down. The history said that all nodes fell "as no root led", though one had led for all but a moment.

A fall that no leader saw is told afterwards, from the nodes' own reports, which give no cause. Any election near its end was taken for one.
If a takeover lies there too, the history now says only that leases were not renewed in time. Both events stand beside it. Shown by `fall-blamed-on-election`.
