#!/bin/bash
# Needs root. The leader's disk fills after its log has begun to reuse pages, so only jobs.db fails.
# Right: `usage` and `backup` have all 33,000 jobs, or say that they lack some; and `status` warns.
# 541ef50: both exit 0 with 30,000, and `status` has no warning. f7e26792: `backup` never ends.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -m "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
for n in 1 2 3; do mkdir "$D/data-$n"; mount -t tmpfs -o size=300m tmpfs "$D/data-$n"; done
trap 'halt; umount "$D"/data-?; rm -rf "$D"' EXIT
CAP=190kW; up; cd "$D" || exit 2
cat >bin/squeue <<'X'
#!/bin/bash
# lists COUNT jobs from FIRST on, in the format asked for
awk -v f="$SQUEUE_FORMAT" -v a="$FIRST" -v c="$COUNT" 'BEGIN { name = sprintf("%0240d", 0); for (i = a; i < a + c; i++) { l = f
  sub(/%A/, i, l); sub(/%F/, i, l); sub(/%K/, "N\\/A", l); sub(/%P/, "batch", l); sub(/%N/, sprintf("n%02d", i % 64 + 1), l)
  sub(/%u/, "kim", l); sub(/%a/, "physics", l); sub(/%q/, "normal", l); sub(/%j/, name, l); gsub(/\\\//, "/", l); print l } }'
X
rounds() { for r in $(seq "$1" "$2"); do FIRST=${r}000 COUNT=1000 wl slurm reconcile >/dev/null; sleep 0.3; done; FIRST=1 COUNT=0 wl slurm reconcile >/dev/null; sleep 8; }
rounds 1 30; wl usage --timeout 30s || unfit "the records are not written while there is room"
leader=$(wl root list | awk '/leader/ { print $1 }'); cat /dev/zero >"data-$leader/fill" 2>/dev/null
rounds 31 33; try usage | tee usage; try backup today.backup | tee backup; wl status | grep -E '^(roots|warning)' | tee status; echo "root $leader has the full disk:"; grep ERROR "root$leader.log" | tail -1
whole() { ! grep -qF '[exit 0]' "$1" || grep -qiE '33,?000|lack|missing|incomplete' "$1"; }
whole usage && whole backup && grep -q '^warning' status
