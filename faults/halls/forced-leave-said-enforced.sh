#!/bin/bash
# A hall's nodes keep their settings, and their agent is paused while the hall borrows. The hall is told to leave, and then to leave by force.
# Right: neither is enforced while the nodes hold more than the base, and status lists the leaving once.
source "$(dirname "$0")/../lib/sitelib.sh"
site 150kW; cluster east 1 --when-cut-off keep; admit east 100kW; reach east 150
kill -STOP "$PID_eastagent"
at east site leave --wait 1s; (($? == 5)) || exit 1
(($(at east status | grep -c '^pending') == 1)) || exit 1
at east site leave --force --wait 1s; (($? == 5)) || exit 1
kill -CONT "$PID_eastagent"; reach east 100
