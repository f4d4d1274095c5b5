#!/bin/bash
# A model at a tenth of the size: 500 circuits stand for 5,000, and the script's own network namespace has 2,823 local ports in place of Linux's 28,232.
# Each circuit has two PDUs, whose three phases are read over SNMP and added up. The file may have 10,000 circuits. No fault.
# Right (meters.md, files.md): `meter check` finds all well, and every circuit's meter counts. A reader that refuses the file would be right too.
# Wrong: the reader keeps a UDP socket for each of the 3,000 objects. Sound circuits are at their fallbacks for good, and no other
# program on the reader's machine can get a UDP port, as for DNS. CONTROL=1 reads each PDU's total instead.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../bills/manylib.sh"
count=500 phases=$((CONTROL ? 1 : 3)); [ "$(ip -o link show up | wc -l)" = 1 ] && (($$ < 10)) || unfit "this needs the namespaces that faults/run makes"
echo 32768 35590 >/proc/sys/net/ipv4/ip_local_port_range || unfit "the range of ports cannot be set"
big $count; racks $count 3.5kW
bg pdus python3 "$HERE/pdus.py" 1161; (umask 077; echo public >"$D/community")
python3 - $count $phases >"$D/meters.yaml" <<'END'
import sys
print("circuits:")
for n in range(1, int(sys.argv[1]) + 1):
    objects = ["{address: '127.%d.%d.%d:1161', oid: .1.3.6.1.4.1.99.%d, scale: 0.1W, community_file: community}" % (101 + pdu, n // 250, 1 + n % 250, phase) for pdu in (0, 1) for phase in range(int(sys.argv[2]))]
    print("  - {name: r%d, includes_nodes: false, other_most: 2kW, other_rise: 50W, sample: 10s, snmp: [%s]}" % (n, ", ".join(objects)))
END
wl meter check --file "$D/meters.yaml" >"$D/check" 2>&1; checked=$?; echo "meter check exits $checked, and finds $(grep -c ' ok$' "$D/check") of $count ok"; grep -v ' ok$' "$D/check" | head -n 2
((checked != 2)) || exit 0
bg reader "$WL" meter --file "$D/meters.yaml"
counted() { wl circuit list --json | jq '[.circuits[] | select(.load_w > 0 and .load_w < 1000)] | length'; }
all_count() { sleep 2; [ "$(counted)" = $count ]; }
within 60 all_count; right=$?
echo "$(counted) of $count meters count; the reader has $(($(ps -o rss= "$PID_reader") / 1024)) MB"; tail -n 1 "$D/reader.log" | sed 's/circuits=[^ ]*//' | cut -c1-400
python3 -c 'import socket; all = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(100)]; [s.bind(("", 0)) for s in all]' 2>/dev/null || echo "another program gets no UDP ports"
((right == 0 && checked == 0))
