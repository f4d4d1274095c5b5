#!/bin/bash
# One manager serves 9,600 nodes while many jobs turn over.
# Right: every promise holds. The shortfall stays above 0.5% of the cap for over 20 s, which breaks `reuse`.
DAY=lone-manager SEED=71902 exec "$(dirname "$0")/full-machine.sh" "$@"
