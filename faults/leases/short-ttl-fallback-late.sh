#!/bin/bash
# A meter asks for a TTL of 5 s, or else for the shortest that is taken. It falls silent, and all roots die a second before the TTL ends.
# Right (the help of --ttl): the fallback is in force by the end of the TTL, and a refused TTL saves nothing. CONTROL=1 begins with a TTL of 22 s.
. "$(dirname "$0")/../lib/lib.sh"
ttl=${TTL:-5}; [ -z "$CONTROL" ] || ttl=22
CAP=190kW; up
until wl load set cooling 5kW --ttl "${ttl}s" --fallback 100kW --no-wait >/dev/null; do
	wl load list | grep cooling && exit 1
	((++ttl <= 13)) || exit 1
done
read=$(date +%s%3N)
(sleep "${DIE:-$((ttl - 1))}"; kill -9 "$PID_root1" "$PID_root2" "$PID_root3") &
while (($(sum) > 90000)); do sleep .1; done
took=$(($(date +%s%3N) - read)); echo "the fallback was in force after $took ms, with a TTL of $ttl s"; ((took <= ttl * 1000))
