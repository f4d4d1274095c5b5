#!/usr/bin/env bash
# A real Prometheus scrapes, every second, an exporter that dates its own samples by a clock that is 2 s ahead. No clock is ever stepped.
# Right: the chillers' meter counts, as under 7d1bbada. Neither the manual nor the changelog asks that the two clocks agree.
# Wrong: the reader now asks for an hour of the future too, and refuses each answer: "has the server's clock been set back?" The load stays at other_most for good.
# CONTROL=1 has the exporter's clock right.
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/promlib.sh"
bg exporter python3 -c 'import http.server, random, sys, time
class Exporter(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200); self.send_header("Content-Type", "text/plain; version=0.0.4"); self.end_headers()
        self.wfile.write(b"meter_watts{n=\"0\"} %d %d\n" % (random.randint(9950, 10050), 1000 * (time.time() + int(sys.argv[2]))))
http.server.HTTPServer((sys.argv[1], 9100), Exporter).serve_forever()' "$NET.99" "$((CONTROL ? 0 : 2))"
CAP=190kW up; prom 1s
echo "meters: [{name: chillers, includes_nodes: false, other_most: 60kW, other_rise: 2kW, $(series 0)}]" >"$D/meters.yaml"
bg reader "$WL" meter --file "$D/meters.yaml"; within 25 status_is '.loads_w > 10000 and .loads_w < 20000'; verdict=$?
wl status; wl meter check --file "$D/meters.yaml"; cat "$D/reader.log"; exit $verdict
