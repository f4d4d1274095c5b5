#!/usr/bin/env bash
# A rack's feed B is read as two series of a real Prometheus, one from each of two PDUs, which date their own samples. The clock of one is 30 s ahead. That PDU then loses its power.
# Right (meters.md): a feed whose value "has not been read for 2.5 s" is lost, and the settings are under `alone` 6 s later. "A sample that is dated ahead of Prometheus counts only once a newer one has come."
# Wrong: only the oldest of a feed's stamps must move, and that is the live series'. The dead one is dated by each poll, so one feed carries 40kW, where it bears 25kW, for 30 s more.
# CONTROL=1 has both clocks right.
# shellcheck source=/dev/null
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/promlib.sh"
bg exporter python3 -c 'import http.server, os, sys, time
class Exporter(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200); self.send_header("Content-Type", "text/plain; version=0.0.4"); self.end_headers()
        for n, pdu, ahead in [(0, 1, 0), (1, 1, 0), (1, 2, int(sys.argv[2]))][:2 if os.path.exists(sys.argv[3]) else 3]:
            self.wfile.write(b"meter_watts{n=\"%d\",pdu=\"%d\"} 230 %d\n" % (n, pdu, 1000 * (time.time() + ahead)))
    def log_message(self, *_): pass
http.server.HTTPServer((sys.argv[1], 9100), Exporter).serve_forever()' "$NET.99" "$((CONTROL ? 0 : 30))" "$D/dead"
CAP=190kW up; wl circuit add rack 'n[01-16]' 45kW >/dev/null || unfit "no circuit"; prom 1s; sleep 3
echo "circuits: [{name: rack, feeds: {alone: 25kW, lost_under: 180, a: {$(series 0 '')}, b: {$(series 1 ', series: 2')}}}]" >"$D/meters.yaml"
wl meter check --file "$D/meters.yaml" || unfit "the check fails"
bg reader "$WL" meter --file "$D/meters.yaml"; within 30 status_is '.loads | length == 1' || unfit "the feeds are not read"
busy() { (($(rack_has) > 39000)); }; sleep 12; within 30 busy || unfit "the rack is not busy"
touch "$D/dead"; began=$(date +%s.%N)
fits() { (($(rack_has) <= 25000)); }; within 60 fits; took=$(since "$began")
echo "the settings fit one feed $took s after the PDU's last sample"; cat "$D/reader.log"
awk -v t="$took" 'BEGIN { exit t > 2.5 + 6 }'
