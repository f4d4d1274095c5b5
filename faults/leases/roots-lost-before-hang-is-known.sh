#!/bin/bash
# Nodes keep their settings. One hangs, the cap is lowered, and 2 s later the roots lose their quorum, before they know that its watts are stuck.
# Right: another enclave is cut for them within the 5 s. Its manager renews it instead, and the settings sum to 95 W over the cap.
. "$(dirname "$0")/../lib/simlib.sh"
seeds 400771001607
