#!/bin/bash
# A backup of 11 MB is fetched over a link of 80 kB/s, which takes about 140 s, with a --timeout that allows for that. Needs curl.
# Right: it is written.
# 541ef50: the leader cuts every try off after 60 s, whatever --timeout says. The command ends with "no leading root answered".
. "$(dirname "$0")/../lib/lib.sh"
up; n=$(leader)
for round in $(seq 40) 0; do python3 -c 'import json, os, sys; r = int(sys.argv[1])
print(json.dumps({"jobs": [{"id": str(r * 2000 + i), "name": os.urandom(120).hex(), "nodes": "n%02d" % (i % 64 + 1)} for i in range(2000 if r else 0)]}))' $round >"$D/list"
  curl -sS --fail --retry 5 --cacert "$D/c/ca.pem" -H @<(echo "Authorization: Bearer $(cat "$D/c/admin.token")") "https://$NET.$n:7400/v1/jobs/reconcile" -d @"$D/list" -o /dev/null || exit 2; sleep 0.3
done; sleep 8
rate=80000000
[ -n "$CONTROL" ] || { rate=80000; }
bg link python3 -c 'import socket, sys, threading, time
net, rate = sys.argv[1], int(sys.argv[2])
def carry(source, sink, rate):
    try:
        while data := source.recv(8192): sink.sendall(data); time.sleep(len(data) / rate)
    except OSError: pass
    source.close(); sink.close()
def serve(n):
    listener = socket.create_server((f"{net}.{n + 40}", 7400))
    while True:
        near, far = listener.accept()[0], socket.socket(); far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768); far.connect((f"{net}.{n}", 7400))
        for args in (near, far, 1e9), (far, near, rate): threading.Thread(target=carry, args=args).start()
for n in 1, 2, 3: threading.Thread(target=serve, args=(n,)).start()' "$NET" $rate
copy far; listed "$D/far" "$NET.41" "$NET.42" "$NET.43"; sleep 1; SECONDS=0
wl backup "$D/file" --cluster "$D/far" --timeout 120s; status=$?
echo "exit $status after $SECONDS s; the leader began $(cat "$D"/root?.log | grep -c 'a backup was taken') backups"
exit $status
