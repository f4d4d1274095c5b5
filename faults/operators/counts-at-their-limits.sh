#!/bin/bash
# 1,700 nodes get the most circuits, limits, loads and tokens that api.md allows, and then one more of each. The leader is killed as the cap is lowered. All is then backed up and restored.
# Right: one more is refused within a second and names the limit, the lowering fits in 5 s, and nothing is forgotten.
# shellcheck source=/dev/null disable=SC2034,SC2154,SC2016,SC2317,SC2015,SC2164
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../bills/manylib.sh"; HERE=$(dirname "$0")/../bills
PER=1700 big 1700; status=0
many <<'END' || status=1
wrong = 0
def refused(what, path, body, number):
    global wrong
    t = time.time(); status, answer = call(path, body); t = time.time() - t
    print("%s: %d in %.2f s: %s" % (what, status, t, answer.get("message"))); wrong += status not in (400, 409, 413) or t > 1 or number not in answer["message"].replace(",", "")
rows = [dict(name="c%d" % k, nodes=node(1 + k // 6), limit_w=2400 + 50 * (k % 6)) for k in range(10000)]
t = time.time(); ok("/v1/circuits/import", dict(circuits=rows[:9999])); print("imported in %.1f s" % (time.time() - t))
refused("a seventh level", "/v1/circuits/add", dict(name="deep", nodes=node(1), limit_w=3000), "6"); ok("/v1/circuits/add", rows[9999])
refused("circuit 10,001", "/v1/circuits/add", dict(name="more", nodes=node(1700), limit_w=3000), "10000")
for k in range(100): ok("/v1/limits/add", dict(name="l%d" % k, limit_w=2000, circuit="c%d" % (6 * k), for_s=3600) if k % 2 else dict(name="l%d" % k, limit_w=4000000 + k, for_s=3600))
refused("limit 101", "/v1/limits/add", dict(name="more", limit_w=4000000, for_s=60), "100")
for k in range(32): ok("/v1/loads/set", dict(name="m%d" % k, load_w=1000, fallback_w=2000, ttl_s=600))
refused("load 33", "/v1/loads/set", dict(name="more", load_w=1000, fallback_w=2000, ttl_s=600), "32")
each(lambda k: token("t%d" % k, "viewer"), range(999), 2)
refused("token 1,001", "/v1/tokens/create", dict(name="more", role="viewer", sha256="ab" * 32), "1000")
refused("a long id", "/v1/jobs/start", dict(id="x" * 129, nodes=node(1)), "128")
refused("a long reason", "/v1/cap", dict(cap_w=4000000, reason="x" * 501), "500")
refused("a long hostlist", "/v1/jobs/start", dict(id="x", nodes="n[000001-250001]"), "250000")
refused("a long list", "/v1/jobs/reconcile", dict(jobs=[dict(id=str(k), nodes=node(1 + k % 1700)) for k in range(11701)]), "11700")
refused("too many dates", "/v1/jobs/dates", {"from": iso(time.time() - 9), "until": iso(time.time()), "runs": [dict(id=str(k), nodes=node(1), started=iso(time.time() - 5)) for k in range(1001)]}, "1000")
sys.exit(wrong > 0)
END
counts() { for noun in circuit limit load token; do wl $noun list | grep -cE '^ *[clmt][0-9]+ '; done | xargs; }
circuits_hold() { [ "$(wl device show --json | jq '[.[] | (.node[1:] | tonumber) as $n | select($n < 1667 and .setting_w > (if $n <= 100 and $n % 2 == 0 then 2000 else 2400 end))] | length')" = 0 ]; }
before=$(counts); echo "$before"; circuits_hold || status=1; sum; n=$(leader)
wl cap set 3MW --no-wait; crash "root$n"; within 5 settings_are '<= 2968000' || status=1; root "$n"; within 20 settings_are '>= 2940000' || status=1; sum
wl backup "$D/b" || status=1; restore_keeping_records; within 60 settings_are '>= 2900000' || status=1; sum
counts; [ "$(counts)" = "$before" ] && circuits_hold && settings_are '<= 2968000' || status=1; wl status | head -30; exit $status
