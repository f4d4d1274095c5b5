#!/usr/bin/env bash
# A busy rack of 44kW has steady switches of 2kW. Its PDU is read from a stand-in for Prometheus whose sample is always new. Nothing fails.
# Right: the load, with its margin, comes under twice what the switches draw within a minute, as it does if the PDU is read over Modbus.
# Wrong: a scraped reading counts as older, and each fall of the load blinds the reader for a while. The load comes to rest near 4kW, and may stay above that. The feed is safe.
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/plantlib.sh"
CAP=198kW hungry; wl circuit add rack 'n[01-16]' 44kW >/dev/null || unfit "no circuit"; plant n01 n16 2000 0
cat >"$D/server.py" <<'END'
import http.server, itertools, json, sys, time
polls = itertools.count()
class Server(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        now, data = round(time.time(), 3), None
        if b"time%28%29" in self.rfile.read(int(self.headers["Content-Length"])):
            data = {"resultType": "scalar", "result": [now, "0"]}
        else:
            watts = open(sys.argv[2]).readlines()[-1].split()[1]
            data = {"resultType": "matrix", "result": [{"metric": {}, "values": [[now, f"{watts}.{next(polls) % 10}"]]}]}
        self.send_response(200); self.end_headers(); self.wfile.write(json.dumps({"status": "success", "data": data}).encode())
    def log_message(self, *_): pass
http.server.HTTPServer((sys.argv[1], 9090), Server).serve_forever()
END
bg server python3 "$D/server.py" "$NET.98" "$D/truth"
echo "circuits: [{name: rack, includes_nodes: true, other_most: 6kW, other_rise: 500W, late: 0s, prometheus: {url: 'http://$NET.98:9090', query: pdu, scale: 1W}}]" >"$D/meters.yaml"
bg reader "$WL" meter --file "$D/meters.yaml"; within 40 rack_is '.load_w > 2000 and .load_w < 6000' || unfit "the rack's meter does not count"
within 45 rack_is '.load_w > 2000 and .load_w < 4000'; verdict=$?
wl circuit list; exit $verdict
