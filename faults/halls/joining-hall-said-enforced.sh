#!/bin/bash
# A cluster whose paused nodes keep 190kW joins a site of 150kW, and its roots pause too. The site's cap is then set to 150kW again, and that was called enforced.
# Right: neither the change nor the site is enforced until the hall has come down.
source "$(dirname "$0")/../lib/sitelib.sh"
site 150kW; cluster east 1 --when-cut-off keep; reach east 190
at site hall add east 100kW || exit 2
kill -STOP "$PID_eastagent"
at site hall ticket east | at east site join - --wait 2s; (($? == 5)) || exit 2
signal STOP east
at site cap set 150kW --wait 10s; (($? == 5)) || exit 1
at site status --json | grep -q '"standing": *"over"' || exit 1
signal CONT east; kill -CONT "$PID_eastagent"
at site cap set 150kW && (($(kw east) <= 150))
