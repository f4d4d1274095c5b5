#!/bin/bash
# Every node of a hall keeps its setting. The site's cap falls from 190kW to 100kW in a minute, and the site's roots die 4 s into that ramp.
# Right: after 35 s the hall is under the ramp, which is then below 140kW. CONTROL=1 gives the hall no hold.
# Wrong: it keeps about 184kW until 10 s before the ramp's end, and then drops in one step.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 190kW; cluster a 1 --when-cut-off "$([ -n "${CONTROL:-}" ] && echo floor || echo keep)"; sleep 2; admit a 90kW; (reach a 190 30) || exit 2
at site cap set 100kW --ramp 90kW/min || exit 2; sleep 4
signal KILL site; sleep 31; echo "the hall has $(kw a)kW"
settings_are '<= 140000'
