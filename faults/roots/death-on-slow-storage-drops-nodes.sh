#!/usr/bin/env bash
# As takeover-on-slow-storage-drops-nodes, but the manager is killed, so it cannot wait for its successor.
# Right: no node falls. Wrong: the takeover is saved only after the leases have run out.
HOW=KILL exec "$(dirname "$0")/takeover-on-slow-storage-drops-nodes.sh"
