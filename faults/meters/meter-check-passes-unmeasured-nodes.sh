#!/bin/bash
# A meter that is said to include the nodes reads 20kW while they draw 160kW. Their agent stands still for a moment just before `meter check` runs.
# Right (meters.md): the check exits 1, or says that it has compared nothing. Wrong: it takes the nodes to draw 0W, and calls the meter ok.
# CONTROL=1 pauses nothing.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/lib.sh"
up; bg meter python3 -c 'import socketserver, struct, sys
class Meter(socketserver.BaseRequestHandler):
    def handle(self):
        while asked := self.request.recv(12): self.request.sendall(asked[:4] + struct.pack(">HBBBf", 7, asked[6], asked[7], 4, 20000))
socketserver.ThreadingTCPServer((sys.argv[1], 5020), Meter).serve_forever()' "$NET.50"
echo "meters: [{name: building, includes_nodes: true, other_most: 40kW, other_rise: 4kW, late: 1s, modbus: {address: '$NET.50:5020', register: 1, type: float32, scale: 1W}}]" >"$D/meters.yaml"
within 30 status_is '.draw_w > 150000' || unfit "the nodes do not rise"
for wait in 0 0.5 1 1.5 2; do
	sleep 6; [ "${CONTROL:-}" ] || { kill -STOP "$PID_agent"; sleep 0.8; kill -CONT "$PID_agent"; }
	sleep $wait; wl meter check -f "$D/meters.yaml" 2>&1 | tee "$D/said"
	grep -q 20kW "$D/said" || unfit "the meter was not read"
	grep -qE 'cannot be believed|not compared' "$D/said" || exit 1
done
