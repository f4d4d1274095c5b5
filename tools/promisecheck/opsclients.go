package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

type statusView struct {
	capView
	SettingW int64 `json:"setting_w"`
	Pending  []body
	Warnings []warningView
}

type warningView struct{ Code, Nodes string }

type nodeView struct {
	Name, Enclave, State string
	MovingTo             string `json:"moving_to"`
	FloorW               int64  `json:"floor_w"`
	MaxW                 int64  `json:"max_w"`
	SettingW             int64  `json:"setting_w"`
	DrawW                *int64 `json:"draw_w"`
}

type jobsView struct {
	Revision uint64
	Jobs     []struct {
		ID, Members, Priority, Account string
		Pinned                         bool
		Started                        time.Time
		MinW                           int64 `json:"min_w"`
		MaxW                           int64 `json:"max_w"`
	}
}

type circuitsView struct {
	Circuits []struct {
		circuitView
		Members string
	}
}

type floorView struct {
	FloorW int64 `json:"floor_w"`
	Nodes  string
}

type loadsView struct {
	Loads []struct {
		Name     string
		ReadingW int64 `json:"reading_w"`
	}
}

type runView struct {
	Running                          bool
	Started, Ended                   time.Time
	Nodes                            int
	ID, Name, User, Account, Members string
	Corrected                        bool
	ThrottledS                       float64 `json:"throttled_s"`
	MeasuredS                        float64 `json:"measured_s"`
	WithheldJ                        float64 `json:"withheld_j"`
	EndGuessed                       bool    `json:"end_guessed"`
	EnergyJ                          float64 `json:"energy_j"`
	PeakW                            float64 `json:"peak_draw_w"`
	GapS                             float64 `json:"gap_s"`
	UnwitnessedS                     float64 `json:"unwitnessed_s"`
	SharedS                          float64 `json:"shared_s"`
}

// witnessed returns the seconds that count as node time. What is unwitnessed may lie after an end that is only guessed.
func (v runView) witnessed() float64 {
	if v.UnwitnessedS > 0 && v.EndGuessed {
		return v.MeasuredS + v.GapS - v.UnwitnessedS
	}
	return v.Ended.Sub(v.Started).Seconds() - v.UnwitnessedS
}

type jobReport struct {
	runView
	Earlier []runView
}

type usageView struct {
	Lost     []period
	Rows     []usageRow
	MachineJ float64 `json:"machine_j"`
	OutsideJ float64 `json:"outside_jobs_j"`
}

type period struct{ From, Until time.Time }

type usageRow struct {
	Name       string
	Jobs, Runs int
	EnergyJ    float64 `json:"energy_j"`
	NodeS      float64 `json:"node_s"`
}

type entryView struct {
	Revision                                     uint64
	Time                                         time.Time
	Actor, Action, Summary, Reason, Refusal, Was string
	ReplacedBy                                   uint64 `json:"replaced_by"`
	Missed                                       bool
}

// agrees reports whether an entry has the outcome that its change was given. One that was missed is not shown as replaced.
func (e entryView) agrees(p progress) bool {
	if p.Missed {
		p.ReplacedBy = 0
	}
	return e.Missed == p.Missed && e.ReplacedBy == p.ReplacedBy
}

type backupView struct {
	Revision uint64
	Records  int `json:"job_records"`
}

// hold is a time in which some devices ignore their grants.
type hold struct {
	nodes                []int
	sent, from, to, gone int64
}

func usagePath() string {
	return "/v1/usage?by=account&since=" + time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly)
}

func (o *ops) row(name string, from, to int, perNode float64) body {
	return body{"name": name, "nodes": nodeList(from, to), "limit_w": int64(perNode * float64(to-from))}
}

