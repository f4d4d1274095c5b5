#!/bin/bash
# A site of 260kW has 30kW above its halls' bases, which are the credit of hall a's cooling. Another program then holds a's devices at their settings.
# Hall b's cooling takes 30kW, for which its own nodes have no room, so the site moves the credit from a to b, and a must cut its nodes.
# Right (promises.md: a reading is enforced only once the sensors confirm the cuts): b's load is not called enforced, since a's nodes do not obey.
# Wrong: it is, with 287kW on the feed for good. CONTROL=1: a's devices obey.
# shellcheck source=/dev/null
source "$(dirname "$0")/hallslib.sh"
site 260kW; OWN=400kW bare a 1 64; busy a 'a[001-064]' 3kW; bare b 2 64; busy b 'b[001-064]' 3kW; heard a b; admit a 150kW; admit b 80kW
within 30 settings_are '>= 258000' || unfit "the halls do not use the cap"
must a load set cooling 30kW --wait 20s
{ within 20 settings_are '<= 230000' && sleep 3 && within 20 kw_is a '== 150' && throughout 3 kw_is a '== 150'; } || unfit "a's load has no credit"
[ -n "${CONTROL:-}" ] || wl device hold 'a[001-064]' 2340W || unfit "the devices are not held"
at b load set cooling 30kW --wait 15s || { echo "b's load is not called enforced"; [ -z "${CONTROL:-}" ]; exit; }
throughout 3 settings_are '<= 200000' || { sleep 3; echo "a has $(kw a)kW and b $(kw b)kW, beside enforced loads of 60kW, under 260kW"; at site status; exit 1; }
