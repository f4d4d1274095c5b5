#!/bin/bash
# Roots 1 and 2 move to new machines twice, and keep their numbers. Between the moves an image is taken of the machine of root 3. After a power cut all three come back, root 3 from its image, with today's cluster file.
# Right (S5): a rolled-back machine needs "nothing; it catches up", and the cluster goes on by itself once all are back. CONTROL=1 rolls nothing back.
# Wrong: root 3 answers only to the old addresses. All three run and wait for each other, and no root ever leads.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
add() { wl root add "$NET.$2" >/dev/null 2>&1 || exit 2; rm -rf "$D/data-$1" "$D/c/roots/mark-$1"; root "$1"; sleep 4; }
remove() { local pid=PID_root$1; wl root remove "$1" --timeout 30s >/dev/null || exit 2; wait "${!pid}"; }
roots; cd "$D" || exit 2
add 4 44; remove 1; add 1 41; remove 2; add 2 42; remove 4
stop root3; mkdir image; cp -a data-3 c/roots/mark-3 image; root 3; sleep 2
add 4 54; remove 1; add 1 51; remove 2; add 2 52; remove 4; wl cap set 150kW --no-wait || exit 2
halt; rebooted; [ -n "${CONTROL:-}" ] || { rm -r data-3; cp -a image/data-3 .; cp -a image/mark-3 c/roots; }
for n in 1 2 3; do root $n; done; sleep 10
wl root list; tail -n 5 root3.log; wl cap | grep '^cap  *150kW'