func (o *ops) setUp() {
	o.tokens["viewer"] = o.token
	for _, role := range []string{"viewer", "meter", "power", "grid"} {
		if role != "grid" || o.old == "" {
			o.newToken(role, role, body{})
		}
	}
	o.newToken("bulk", "operator", body{})
	o.newToken("slurm", "scheduler", body{})
	for i := range o.size.operators {
		o.newToken(fmt.Sprint("op", i), "operator", body{})
	}
	var rows []body
	for i, rack := 0, o.size.rack; i < o.size.racks; i++ {
		if rows = append(rows, o.row(fmt.Sprint("rack", i), i*rack, (i+1)*rack, 2900)); i%3 == 0 && i+3 <= o.size.racks {
			rows = append(rows, o.row(fmt.Sprint("row", i), i*rack, (i+3)*rack, 2700))
		}
	}
	rows = append(rows, o.row("held", o.first(heldRack), o.first(heldRack)+block, 1600))
	o.outcome(o.send("op0", "/v1/circuits/import", body{"circuits": rows}), 20)
	o.send("op0", "/v1/loads/set", body{"name": "cooling", "load_w": o.perNode(50)})
	o.scheduler.busy, o.scheduler.running, o.scheduler.changed = make([]bool, o.first(sharedRack)/block), map[string]body{}, map[string]int64{}
}

// operate makes one of an operator's changes.
func (o *ops) operate(who string, r *rand.Rand) {
	span := func(most, end int) string {
		n := 1 + r.Intn(most)
		from := r.Intn(end - n)
		return nodeList(from, from+n)
	}
	send := func(path string, b body) {
		var seen capView
		if r.Intn(6) == 0 && o.read(who, "/v1/cap", &seen).Status == 200 {
			b["if_revision"] = seen.Revision
		}
		if r.Intn(12) == 0 { // a dry run must leave no trace
			dry := maps.Clone(b)
			dry["dry_run"] = true
			o.callAs(o.secret(who), o.anyRoot(), path, dry, 3, new(body))
			return
		}
		o.send(who, path, b)
	}
	enclave := func() string {
		var list []enclaveView
		if o.callAs(o.secret(who), o.anyRoot(), "/v1/enclaves", nil, 3, &list) != 200 || len(list) == 0 {
			return "e001"
		}
		return pick(r, list).Name
	}
	rack, k := o.size.rack, r.Intn(o.first(sharedRack)/o.size.rack)
	switch r.Intn(25) {
	case 0:
		send("/v1/cap", body{"cap_w": o.perNode(pick(r, []float64{between(r, 1200, 1500), between(r, 1750, 2550), between(r, 1750, 2550), 2100}))})
	case 1, 2, 3, 4:
		send("/v1/floors", body{"nodes": span(rack, o.first(heldRack)), "floor_w": pick(r, []int64{1200, 1200, 1200, 1200, 1300, 1700, 2400})})
	case 5:
		from := o.first(removedRack) + r.Intn(2*rack-block)
		send("/v1/floors", body{"nodes": nodeList(from, from+block), "floor_w": pick(r, []int64{1200, 1200, 1500, 2200})})
	case 6, 7:
		send("/v1/nodes/set", body{"nodes": span(rack, o.first(heldRack)), "max_w": pick(r, []int64{1600, 2000, 2600, 3100, 3100, 3100, 3100})})
	case 8, 9, 10:
		send("/v1/nodes/move", body{"nodes": span(rack/2, o.nodeCount()), "to": enclave()})
	case 11:
		send("/v1/enclaves/split", body{"enclave": enclave(), "to": fmt.Sprint("x", r.Intn(o.size.racks))})
	case 12:
		if r.Intn(3) == 0 {
			send("/v1/enclaves/end", body{"enclave": enclave()})
		} else if r.Intn(2) == 0 {
			send("/v1/enclaves/merge", body{"enclaves": []string{enclave()}, "to": enclave()})
		}
	case 13, 14, 15:
		k = r.Intn(o.size.racks)
		send("/v1/circuits/set", body{"name": fmt.Sprint("rack", k), "limit_w": int64(between(r, 1500, 3300) * float64(rack))})
	case 16:
		send("/v1/circuits/set", body{"name": fmt.Sprint("row", k/3*3), "limit_w": int64(between(r, 1700, 3100) * float64(3*rack))})
	case 17, 18: // an import that gives a circuit other nodes
		from := r.Intn(rack / block)
		to := from + 1 + r.Intn(rack/block-from)
		send("/v1/circuits/import", body{"circuits": []body{o.row(fmt.Sprint("pdu", k), k*rack+from*block, k*rack+to*block, between(r, 1500, 2900))}})
	case 19:
		send("/v1/circuits/remove", body{"name": fmt.Sprint("pdu", k)})
	case 20:
		b := maps.Clone(pick(r, []body{{"min_w": int64(1800)}, {"min_w": int64(0)}, {"max_w": int64(0)}, {"max_w": int64(1900)}, {"min_w": int64(2000), "max_w": int64(2500)}}))
		b["id"] = o.scheduler.recent(r, o.size.jobs)
		send("/v1/jobs/set", b)
	case 21, 22:
		send("/v1/jobs/priority", body{"id": o.scheduler.recent(r, o.size.jobs), "priority": pick(r, []string{"high", "normal", "low"})})
	case 24: // a test that is never decided would show as owed watts in the calm
		if o.mixed == "" {
			send("/v1/nodes/test", body{"nodes": span(rack, o.first(sharedRack))})
		}
	case 23:
		if a := o.send(pick(r, []string{"viewer", "meter", "power"}), "/v1/cap", body{"cap_w": o.perNode(2499)}); a.Status != 403 {
			o.broke("A12", "%s set the cap: %d", a.Who, a.Status)
		}
	}
}

