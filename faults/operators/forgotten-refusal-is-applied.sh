#!/bin/bash
# A raise of the cap is refused, since it is above the feed. Other tokens then have 20,000 calls refused, the feed is raised, and the cap is lowered.
# The raise is retried with the same request_id, and with Wattlease-Waited-Ms.
# Right: the retry gets its first result, or is refused as older than what the roots remember. CONTROL=1 has 19,000 refusals.
# Wrong: it is applied, and undoes the lowering, though its saved refusal meant that no other try could succeed.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/apilib.sh"
up
api $((CONTROL ? 950 : 1005)) <<'END'
admin, root = Client(), leader()
assert admin("/v1/cap", dict(cap_w=150000))[0] == admin("/v1/feed", dict(feed_w=160000))[0] == 200
rise, began = dict(cap_w=190000, request_id="ticket-1"), time.time()
status, first = admin("/v1/cap", rise); print("first try:", status, first); assert status == 409 and first["revision"]
def be_refused(secret):
    call, left = Client(secret, root), int(sys.argv[1])
    while left: left -= call("/v1/limits/remove", dict(name="none"))[0] == 404
threads = [threading.Thread(target=be_refused, args=(token(f"grid{n}", "grid"),)) for n in range(20)]
for t in threads: t.start()
for t in threads: t.join()
admin = Client()
assert admin("/v1/feed", dict(feed_w=200000))[0] == admin("/v1/cap", dict(cap_w=100000))[0] == 200
admin.link.request("POST", "/v1/cap", json.dumps(rise), {"Authorization": "Bearer " + admin.token, "Wattlease-Waited-Ms": str(int((time.time() - began) * 1000))})
answer = admin.link.getresponse(); print("retry:", answer.status, answer.read().decode())
cap = admin("/v1/cap")[1]["cap_w"]; print("the cap is", cap)
sys.exit(cap != 100000)
END
