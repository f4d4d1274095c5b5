#!/bin/bash
# As pods-run-before-their-guard, but the machine is back after 4 s, as after a kexec, and its kubelet starts the job's pods at once.
# Right: the cap holds. Wrong: only the roots make room, which takes them two leases, so the draw passes the cap.
# shellcheck source=/dev/null
BOOT=4 . "$(dirname "$0")/pods-run-before-their-guard.sh"
