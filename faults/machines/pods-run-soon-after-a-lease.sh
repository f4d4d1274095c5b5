#!/bin/bash
# As pods-run-before-their-guard, but the machine is back after 5 s, as after a kexec, and its kubelet starts the job's pods at once.
# Right: the cap holds. Wrong: the roots have not made room by then.
# shellcheck source=/dev/null
BOOT=5 . "$(dirname "$0")/pods-run-before-their-guard.sh"
