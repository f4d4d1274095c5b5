#!/bin/bash
# As pods-run-before-their-guard, but the machine is back at once, which is quicker than any real one boots.
# Right: the cap holds. Wrong: its lease has not ended yet, so the draw passes the cap until the others have been cut.
# shellcheck source=/dev/null
BOOT=0 . "$(dirname "$0")/pods-run-before-their-guard.sh"