// scheduler knows which jobs truly run.
type scheduler struct {
	mu      sync.Mutex
	busy    []bool // by block
	running map[string]body
	changed map[string]int64 // when each job truly started, or ended
	all     []string
	lists   atomicInt // when the last list that has been saved was made
}

func (s *scheduler) recent(r *rand.Rand, n int) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.all) == 0 {
		return "none"
	}
	return s.all[len(s.all)-1-r.Intn(min(n, len(s.all)))]
}

func (s *scheduler) set(id string, job body) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changed[id] = now()
	if delete(s.running, id); job != nil {
		s.running[id] = maps.Clone(job)
	}
}

// take finds free blocks, and names a job.
func (s *scheduler) take(r *rand.Rand, n int, prefix string) (blocks []int, id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, from := 0, r.Intn(len(s.busy)); i < len(s.busy) && len(blocks) < n; i++ {
		if b := (from + i) % len(s.busy); !s.busy[b] {
			blocks, s.busy[b] = append(blocks, b), true
		}
	}
	if slices.Sort(blocks); len(blocks) > 0 || n == 0 {
		id = fmt.Sprint(prefix, 1000+len(s.all))
		s.all = append(s.all, id)
	}
	return blocks, id
}

// reconcile sends a list, which dates the starts and ends that the roots have missed, as slurm reconcile does.
func (o *ops) reconcile() {
	var seen jobsView
	if o.read("slurm", "/v1/jobs", &seen).Status != 200 {
		return
	}
	s, known := &o.scheduler, map[string]bool{}
	s.mu.Lock()
	made, jobs, started, ended := now(), []body{}, []body{}, []body{}
	for _, j := range seen.Jobs {
		if known[j.ID] = true; s.running[j.ID] == nil {
			ended = append(ended, body{"id": j.ID, "ago_ms": (made - s.changed[j.ID]) / ms})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.running)) {
		if jobs = append(jobs, s.running[id]); !known[id] {
			started = append(started, body{"id": id, "ago_ms": (made - s.changed[id]) / ms})
		}
	}
	s.mu.Unlock()
	if o.sendDated("slurm", "/v1/jobs/reconcile", body{"jobs": jobs, "as_of": seen.Revision, "started": started, "ended": ended}, made).saved() {
		s.lists.Store(made)
	}
}

func blockList(blocks []int) string {
	var lists []string
	for i := 0; i < len(blocks); {
		from := blocks[i]
		i++
		for i < len(blocks) && blocks[i] == blocks[i-1]+1 {
			i++
		}
		lists = append(lists, nodeList(from*block, (blocks[i-1]+1)*block))
	}
	return strings.Join(lists, ",")
}

