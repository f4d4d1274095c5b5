#!/bin/bash
# As pods-run-before-their-guard, but the machine is back after 2 s, as after a kexec, and its kubelet starts the job's pods at once.
# Right: the cap holds. Wrong: so short a silence passes for a cut of the network, for which nobody is cut, so the draw passes the cap.
# shellcheck source=/dev/null
BOOT=2 . "$(dirname "$0")/pods-run-before-their-guard.sh"
