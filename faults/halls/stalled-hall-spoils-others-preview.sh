#!/bin/bash
# As hall-preview-denies-priority, but the other hall's roots stall for 0.6 s, and the preview is asked in that time.
# Right: the preview gives the gain, or says that the site decides. CONTROL=1 leaves the stall out.
# Wrong: the site takes the silent hall's loan as fixed, so the preview says "no job would lose or gain power". The job then gains 40kW.
source "$(dirname "$0")/../lib/sitelib.sh"
site 380kW; cluster east 1; cluster west 2; admit east 80kW; admit west 80kW
at east job start j 'east[01-64]' && at west job start k 'west[01-64]' && at site cap set 300kW || exit 2
(reach east 150) || exit 2; sleep 4; before=$(kw east)
[ -n "$CONTROL" ] || signal STOP west
sleep 0.6; said=$(at east job priority j high --dry-run); signal CONT west; echo "$said"
at east job priority j high || exit 2; sleep 4; after=$(kw east); echo "east went from ${before}kW to ${after}kW"
((after - before > 30)) || exit 2
! grep -q 'no job would lose or gain power$' <<<"$said"
