package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/verify/lab/child"
)

const (
	quiet = "quiet"

	mostJobs = nodes + 10_000

	// silentNodes are registered before each load, and have no agents.
	silentNodes = "silent[001-256]"
)

type overloadCase struct {
	name  string
	loads []load
}

func casesByName() map[string][]load {
	byName := map[string][]load{}
	for _, c := range cases() {
		byName[c.name] = append([]load{}, c.loads...)
	}
	return byName
}

// cases begins with loads that the roots refuse, and goes on to the most that they admit of each kind of work.
func cases() []overloadCase {
	const viewer, scheduler, operator, admin = api.RoleViewer, api.RoleScheduler, api.RoleOperator, api.RoleAdmin
	elsewhere := net.IPv4(127, 0, 0, 99)
	separate := []overloadCase{
		{"empty-objects", []load{
			{role: viewer, tokens: 1, callers: 2, call: reconcile(emptyObjects(api.MaxBody/3 - 10))},
			{role: scheduler, tokens: 1, callers: 2, call: reconcile(emptyObjects(api.MaxBody/3-10), emptyObjects(mostJobs))},
		}},
		{"wide-notices", []load{{role: scheduler, tokens: 1, callers: 100, pause: time.Second, call: start(same("n[0001-250000]"))}}},
		{"idle", []load{{callers: 8000, keep: true, pause: 3 * time.Second, from: elsewhere}}},
		{"handshakes", []load{{callers: 64}, {callers: 500, from: elsewhere}}},
		{"no-token", []load{
			{callers: 8000, call: get("/healthz?wait_ms=30000"), toFollower: true},
			{callers: 2000, call: get("/v1/status", "/"), padding: 60_000},
		}},
		{"history", []load{
			{role: operator, tokens: 2, callers: 200, call: post("/v1/jobs/end", `{"id":"x","reason":"`+strings.Repeat("\U0001F50C", 200)+`"}`)},
			{role: viewer, tokens: 4, callers: 40, call: get("/v1/history?limit=25000")},
		}},
		{"wide-floors", []load{{role: operator, tokens: 2, callers: 50, call: floorsOfSilentNodes}}},
		{"pending", []load{{role: operator, tokens: 2, callers: 50, call: floorOfOneSilentNode}}},
		{"moves", []load{{role: operator, tokens: 2, callers: 50, call: move}}},
		{"small-notices", []load{{role: scheduler, tokens: 3, callers: 6000, call: start(scattered(38))}}},
		{"large-notices", []load{{role: scheduler, tokens: 3, callers: 100, call: start(scattered(nodes / 2))}}},
		{"lists", []load{{role: scheduler, tokens: 3, callers: 6, call: reconcile(longestList("a"), longestList("b"), `{"jobs":[]}`)}}},
		{"reads", []load{
			{role: viewer, tokens: 8, callers: 2000, call: get("/v1/nodes", "/v1/jobs", "/v1/why?subject=n[0001-9600]", "/v1/nodes?nodes=n[1-250000]")},
			{role: viewer, tokens: 8, callers: 2000, call: get("/v1/status", "/v1/readings", "/v1/series", "/metrics", "/openapi.json")},
			{role: operator, tokens: 2, callers: 50, call: post("/v1/cap", `{"cap_w":20000000,"dry_run":true}`)},
			{role: admin, tokens: 2, callers: 10, call: get("/v1/backup")},
		}},
		{"slow-readers", []load{{role: viewer, tokens: 4, callers: 2000, unread: true, call: get("/v1/nodes", "/v1/history?limit=25000")}}},
		{"forwarded", []load{{role: scheduler, tokens: 1, callers: 2000, call: start(scattered(8)), toFollower: true}}},
	}
	var all []load
	for _, c := range separate {
		all = append(all, c.loads...)
	}
	// Other caps replace the lowerings that are timed, so they are not among all the others.
	caps := overloadCase{"caps", []load{{role: operator, tokens: 40, callers: 200, call: func(n int) (string, string) {
		return "/v1/cap", fmt.Sprintf(`{"cap_w":%d,"reason":%q}`, capW-n%1_000_000, child.OwnReason)
	}}}}
	return slices.Concat([]overloadCase{{name: quiet}}, separate, []overloadCase{caps, {"together", all}})
}

func same(text string) func(int) string { return func(int) string { return text } }

func post(path, body string) func(int) (string, string) {
	return func(int) (string, string) { return path, body }
}

func get(paths ...string) func(int) (string, string) {
	return func(n int) (string, string) { return paths[n%len(paths)], "" }
}

// start uses each id again after a while, so that starts also end jobs.
func start(list func(int) string) func(int) (string, string) {
	return func(n int) (string, string) {
		return "/v1/jobs/start", fmt.Sprintf(`{"id":"s%d","nodes":%q}`, n%5000, list(n))
	}
}

// scattered draws nodes at random. That touches most enclaves, and gives neighbours different jobs.
func scattered(size int) func(int) string {
	lists := sync.OnceValue(func() (lists [101]string) {
		random := rand.New(rand.NewPCG(1, 2))
		for i := range lists {
			var names []string
			for _, node := range random.Perm(nodes)[:size] {
				names = append(names, fmt.Sprintf("n%04d", node+1))
			}
			lists[i] = hostlist.Compress(names)
		}
		return lists
	})
	return func(n int) string { return lists()[n%len(lists())] }
}

func reconcile(bodies ...string) func(int) (string, string) {
	return func(n int) (string, string) { return "/v1/jobs/reconcile", bodies[n%len(bodies)] }
}

func emptyObjects(count int) string { return `{"jobs":[` + strings.Repeat("{},", count-1) + "{}]}" }

// longestList has the most jobs that the cluster takes, with nearly the most text, in nearly the largest body.
func longestList(prefix string) string {
	jobs := make([]string, mostJobs)
	for i := range jobs {
		jobs[i] = fmt.Sprintf(`{"id":"%s%044d","name":"%049d","nodes":"n%04d"%280s}`, prefix, i, i, 1+i%nodes, "")
	}
	return `{"jobs":[` + strings.Join(jobs, ",") + "]}"
}

// floorsOfSilentNodes changes every floor, which can never be enforced.
func floorsOfSilentNodes(n int) (path, body string) {
	return "/v1/floors", fmt.Sprintf(`{"nodes":"%s,%s","floor_w":%d,"reason":%q}`, silentNodes, allNodes, 1201+n%50, child.OwnReason)
}

// floorOfOneSilentNode adds as many pending changes as it can.
func floorOfOneSilentNode(n int) (path, body string) {
	return "/v1/floors", fmt.Sprintf(`{"nodes":"silent%03d","floor_w":1300,"reason":%q}`, 1+n%256, child.OwnReason)
}

// move sends 128 nodes of some enclave to another and back.
func move(n int) (path, body string) {
	const enclaves = nodes / 256
	from, away := n%enclaves, n/enclaves%2
	return "/v1/nodes/move", fmt.Sprintf(`{"nodes":"n[%04d-%04d]","to":"e%03d"}`, from*256+1, from*256+128, 1+(from+away)%enclaves)
}