func (s *scheduler) free(blocks []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range blocks {
		s.busy[b] = false
	}
}

// runJob loses, delays and repeats some notices.
func (o *ops) runJob(c *crew, r *rand.Rand, size int, shared bool) {
	s := &o.scheduler
	blocks, id := s.take(r, size, map[bool]string{true: "s"}[shared])
	if id == "" {
		sleep(0.5)
		return
	}
	nodes := blockList(blocks)
	if from := o.first(sharedRack) + r.Intn(6); shared {
		nodes = nodeList(from, from+1+r.Intn(8))
	}
	job := body{"id": id, "nodes": nodes, "account": fmt.Sprint("acct", r.Intn(9)), "priority": pick(r, []string{"high", "normal", "normal", "low"})}
	if shared && o.shares {
		o.giveShare(r, job)
	}
	if r.Intn(5) == 0 {
		job["max_w"] = pick(r, []int64{1700, 2400})
	}
	if r.Intn(5) == 0 {
		job["min_w"] = int64(1600)
	}
	notify := func(path string, b body) bool {
		dated := now()
		switch r.Intn(16) {
		case 0:
			o.count("lost notice", id)
			return false
		case 1:
			o.count("late notice", id)
			sleep(between(r, 0, 3))
		}
		o.sendDated("slurm", path, maps.Clone(b), dated)
		return true
	}
	s.set(id, job) // so a list may come before the notice
	notify("/v1/jobs/start", job)
	sleep(min(pick(r, []float64{0.4, 2, 6, 12, 12, 20, 35, 50})*between(r, 1, 1.3), max(secs(c.end-now()), 1)))
	if r.Intn(10) == 0 {
		o.count("repeated start", id)
		notify("/v1/jobs/start", job)
		sleep(1)
	}
	s.set(id, nil)
	ended := now()
	for told := notify("/v1/jobs/end", body{"id": id}); !told && s.lists.Load() < ended && now() < c.end; {
		sleep(0.3)
	}
	o.waiting.Go(func() {
		for _, wait := range []float64{0.1, 3, 12} {
			if sleep(wait); now() < c.end {
				o.read("viewer", "/v1/job?id="+id, new(jobReport))
			}
		}
	})
	s.free(blocks)
}

