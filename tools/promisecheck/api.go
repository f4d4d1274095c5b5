package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"maps"
	"math/rand"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

type body = map[string]any

// rawText takes an answer that is not JSON.
type rawText string

type attempt struct {
	Root, Status int
	Sent, Got    int64
}

// change is one request with all its tries.
type change struct {
	Tag, Path string
	Body      body
	Era       int // rises at a restore, or at a loss that an operator accepted
	Sent, Got int64
	Outcome   string // saved, refused, not made or unknown
	Revision  uint64
	Cause     string
	Lowest    int64
	Circuit   string // that a refusal names
	key       string
	Attempts  []attempt
	Enforced  int64   // when a root said so
	Floors    []int64 // in its nodes' devices just after that
	FloorsAt  int64
}

type read struct {
	Path      string
	Root, Era int
	Sent, Got int64
	Cap       capView
	Digest    uint64
	Others    uint64        // of the floors outside the rack that is switched off and on
	Circuits  []circuitView `json:",omitempty"`
}

type capView struct {
	CapW      int64  `json:"cap_w"`
	EnforcedW int64  `json:"enforced_w"`
	LowestW   int64  `json:"lowest_w"`
	CeilingW  int64  `json:"ceiling_w"`
	Revision  uint64 `json:"revision"`
}

type enclaveView struct {
	Name, Members string
	Manager       int
}

type api struct {
	client  *http.Client
	token   string
	calls   atomicInt
	amu     sync.Mutex
	changes []*change
	reads   []*read
	era     int
	history []historyEntry
	final   []enclaveView
}

type historyEntry struct {
	Revision        uint64
	Reason, Refusal string
}

func (h *harness) connect() {
	ca, err := os.ReadFile(h.dir + "/cluster/ca.pem")
	must(err)
	token, err := os.ReadFile(h.dir + "/cluster/admin.token")
	must(err)
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(ca)
	h.token = strings.TrimSpace(string(token))
	h.client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: pool}, MaxIdleConnsPerHost: 64, TLSHandshakeTimeout: 8 * time.Second}}
}

// call returns status 0 for no answer, and -1 if no connection was made.
func (h *harness) call(root *machine, path string, b body, timeout float64, into any) int {
	return h.callAs(h.token, root, path, b, timeout, into)
}

func (h *harness) callAs(token string, root *machine, path string, b body, timeout float64, into any, header ...string) int {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(timeout*1e9))
	defer cancel()
	method, payload := "GET", io.Reader(nil)
	if b != nil {
		j, _ := json.Marshal(b)
		method, payload = "POST", bytes.NewReader(j)
	}
	req, _ := http.NewRequestWithContext(ctx, method, "https://"+root.ip+":7400"+path, payload)
	req.Header.Set("Authorization", "Bearer "+token)
	if header != nil {
		req.Header.Set(header[0], header[1])
	}
	if strings.HasPrefix(path, "/v1/") {
		h.calls.Add(1)
	}
	resp, err := h.client.Do(req)
	if op := (*net.OpError)(nil); errors.As(err, &op) && op.Op == "dial" {
		return -1
	} else if err != nil {
		return 0
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		return 0
	}
	if page, ok := into.(*rawText); ok {
		*page = rawText(data)
	} else if err := json.Unmarshal(data, into); err != nil && resp.StatusCode == http.StatusOK {
		h.broke("api", "%s answered %.200q: %v", path, data, err)
		return 0
	}
	return resp.StatusCode
}

func (h *harness) anyRoot() *machine {
	list := h.present()
	return list[rand.Intn(len(list))]
}

type answer struct {
	Revision uint64
	Cause    string
	Message  string
	Lowest   int64 `json:"lowest_cap_w"`
	Circuit  string
	Key      string
	Least    int64 `json:"lowest_limit_w"`
}

// is compares all but the wording.
func (a answer) is(other answer) bool {
	a.Message = other.Message
	return a == other
}

func (h *harness) newChange(path string, b body) *change {
	h.amu.Lock()
	defer h.amu.Unlock()
	c := &change{Tag: fmt.Sprint("c", len(h.changes)), Path: path, Body: b, Era: h.era, Sent: now(), Got: never, Outcome: "not made"}
	b["request_id"], b["reason"] = c.Tag, c.Tag
	if c.isReading() {
		delete(b, "reason")
	}
	h.changes = append(h.changes, c)
	return c
}

// isReading: a meter's reading is not in the history, and does not count for if_revision.
func (c *change) isReading() bool { return c.Path == "/v1/loads/set" && c.Body["ttl_s"] == nil }

