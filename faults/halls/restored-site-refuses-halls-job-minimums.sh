#!/bin/bash
# A site of 600kW, with one hall whose base is 120kW, is restored, and waits for `confirm`. A job with a minimum of 160kW in all then starts in the hall.
# Right (halls.md: a hall refuses a job's minimum that the site could *never* lend): the job is saved, and gets its minimum once the site is confirmed.
# Wrong: the job is refused, since "the site leaves 43.2kW", so it has no record, priority or bill. CONTROL=1: the site is confirmed first.
# shellcheck source=/dev/null
source "$(dirname "$0")/hallslib.sh"
site 600kW; bare a 1 64; busy a 'a[001-064]' 3kW; heard a; admit a 120kW
must site backup "$D/backup"
restore site "$D/backup" 600kW
follows() { at site hall list | grep -q '^a  *borrowing'; }
within 40 follows || unfit "the hall does not follow the restored site"
sleep 12 # a hall follows a restored site only after a while
[ -z "${CONTROL:-}" ] || { must site confirm --yes; within 40 kw_is a '>= 188' || unfit "the site lends nothing"; }
at a job start j 'a[001-064]' --min 2.5kW --no-wait || exit 1