func (o *ops) clients(c *crew) {
	rest := func(s float64) { sleep(min(s, secs(c.end-now()))) }
	for i := range o.size.operators {
		c.loop(func(r *rand.Rand) {
			rest(r.ExpFloat64() * float64(o.size.operators) / 12)
			for range pick(r, []int{1, 1, 1, 1, 1, 1, 1, 6}) {
				o.operate(fmt.Sprint("op", i), r)
			}
		})
	}
	c.loop(func(r *rand.Rand) { // one large job at a time
		o.runJob(c, r, o.nodeCount()*5/12/block, false)
	})
	sleep(0.1)
	for range o.size.jobs {
		c.loop(func(r *rand.Rand) {
			o.runJob(c, r, pick(r, []int{1, 1, 1, 1, 1, 2, 2}), false)
			rest(pick(r, []float64{0, 0, 1}))
		})
	}
	for range 4 {
		c.loop(func(r *rand.Rand) { o.runJob(c, r, 0, true) })
	}
	c.loop(func(r *rand.Rand) { rest(between(r, 1, 5)); o.reconcile() })
	o.limitClients(c)
	o.pastReaders(c)
	o.fillLog(c)
	c.loop(func(r *rand.Rand) {
		rest(between(r, 0.2, 1.5))
		o.send("meter", "/v1/loads/set", body{"name": "cooling", "load_w": o.perNode(between(r, 40, 130))})
	})
	c.loop(func(r *rand.Rand) { rest(between(r, 2, 8)); o.switchRack(c, r) })
	c.loop(func(r *rand.Rand) { rest(between(r, 1, 5)); o.removeOrRekey(r) })
	c.loop(func(r *rand.Rand) { rest(between(r, 0, 3)); o.useToken(r) })
	c.loop(func(r *rand.Rand) {
		rest(between(r, 3, 15))
		first := o.first(heldRack)
		h := &hold{nodes: []int{first, first + 1}, sent: now()}
		o.override("hold", nodeList(first, first+2), "3.1kW")
		o.count("held devices")
		h.from = now()
		sleep(between(r, 5, 14))
		h.to = now()
		o.override("release", nodeList(first, first+2))
		h.gone = now()
		o.holds = append(o.holds, h)
	})
	c.loop(func(r *rand.Rand) {
		rest(between(r, 0, 3))
		file, view := o.dir+"/backup", new(backupView)
		l := &look{Path: "backup", Sent: now(), Status: 200, Answer: view}
		if _, err := o.cli("backup", file); err != nil {
			return
		}
		l.Got = now()
		out, err := o.cli("restore", "--dry-run", "--json", file)
		if err != nil || json.Unmarshal(out, view) != nil {
			o.broke("O1", "the backup of t=%.2f fails its check: %v", o.at(l.Sent), err)
		}
		if o.keep(l); r.Float64()*secs(now()-o.t0) < 3 {
			must(os.Rename(file, file+"-drill"))
		}
	})
	c.loop(func(r *rand.Rand) { // these are only checked for an answer
		sleep(between(r, 0, 0.2))
		subject := pick(r, []string{nodeName(r.Intn(o.nodeCount())), o.scheduler.recent(r, 50), fmt.Sprint("x", r.Intn(9)), fmt.Sprint("pdu", r.Intn(9)), "rack1", nodeList(o.first(heldRack), o.nodeCount())})
		path := pick(r, []string{"/v1/why?subject=" + subject, "/v1/why?subject=" + subject, "/v1/readings", "/v1/floors", "/v1/series", "/v1/nodes?state=silent"})
		if status := o.callAs(o.secret("viewer"), o.anyRoot(), path, nil, 8, new(any)); status == 500 || status != 200 && status != 404 && o.trouble == "none" {
			o.broke("A7", "at t=%.2f %s got %d", o.at(now()), path, status)
		}
	})
	for range 4 {
		c.loop(func(r *rand.Rand) {
			sleep(between(r, 0, 0.12))
			from := r.Intn(o.nodeCount() - 48)
			switch r.Intn(9) {
			case 0, 1:
				o.read("viewer", "/v1/nodes?nodes="+nodeList(from, from+48), new([]nodeView))
			case 2, 3:
				o.read("viewer", "/v1/status", new(statusView))
			case 4:
				o.read("viewer", "/v1/cap", new(capView))
			case 5:
				o.read("viewer", "/v1/jobs", new(jobsView))
			case 6:
				o.read("viewer", "/v1/circuits", new(circuitsView))
			case 7:
				o.read("viewer", "/v1/limits", new(loadsView))
			case 8:
				o.read("viewer", usagePath(), new(usageView))
			}
		})
	}
}

// fillLog sends imports that are refused, so that snapshots are made, sent and loaded.
func (o *ops) fillLog(c *crew) {
	c.loop(func(*rand.Rand) {
		c.rest(0.4)
		var rows []body
		for i := range 200 {
			rows = append(rows, body{"name": fmt.Sprintf("c%060d", i), "nodes": fmt.Sprintf("z%060d", i), "limit_w": int64(9000)})
		}
		o.callAs(o.secret("bulk"), o.anyRoot(), "/v1/circuits/import", body{"circuits": rows}, 3, new(body))
	})
}