// try sends a change once, and reports whether that settled it.
func (h *harness) try(c *change, root *machine, timeout float64) bool {
	var a answer
	sent := now()
	status := h.call(root, c.Path, c.Body, timeout, &a)
	c.Attempts = append(c.Attempts, attempt{root.id, status, sent, now()})
	switch {
	case a.Revision != 0:
		c.Got, c.Revision, c.Cause, c.Lowest, c.Outcome = now(), a.Revision, a.Cause, max(a.Lowest, a.Least), "refused"
		c.Circuit, c.key = a.Circuit, a.Key
		if status == 200 {
			c.Outcome = "saved"
		}
		return true
	case status == 0 || status == 504:
		c.Outcome = "unknown"
	case status == 400 && c.Outcome == "not made":
		h.note("%s %v was called invalid", c.Path, c.Body)
		return true
	}
	return false
}

// do sends a change until it is settled. An impatient client gives up after answers that say it was not made.
func (h *harness) do(path string, b body, impatient bool) *change {
	c := h.newChange(path, b)
	for !h.try(c, h.anyRoot(), []float64{0.3, 1, 6}[rand.Intn(3)]) && now()-c.Sent < 40*sec {
		if impatient && c.Outcome == "not made" {
			break
		}
		sleep(0.03)
	}
	return c
}

// must makes a change that a scripted case depends on.
func (h *harness) must(path string, b body) *change {
	c := h.do(path, b, false)
	if c.Outcome != "saved" {
		fatal("%s %v was %s (%s); see %s", path, b, c.Outcome, c.Cause, h.dir)
	}
	return c
}

// doAt sends a change to one root only.
func (h *harness) doAt(root *machine, path string, b body) *change {
	c := h.newChange(path, b)
	for !h.try(c, root, 3) {
		if sleep(0.03); now()-c.Sent > 10*sec {
			fatal("%s did not settle %s %v; see %s", root.name, path, b, h.dir)
		}
	}
	return c
}

// await asks until a root calls the change enforced.
func (h *harness) await(c *change, limit float64) bool {
	for end := now() + int64(limit*1e9); now() < end; sleep(0.05) {
		var p struct {
			Enforced   bool
			ReplacedBy uint64 `json:"replaced_by"`
		}
		status := h.call(h.anyRoot(), fmt.Sprintf("/v1/revisions/%d?wait_ms=1000", c.Revision), nil, 1.5, &p)
		if status == 404 && c.Era == h.era {
			h.broke("cap_change", "saved revision %d (%s) is said not to exist", c.Revision, c.Tag)
			return false
		}
		if status == 200 && p.ReplacedBy != 0 && !p.Enforced {
			return false
		}
		if status == 200 && p.Enforced {
			t := now()
			var floors []int64
			if c.Path == "/v1/floors" || c.Path == "/v1/nodes/add" {
				for _, n := range expand(c.Body["nodes"].(string)) {
					floors = append(floors, h.device(n).floor)
				}
			}
			h.amu.Lock()
			c.Enforced, c.Floors, c.FloorsAt = t, floors, now()
			h.amu.Unlock()
			return true
		}
	}
	return false
}

var hostPattern = regexp.MustCompile(`n(\d*)(?:\[([^\]]*)\])?`)

func expand(list string) (nodes []int) {
	for _, m := range hostPattern.FindAllStringSubmatch(list, -1) {
		for part := range strings.SplitSeq(m[2], ",") {
			lo, hi, isRange := strings.Cut(part, "-")
			if !isRange {
				hi = lo
			}
			a, _ := strconv.Atoi(m[1] + lo)
			b, _ := strconv.Atoi(m[1] + hi)
			for ; a <= b; a++ {
				nodes = append(nodes, a-1)
			}
		}
	}
	return nodes
}

func digest[T any](perNode []T) uint64 {
	f := fnv.New64a()
	fmt.Fprint(f, perNode[:nNodes-nSpare])
	return f.Sum64()
}

func digestOf(named map[string]int64) uint64 {
	f := fnv.New64a()
	fmt.Fprint(f, named)
	return f.Sum64()
}

// get makes one recorded read of /v1/cap, /v1/floors, /v1/jobs, /v1/circuits or /v1/limits.
func (h *harness) get(root *machine, path string, timeout float64) *read {
	r := &read{Path: path, Root: root.id, Era: h.era, Sent: now()}
	var floors []struct {
		FloorW int64 `json:"floor_w"`
		Nodes  string
	}
	var jobs struct {
		Jobs []struct{ ID, Members string }
	}
	var circuits struct{ Circuits []circuitView }
	var limits struct {
		Loads []struct {
			Name     string
			ReadingW int64 `json:"reading_w"`
		}
	}
	if h.call(root, path, nil, timeout, map[string]any{"/v1/circuits": &circuits, "/v1/limits": &limits, "/v1/cap": &r.Cap, "/v1/floors": &floors, "/v1/jobs": &jobs}[path]) != 200 {
		return nil
	}
	r.Got = now()
	switch named := map[string]int64{}; path {
	case "/v1/circuits":
		for _, c := range circuits.Circuits {
			named[c.Name] = c.LimitW
		}
		r.Circuits, r.Digest = circuits.Circuits, digestOf(named)
	case "/v1/limits":
		for _, l := range limits.Loads {
			named[l.Name] = l.ReadingW
		}
		r.Digest = digestOf(named)
	case "/v1/floors":
		per := make([]int64, nNodes)
		for _, f := range floors {
			for _, n := range expand(f.Nodes) {
				per[n] += f.FloorW
			}
		}
		r.Digest = digest(per)
		clear(per[powerRack*rackSize:][:rackSize])
		r.Others = digest(per)
	case "/v1/jobs":
		per := make([]string, nNodes)
		for _, j := range jobs.Jobs {
			for _, n := range expand(j.Members) {
				per[n] = withJob(per[n], j.ID, true)
			}
		}
		r.Digest = digest(per)
	}
	h.amu.Lock()
	h.reads = append(h.reads, r)
	h.amu.Unlock()
	return r
}

