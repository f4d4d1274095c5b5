#!/bin/bash
# Two nodes are capped through their BMCs under 14kW, and run a job at 6.2kW. Six more are installed, and still off. All floors together would be 9.6kW.
# The operator previews `node add` for the six, says it, and waits until it is enforced before powering them.
# Right (as for `node on` in node-on-of-bmcs-floors-a-running-job): it is refused, or the preview shows the job's loss, or the job loses nothing.
# Wrong: the preview says that no job would lose. The six count at 18.6kW, so the change can never be enforced, and the job is held at its floors for good. CONTROL=1 adds two nodes.
# shellcheck source=/dev/null disable=SC2317
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/bmclib.sh"
bmcs control 2; CAP=14kW cluster enforce; serve; within 60 status_is '.standing == "enforced" and .floors_w == 2400' || unfit "the cluster does not settle"
wl job start 1 'n[1-2]' && within 60 draw_is '> 6000' || unfit "the job does not get its watts"
nodes='n[3-8]'; [ -z "${CONTROL:-}" ] || nodes='n[3-4]'
sed -i "s/n\[1-2\]/n[1-${nodes: -2:1}]/" "$D/c/cluster.yaml"
wl node add "$nodes" --dry-run 2>&1 | tee "$D/early"; grep -q 'not answer' "$D/early" && early=unsure || early=sure # a preview lets silent nodes keep their settings, and must say so
listed() { (($(wl node list --state ok | grep -c "^n[12] ") == 2)); }; within 10 listed || unfit "the nodes are not listed as answering"
wl node add "$nodes" --dry-run 2>&1 | tee "$D/preview"; [ $early = unsure ] || cat "$D/early" >>"$D/preview"
grep -q 'no job would lose' "$D/preview" || exit 0
wl node add "$nodes" --wait 30s; (($? == 5)) || exit 0
tell "after 30 s"; wl status; wl why 1; draw_is '> 6000'
