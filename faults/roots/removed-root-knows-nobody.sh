#!/bin/bash
# Root 2 is removed while it is down, and so are the two roots that it knew. It is then started, and nobody can tell it of its removal.
# Right: it waits, as it must in a power cut, and says what to do if it was removed. It used to say only that the others should be started.
. "$(dirname "$0")/../lib/lib.sh"
replace() { wl root remove "$1" --timeout 30s && wl root add "$NET.1$1" --timeout 30s || exit 2; bg "new$1" "$WL" root --id "$1" --data "$D/new-$1"; voting; }
voting() { for _ in {1..60}; do sleep 1; wl root list >"$D/list" && ! grep -qv 'ROOT\|leader\|follower' "$D/list" && return; done; exit 2; }
roots; copy old; stop root2; sleep 2; replace 2
wl root add "$NET.14" || exit 2; root 4; voting; replace 1; wl root remove 3 --timeout 30s || exit 2
stop root1; stop root3
: >"$D/root2.log"; root 2 --cluster "$D/old"
for _ in {1..60}; do sleep 0.5; grep 'this one was removed: disable its unit' "$D/root2.log" && exit; done; exit 1