func (h *harness) capWithin(limit float64) (capView, bool) {
	for end := now() + int64(limit*1e9); now() < end; sleep(0.05) {
		if r := h.get(h.anyRoot(), "/v1/cap", 1.5); r != nil {
			return r.Cap, true
		}
	}
	return capView{}, false
}

func (h *harness) capNow() capView {
	c, ok := h.capWithin(20)
	if !ok {
		fatal("no root answered for 20 s; see %s", h.dir)
	}
	return c
}

func (h *harness) fetch(path string, into any) bool {
	for end := now() + 10*sec; now() < end; sleep(0.05) {
		if h.call(h.anyRoot(), path, nil, 3, into) == 200 {
			return true
		}
	}
	return false
}

func (h *harness) enclaves() (list []enclaveView) {
	h.fetch("/v1/enclaves", &list)
	in := map[int]string{}
	for _, e := range list {
		for _, n := range expand(e.Members) {
			if in[n] != "" {
				h.broke("one_enclave", "n%03d is listed in %s and %s", n+1, in[n], e.Name)
			}
			in[n] = e.Name
		}
	}
	return list
}

func (h *harness) status() string {
	var s struct {
		capView
		SettingW int64 `json:"setting_w"`
		Nodes    int
		Warnings []struct{ Code string }
	}
	if !h.fetch("/v1/status", &s) {
		return "status does not answer"
	}
	return fmt.Sprintf("status says cap %d W, enforced %d W, settings %d W, %d nodes, warnings %v; the devices sum to %d W", s.CapW, s.EnforcedW, s.SettingW, s.Nodes, s.Warnings, h.latest().sum)
}

type health struct {
	answered, Ready, Leading bool
	Roots                    []struct{ State, Note string }
}

func (h *harness) health(m *machine) (x health) {
	x.answered = h.call(m, "/healthz", nil, 0.3, &x) == 200 && len(x.Roots) >= m.id
	return x
}

// admitted reports whether a root takes part in elections.
func (h *harness) admitted(m *machine) bool {
	x := h.health(m)
	return x.answered && x.Roots[m.id-1].Note == ""
}

func (h *harness) leader() *machine {
	for range 40 {
		for _, m := range h.present() {
			if h.health(m).Leading {
				return m
			}
		}
		sleep(0.05)
	}
	return h.anyRoot()
}

func until(limit float64, ok func() bool) bool {
	for end := now() + int64(limit*1e9); !ok(); sleep(0.002) {
		if now() > end {
			return false
		}
	}
	return true
}

func (h *harness) rootsReady(limit float64) bool {
	unready := map[string]int{}
	ready := until(limit, func() bool {
		for _, m := range h.present() {
			if x := h.health(m); !x.Ready {
				unready[fmt.Sprint(m.name, map[bool]string{true: " said no", false: " gave no answer in 0.3 s"}[x.answered])]++
				sleep(0.05)
				return false
			}
		}
		return true
	})
	if !ready {
		h.note("the roots were not ready: %v", unready)
	}
	return ready
}

func (h *harness) save() {
	f, err := os.Create(h.dir + "/calls.jsonl")
	must(err)
	e := json.NewEncoder(f)
	must(e.Encode(body{"t0": h.t0}))
	h.amu.Lock()
	for _, c := range h.changes {
		short := *c
		if list, ok := c.Body["nodes"].(string); ok {
			short.Body = maps.Clone(c.Body)
			short.Body["nodes"] = strings.TrimSuffix(list, h.padding)
		}
		must(e.Encode(short))
	}
	for _, r := range h.reads {
		must(e.Encode(r))
	}
	for _, j := range h.jobs {
		must(e.Encode(body{"Job": j.id, "Views": j.views}))
	}
	h.amu.Unlock()
	var b bytes.Buffer
	b.WriteString("seconds,sum_w,useful_w,wanted_w,bounds_w,floors_w\n")
	for i, s := range h.samples {
		if i == 0 || s.sum != h.samples[i-1].sum || s.bounds != h.samples[i-1].bounds {
			fmt.Fprintf(&b, "%.4f,%d,%d,%d,%d,%d\n", h.at(s.t), s.sum, s.useful, s.wanted, s.bounds, s.floors)
		}
	}
	must(os.WriteFile(h.dir+"/sums.csv", b.Bytes(), 0o644))
}