// switchRack does as docs/operating.md says. Now and then a second operator also says node on.
func (o *ops) switchRack(c *crew, r *rand.Rand) {
	rack := o.part(switchedRack)
	o.kill(rack)
	o.watch.powerDown(expand(rack.nodes))
	for down := now(); !o.send("power", "/v1/nodes/off", body{"nodes": rack.nodes}).saved(); sleep(0.5) {
		if now() > max(down, c.end)+60*sec {
			o.broke("hang", "node off was refused from t=%.2f until a minute after the faults", o.at(down))
			break
		}
	}
	sleep(between(r, 0, 5))
	for tries := 0; ; tries++ {
		on := o.send("power", "/v1/nodes/on", body{"nodes": rack.nodes})
		if on.saved() && r.Intn(2) == 0 {
			on = o.send("op1", "/v1/nodes/on", body{"nodes": rack.nodes})
		}
		if on.saved() && o.outcome(on, 40).Enforced {
			break
		}
		if on.Circuit != "" {
			o.send("op1", "/v1/circuits/set", body{"name": on.Circuit, "limit_w": on.Least + 5000})
		} else if on.Lowest != 0 {
			o.send("op1", "/v1/cap", body{"cap_w": on.Lowest + o.perNode(100)})
		}
		if sleep(0.5); tries == 60 {
			fatal("node on did not succeed; see %s", o.dir)
		}
	}
	o.start(rack)
}

func (o *ops) removeOrRekey(r *rand.Rand) {
	first, rack := o.first(removedRack), o.part(removedRack)
	if r.Intn(2) == 0 {
		o.send("op2", "/v1/nodes/remove", body{"nodes": nodeList(first, first+4)})
		sleep(between(r, 0, 8))
		for n := first; n < first+4; n++ {
			for tries := 0; tries < 30 && !o.send("op2", "/v1/nodes/add", body{"nodes": nodeName(n), "device": rack.hardware}).saved() && o.isRemoved(n); tries++ {
				sleep(0.5)
			}
		}
		return
	}
	name := nodeName(first + 4 + r.Intn(8))
	if r.Intn(2) == 0 {
		o.send("admin", "/v1/nodes/revoke-key", body{"nodes": name})
		sleep(between(r, 0, 5))
	}
	a := o.send("admin", "/v1/nodes/rotate-key", body{"node": name})
	if sleep(between(r, 0, 5)); a.saved() {
		o.outcome(a, 20)
		o.rmu.Lock()
		o.rekeyed = append(o.rekeyed, step{now(), int64(a.nodes[0])})
		o.rmu.Unlock()
		must(os.WriteFile(o.dir+"/cluster/nodes/"+name+".key", []byte(a.Key+"\n"), 0o600))
		o.kill(rack)
		o.start(rack)
	}
}

// isRemoved goes by the changes that have been saved.
func (o *ops) isRemoved(n int) bool {
	o.rmu.Lock()
	defer o.rmu.Unlock()
	for _, a := range slices.Backward(o.asks) {
		if a.Who == "op2" && a.saved() && slices.Contains(a.nodes, n) && (a.Path == "/v1/nodes/add" || a.Path == "/v1/nodes/remove") {
			return a.Path == "/v1/nodes/remove"
		}
	}
	return false
}

// useToken races a token's changes and reads with its revocation or expiry.
func (o *ops) useToken(r *rand.Rand) {
	name, more, dead := fmt.Sprint("guest", r.Int31()), body{}, never
	if r.Intn(3) == 0 {
		more["expires"] = time.Now().Add(3 * time.Second).UTC()
	}
	if !o.newToken(name, "operator", more).saved() {
		return
	}
	o.waiting.Go(func() { o.send(name, "/v1/floors", body{"nodes": nodeName(0), "floor_w": int64(minW)}) })
	if t, expires := more["expires"].(time.Time); expires {
		dead = o.uptime(t) + 2200*ms
		sleepUntil(dead)
	} else {
		o.send("admin", "/v1/tokens/revoke", body{"name": name})
	}
	for _, root := range o.present() {
		if sent := now(); o.callAs(o.secret(name), root, "/v1/cap", nil, 1, new(body)) == 200 {
			o.broke("A14", "at t=%.2f %s took a token that had been revoked or had expired (%v)", o.at(sent), root.name, more["expires"])
		}
	}
	if dead != never {
		o.send("admin", "/v1/tokens/revoke", body{"name": name})
	}
}
