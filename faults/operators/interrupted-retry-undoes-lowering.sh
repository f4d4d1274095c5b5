#!/bin/bash
# A desk's clock is 1 s fast, so the first try of `cap set 160kW` is answered with `late`. The link then stalls: a relay delivers the whole second try 6 s late, in order.
# The operator ends the hanging command with a signal, finds no such change in `history`, and has `cap set 100kW` saved and enforced.
# Right (B3, exit code 4): the acknowledged lowering stays, as no command runs after it.
# Wrong: a second try does not say when it was sent, so it is saved, and the settings go to 160 kW. CONTROL=1: the clock is right, and the first try stalls.
export CAP=160kW
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
up; wl cap set 130kW >/dev/null || exit 2
l=$(leader); copy desk; listed "$D/desk" "$NET.$l:7501" "$NET.$l:7502" "$NET.$l:7503"
bg relay python3 -c '
import queue, socket, sys, threading, time
ip, prompt = sys.argv[1], int(sys.argv[2])
listener = socket.create_server((ip, 7501)); client = listener.accept()[0]; root = socket.create_connection((ip, 7400)); line = queue.Queue()
def back():
    while data := root.recv(65536):
        try: client.sendall(data)
        except OSError: pass
def forth():
    stream, records, large, delay = client.makefile("rb"), 0, 0, 0
    try:
        while head := stream.read(5):  # four TLS records make the connection; a try then has two large ones, and the question who leads has one
            record = head + stream.read(int.from_bytes(head[3:], "big"))
            records += 1; large += records > 4 and len(record) > 60; delay = 6 * (large > prompt)
            line.put((time.monotonic() + delay, record))
    except OSError: pass
    line.put((time.monotonic() + delay, b""))
for f in back, forth: threading.Thread(target=f, daemon=True).start()
while True:
    due, data = line.get(); time.sleep(max(due - time.monotonic(), 0))
    if not data: break
    root.sendall(data)' "$NET.$l" "$([[ -n ${CONTROL:-} ]] && echo 0 || echo 3)"
sleep 1; timeout --preserve-status 2 python3 "$(dirname "$0")/../lib/skew.py" "$([[ -n ${CONTROL:-} ]] && echo 0 || echo 1)" "$WL" cap set 160kW --cluster "$D/desk"; code=$?; echo "[exit $code]"; ((code != 0)) || exit 2
wl history | grep 'set the cap' | tee "$D/before"; ! grep -q 'to 160kW' "$D/before" || exit 2
wl cap set 100kW || exit 2; echo "settings: $(sum) W"
sleep 8; s=$(sum); echo "8 s later: $s W"; wl history | grep 'set the cap'
((s <= 100000))
