#!/bin/bash
# Needs root. No fault. A job's tallies are told apart only by 32 bits: the low half of the agent's random run id, plus its changes of job so far.
# Among 4,000 nodes two lie a few hundred apart. This reads the ids from the agents' reports, and gives the lower node that many short jobs, as
# chance does in 0.2 to 0.4% of jobs of this size. The next jobs that both nodes are in, of any size, have one of them as a gap and do not bill it.
# Right: no gap. CONTROL=1 gives it one short job less.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n bash "$0"
ip link set lo up; NODES='n[0001-4000]' CAP=12MW; . "$(dirname "$0")/../lib/lib.sh"
closest() { python3 - <<'X'
import re, socket, time
s = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x800)); s.bind(("lo", 0)); ids, end = {}, time.time() + 8
while len(ids) < 4000 and time.time() < end: # a report starts with its kind, the node, the key's serial and the run
    for node, run in re.findall(rb"(?s)\x03\x05(n\d{4})[\0\1]([\x80-\xff]{5,9}[\0-\x7f])", s.recv(65536)):
        ids[node.decode()] = sum((b & 127) << 7 * i for i, b in enumerate(run)) % 2**32
order = sorted(ids, key=ids.get); print(*min((ids[b] - ids[a], a, b) for a, b in zip(order, order[1:])))
X
}
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
for _ in 1 2 3 4 5 6; do agent "$NODES"; sleep 4; read -r apart low high < <(closest); ((apart <= 300)) && break; stop agent; done
echo "$low and $high are $apart apart"; sleep 2
for ((i = ${CONTROL:-0}; i < apart / 2; i++)); do wl job start "s$i" "$low" --account short >/dev/null; sleep 0.08; wl job end "s$i" >/dev/null; sleep 0.08; done
sleep 2; wl job start big "$NODES" --account big >/dev/null; sleep 8; wl job end big >/dev/null; sleep 3
wl job start pair "$low,$high" --account pair >/dev/null; sleep 6; wl job end pair >/dev/null; sleep 7
wl usage --csv | awk -F, '{ print } $1 ~ /big|pair/ && $7 > 3 { bad = 1 } END { exit bad }'
