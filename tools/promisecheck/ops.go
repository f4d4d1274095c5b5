package main

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// The ops cases run a whole site: many operators with their own tokens, a scheduler, meters, power switches and backups.
// Every request goes through one sequential model (opsmodel.go), and the devices are held to the answers (opscheck.go).

const block = 8 // nodes; jobs and circuits are made of whole blocks

type size struct {
	racks, rack, managers, enclave int
	operators, jobs                int
	tick                           int64
}

var (
	small = size{racks: 16, rack: 32, managers: 3, enclave: 96, operators: 12, jobs: 20, tick: 4 * ms}
	full  = size{racks: 30, rack: 320, managers: 6, enclave: 256, operators: 40, jobs: 420, tick: 10 * ms}
	few   = size{racks: 30, rack: 320, managers: 2, enclave: 256, operators: 40, jobs: 420, tick: 10 * ms} // so that each manager has several loops
)

// The last racks have special parts, counted from the end. All others run jobs that share no node.
const (
	switchedRack = 1 + iota // is switched off and on
	removedRack             // has nodes that are removed and added, and keys that change
	heldRack                // has devices that ignore their grants
	sharedRack              // has jobs that share nodes
)

type plan struct {
	size       size
	seconds    float64
	trouble    string                // none, gentle (no process ends), delay (only late messages), takeovers, holds, resize, disks, or all
	lone       bool                  // one manager
	old        string                // a binary to start with
	trace      func(rack int) []step // nil: drawn from the seed
	cap        float64               // for each node; 0: 2,400 W
	hardware   string                // the device of every node; empty: as the seed picks
	hold       string                // of every node, as init's --type takes it
	smallDisks bool                  // each root's data is on a file system of 128 MiB
	mixed      string                // what runs $PROMISECHECK_OLD: all "roots", or some managers and agents at each start ("others")
	stuck      bool                  // some devices are quarantined throughout
	shares     bool                  // jobs that share nodes say what they hold of them
	tight      bool                  // halls' loads and floors need not fit their bases
	site       bool                  // the meter is a site's
	selftest   bool                  // doctor the record, and pass only if the checks notice
}

type ops struct {
	*harness
	plan
	watch    watch
	calm     int64   // from when nothing is changed or failing
	end      int64   // of the record of the devices
	restored []*look // what the roots answer after a restore of one of the backups

	rmu        sync.Mutex
	asks       []*ask
	looks      []*look
	told       []*ask // a scheduler's calls that no model follows
	holds      []*hold
	scrapes    []scrape
	rekeyed    []step // when an agent got a new key, and for which node
	tokens     map[string]string
	scheduler  scheduler
	memory     map[string][]usageOf
	waiting    sync.WaitGroup
	limits     []*namedLimit
	silences   []*silence
	recoveries []*recovery
	quarantine *quarantine
	dropped    atomicInt // a restore may have dropped the changes that were sent before this, so their outcomes are not followed
}

type progress struct {
	Enforced, Lost, Forgotten, Missed bool
	ReplacedBy                        uint64 `json:"replaced_by"`
}

// ask is one change with all its tries.
type ask struct {
	Tag, Who, Path string
	Body           body
	Dated          int64 // what Wattlease-Waited-Ms counts from
	Sent, Got      int64
	Status, Tries  int
	Unknown        bool
	answer
	Done     int64 // when it was first said to have an outcome
	Progress progress
	nodes    []int
}

func (a *ask) saved() bool          { return a.Status == 200 }
func (a *ask) text(k string) string { s, _ := a.Body[k].(string); return s }
func (a *ask) watts(k string) int64 { w, _ := a.Body[k].(int64); return w }
func (a *ask) notice() bool         { return a.Who == "slurm" }
func (a *ask) enforced() int64 {
	if a.Progress.Enforced {
		return a.Done
	}
	return never
}

// ago returns what a list's field says of a job, or 0.
func (a *ask) ago(field, id string) int64 {
	for _, line := range a.Body[field].([]body) {
		if line["id"] == id {
			return line["ago_ms"].(int64) * ms
		}
	}
	return 0
}

// look is one read.
type look struct {
	Path      string
	Root      int
	Sent, Got int64
	Status    int
	Answer    any
}

func (o *ops) nodeCount() int          { return o.size.racks * o.size.rack }
func (o *ops) part(k int) *machine     { return o.racks[len(o.racks)-k] }
func (o *ops) first(k int) int         { return (len(o.racks) - k) * o.size.rack }
func (o *ops) perNode(w float64) int64 { return int64(w * float64(o.nodeCount())) }
func nodeName(n int) string            { return fmt.Sprintf("n%04d", n+1) }
func nodeList(from, to int) string     { return fmt.Sprintf("n[%04d-%04d]", from+1, to) }

func (o *ops) boot() {
	h := o.harness
	h.enterNamespaces()
	h.wall = time.Now().UnixNano() - now()
	var addrs []string
	for i := 1; i <= h.rootCount(); i++ {
		h.roots = append(h.roots, h.newMachine("root", i))
		addrs = append(addrs, h.roots[i-1].ip)
	}
	for i := 1; i <= o.size.managers && (i == 1 || !o.lone); i++ {
		h.managers = append(h.managers, h.newMachine("manager", i))
	}
	h.firstCap, h.followJobs = o.perNode(cmp.Or(o.cap, 2400)), h.seed%7 == 0
	args := []string{"init", h.dir + "/cluster", "--nodes", nodeList(0, o.nodeCount()), "--cap", fmt.Sprint(h.firstCap, "W"), "--feed", fmt.Sprint(o.perNode(2500), "W"),
		"--roots", strings.Join(addrs, ","), "--enclave-size", fmt.Sprint(o.size.enclave), fmt.Sprint("--follow-jobs=", h.followJobs)}
	mix := [][]string{{"inband"}, {"ideal"}, {"ideal", "inband", "bmc"}}[h.seed%3]
	if o.hardware != "" {
		mix = []string{o.hardware}
	}
	for i := range o.size.racks {
		m := h.newMachine("rack", i)
		m.nodes, m.hardware = nodeList(i*o.size.rack, (i+1)*o.size.rack), mix[i%len(mix)]
		for at := int64(0); secs(at) < o.seconds+200; at += int64(between(h.rng, 2, 14) * 1e9) {
			m.trace = append(m.trace, step{at, pick(h.rng, []int64{1200, 1300, 2200, 2800, 3100, 3100, 3100})})
		}
		if o.trace != nil {
			m.trace = o.trace(i)
		}
		h.racks = append(h.racks, m)
		args = append(args, "--type", fmt.Sprintf("name=%s nodes=%s device=%s%s", m.name, m.nodes, m.hardware, o.firstHold(i)+o.plan.hold))
	}
	o.part(heldRack).trace = []step{{0, maxW}, {never / 2, maxW}}
	if o.stuck {
		o.part(sharedRack).trace = stuckTrace
	}
	h.note("%d nodes, %d roots, devices %v, follow_jobs %v", o.nodeCount(), len(h.roots), mix, h.followJobs)
	for _, m := range join(h.roots, h.managers, h.racks) {
		m.bin = o.old
	}
	if o.mixed == "others" {
		h.mixIn = oldBinary()
	}
	for _, m := range h.roots {
		if o.mixed == "roots" {
			m.bin = oldBinary()
		}
	}
	if out, err := exec.Command(cmp.Or(h.roots[0].bin, h.bin), args...).CombinedOutput(); err != nil {
		fatal("init: %v: %s", err, out)
	}
	h.connect()
	o.tokens, o.memory = map[string]string{"admin": h.token}, map[string][]usageOf{}
	for n := range o.nodeCount() {
		o.watch.nodes = append(o.watch.nodes, watched{path: "/run/devices/" + nodeName(n) + ".device", spells: []spell{{serial: -9}}})
	}
	for _, m := range h.roots {
		if o.smallDisks {
			must(os.Mkdir(h.data(m), 0o700))
			must(syscall.Mount("tmpfs", h.data(m), "tmpfs", 0, "size=128m,mode=700"))
		}
		h.create(m)
	}
	h.startAll(join(h.managers, h.racks)...)
	h.watcher = &o.watch
	go o.watch.run(time.Duration(o.size.tick / 4))
	if !h.rootsReady(30) {
		fatal("the cluster did not start; see %s", h.dir)
	}
	h.firstRev = h.capNow().Revision
	sleep(4)
}

func oldBinary() string {
	old := os.Getenv("PROMISECHECK_OLD")
	if old == "" {
		fatal("PROMISECHECK_OLD must name a binary of 0.6.0")
	}
	return old
}

func (o *ops) newToken(name, role string, more body) *ask {
	secret := fmt.Sprintf("%x", sha256.Sum256([]byte(name)))
	o.rmu.Lock()
	o.tokens[name] = secret
	o.rmu.Unlock()
	more["name"], more["role"], more["sha256"] = name, role, fmt.Sprintf("%x", sha256.Sum256([]byte(secret)))
	return o.send("admin", "/v1/tokens/create", more)
}

func (o *ops) secret(who string) string { o.rmu.Lock(); defer o.rmu.Unlock(); return o.tokens[who] }

func (o *ops) send(who, path string, b body) *ask { return o.sendDated(who, path, b, now()) }

// sendDated repeats a change until it is settled, and then follows its outcome. Now and then it sends a late copy.
func (o *ops) sendDated(who, path string, b body, dated int64) *ask {
	a := &ask{Who: who, Path: path, Body: b, Dated: dated, Sent: now(), Got: never}
	a.nodes = expand(a.text("nodes") + a.text("node"))
	o.rmu.Lock()
	a.Tag = fmt.Sprint("a", len(o.asks))
	o.asks = append(o.asks, a)
	o.rmu.Unlock()
	if b["request_id"] = a.Tag; who != "meter" {
		b["reason"] = a.Tag
	}
	try := func(timeout float64) (status int, got answer) {
		status = o.callAs(o.secret(who), o.anyRoot(), path, b, timeout, &got, "Wattlease-Waited-Ms", fmt.Sprint((now()-dated)/ms))
		return status, got
	}
	for ; now()-a.Sent < 60*sec; sleep(0.05) {
		a.Tries++
		status, got := try([]float64{0.5, 3, 6}[rand.Intn(3)])
		a.Unknown = a.Unknown || status == 0 || status == 504
		early := (status == 404 || status == 409) && strings.HasPrefix(path, "/v1/limits") // a share of nothing reaches no log
		if got.Revision != 0 || status >= 400 && status <= 403 || early {
			a.Got, a.Status, a.answer, a.Unknown = now(), status, got, a.Unknown && got.Revision == 0
			break
		}
	}
	if a.Revision != 0 && rand.Intn(8) == 0 {
		o.waiting.Go(func() {
			sleep(rand.Float64() * 8)
			if status, got := try(3); got.Revision != 0 && a.Sent > o.dropped.Load() && (!got.is(a.answer) || status != a.Status) {
				o.broke("A6", "a copy of %s %s got %d %+v after %d %+v", a.Tag, path, status, got, a.Status, a.answer)
			}
		})
	}
	if a.saved() && !a.notice() {
		go o.outcome(a, o.seconds+60)
	}
	return a
}

// outcome waits until a saved change has one.
func (o *ops) outcome(a *ask, limit float64) (p progress) {
	for end := now() + int64(limit*1e9); now() < end; sleep(0.05) {
		status := o.callAs(o.secret("viewer"), o.anyRoot(), fmt.Sprintf("/v1/revisions/%d?wait_ms=2000", a.Revision), nil, 3, &p)
		if a.Sent < o.dropped.Load() {
			return progress{Lost: true}
		}
		if status == 404 {
			o.broke("S1", "saved revision %d (%s) is said not to exist", a.Revision, a.Tag)
			break
		}
		if status != 200 || p == (progress{}) {
			continue
		}
		o.rmu.Lock()
		if a.Done == 0 {
			a.Done, a.Progress = now(), p
		} else if p != a.Progress && !p.Forgotten {
			o.broke("C9", "%s %s (revision %d) was %+v at t=%.2f and %+v at t=%.2f", a.Tag, a.Path, a.Revision, a.Progress, o.at(a.Done), p, o.at(now()))
		}
		o.rmu.Unlock()
		break
	}
	return p
}

// read records an answer of 200 or 404.
func (o *ops) read(who, path string, into any) *look {
	root := o.anyRoot()
	l := &look{Path: path, Root: root.id, Sent: now(), Answer: into}
	l.Status = o.callAs(o.secret(who), root, path, nil, 5, into)
	if l.Got = now(); l.Status == 200 || l.Status == 404 {
		o.keep(l)
	}
	return l
}

func (o *ops) keep(l *look) { o.rmu.Lock(); o.looks = append(o.looks, l); o.rmu.Unlock() }

func (o *ops) readSurely(who, path string, into any) {
	for end := now() + 20*sec; !slices.Contains([]int{200, 404}, o.read(who, path, into).Status); sleep(0.1) {
		if now() > end {
			o.broke("hang", "%s was not answered for 20 s", path)
			return
		}
	}
}

func (o *ops) cli(args ...string) ([]byte, error) {
	cmd := exec.Command(o.bin, args...)
	cmd.Env = []string{"WATTLEASE_CLUSTER=" + o.dir + "/cluster", "WATTLEASE_DEVICES=/run/devices", "CACHE_DIRECTORY=" + o.dir + "/cache/cli"}
	return cmd.Output()
}

// override runs device hold or device release.
func (o *ops) override(args ...string) {
	if _, err := o.cli(append([]string{"device"}, args...)...); err != nil {
		o.note("device %v failed: %v", args, err)
	}
}

// scrape is the sum of the roots' energy counters.
type scrape struct {
	at                   int64
	measured, unmeasured float64
}

func (o *ops) scrape() {
	s := scrape{at: now()}
	var goroutines []string
	for _, root := range o.present() {
		var page rawText
		o.call(root, "/metrics", nil, 5, &page)
		_, count, _ := strings.Cut(string(page), "\ngo_goroutines ")
		count, _, _ = strings.Cut(count, "\n")
		goroutines = append(goroutines, count)
		for name, sum := range map[string]*float64{"energy": &s.measured, "energy_unmeasured": &s.unmeasured} {
			var joules float64
			_, rest, _ := strings.Cut(string(page), "\nwattlease_"+name+"_joules_total ")
			scan(rest, &joules)
			*sum += joules
		}
	}
	o.scrapes = append(o.scrapes, s)
	o.note("the roots have %v goroutines", goroutines)
}

type usageOf struct{ at, started, kB, files int64 }

func (o *ops) measureProcesses() {
	for _, m := range join(o.roots, o.managers, o.racks[:1]) {
		u, dir := usageOf{at: now(), started: m.started.Load()}, fmt.Sprint("/proc/", m.cmd.Process.Pid)
		status, _ := os.ReadFile(dir + "/status")
		_, rest, _ := strings.Cut(string(status), "RssAnon:")
		files, _ := os.ReadDir(dir + "/fd")
		if scan(rest, &u.kB); u.kB > 0 {
			u.files = int64(len(files))
			o.memory[m.name] = append(o.memory[m.name], u)
		}
	}
}

// gentleFaults end no process, so that a leak has time to show.
func (o *ops) gentleFaults(c *crew) {
	c.loop(func(r *rand.Rand) {
		sleep(between(r, 0, 6))
		m := pick(r, [][]*machine{one(o.leader()), some(r, o.roots, 1), some(r, o.roots, 1), some(r, o.managers, 1)})
		length := pick(r, []float64{0.3, 1, 3, 6, 12, 20})
		if kind := r.Intn(5); kind == 0 {
			o.stutter(m, length, pick(r, []float64{0.5, 1.8, 2.2}), 0.1)
		} else if kind <= 2 {
			o.pause(m...)
			sleep(length)
			o.resume(m...)
		} else {
			heal := o.cut(m, pick(r, [][]*machine{o.roots, join(o.roots, o.managers, o.racks)}), true)
			sleep(length)
			heal()
		}
	})
}

// delayFaults make messages late by seconds, so that they arrive after newer ones from others.
func (o *ops) delayFaults(c *crew, machines []*machine) {
	c.loop(func(r *rand.Rand) {
		sleep(between(r, 0, 4))
		heal := o.delay(pick(r, machines), r.Intn(2) == 0, pick(r, []string{"8kbit", "8kbit", "100kbit", "400kbit"}))
		sleep(pick(r, []float64{0.5, 1.5, 2.5, 3.5, 5, 8}))
		heal()
	})
}

// damageRecords flips a bit in one root's jobs.db, or clears its first pages.
func (o *ops) damageRecords(m *machine, r *rand.Rand) {
	file := o.data(m) + "/jobs.db"
	data, _ := os.ReadFile(file)
	if len(data) < 1<<14 {
		return
	}
	if at := strings.LastIndex(string(data), "acct"); r.Intn(2) == 0 && at > 0 {
		data[at+r.Intn(60)] ^= 1 << r.Intn(8)
	} else {
		clear(data[:8192])
	}
	must(os.WriteFile(file, data, 0o600))
	o.count("damaged jobs.db", m.name)
}

func opsCase(p plan) func(*harness) {
	return func(h *harness) {
		o := &ops{harness: h, plan: p}
		h.judge = o.check
		h.deadline.Reset(time.Duration((p.seconds*1.5 + 300) * 1e9))
		o.boot()
		o.setUp()
		if p.stuck {
			o.catchStuck()
		}
		o.scrape()
		c := &crew{h: h, end: now() + int64(p.seconds*1e9)}
		if o.clients(c); p.stuck {
			o.stirStuck(c)
		}
		c.loop(func(*rand.Rand) { o.measureProcesses(); sleep(5) })
		o.makeTrouble(c)
		c.wg.Wait()
		o.finish()
		o.drill()
	}
}

// restarts reports whether roots' processes end in this case.
func (o *ops) restarts() bool {
	return !slices.Contains([]string{"none", "gentle", "delay", "takeovers"}, o.trouble)
}

func (o *ops) makeTrouble(c *crew) {
	h := o.harness
	jobRacks := h.racks[:len(h.racks)-sharedRack]
	if o.trouble == "gentle" || o.trouble == "all" {
		c.loopFaults(8)
	}
	if o.stuck && o.restarts() {
		c.rackFaults(one(o.part(sharedRack)), 14)
	}
	switch o.trouble {
	case "gentle":
		o.gentleFaults(c)
		c.halfFaults(15)
	case "takeovers":
		c.loop(func(r *rand.Rand) {
			m := pick(r, h.managers)
			h.kill(m)
			sleep(1.5)
			h.start(m)
			sleep(between(r, 3, 5))
		})
	case "delay":
		for _, machines := range [][]*machine{h.roots, h.managers, jobRacks[:len(jobRacks)/2], h.racks[len(jobRacks)/2:]} {
			o.delayFaults(c, machines)
		}
	case "holds":
		o.holdFaults(c)
	case "resize":
		o.resize(c)
	case "disks":
		o.diskFaults(c)
	case "all":
		h.damage = o.damageRecords
		c.rootFaults(9)
		c.managerFaults(9)
		c.halfFaults(9)
		c.rackFaults(append(jobRacks[:len(jobRacks)/2:len(jobRacks)/2], o.part(heldRack)), 8)
	}
}

// probationEnds returns when the devices of a hold are cleared at the latest. After a relapse they must obey for twice as long as they did.
func (o *ops) probationEnds(h *hold) int64 {
	var obeyed int64
	for i := range slices.Index(o.holds, h) {
		obeyed = max(obeyed, o.holds[i+1].from-o.holds[i].to+2*sec) // a sensor may take 2 s to show a hold
	}
	return h.gone + max(5*sec, 2*obeyed)
}

// finish takes away all that holds watts back, and asks again about everything.
func (o *ops) finish() {
	slowUntil := now() + 30*sec // a root that gave up the lead is called slow for that long
	if !o.rootsReady(30) {
		o.broke("hang", "the roots were not ready 30 s after the last fault")
	}
	o.reconcile()
	if o.quarantine != nil {
		o.clearStuck()
	}
	o.send("op0", "/v1/circuits/import", body{"prune": true, "circuits": []body{{"name": "all", "nodes": nodeList(0, o.nodeCount()), "limit_w": o.perNode(maxW)}}})
	o.send("op0", "/v1/nodes/set", body{"nodes": nodeList(0, o.first(heldRack)), "max_w": int64(maxW)})
	o.send("op0", "/v1/cap", body{"cap_w": o.perNode(2200)})
	o.startRangedJobs()
	o.waiting.Wait()
	sleep(6)
	sleepUntil(max(o.probationEnds(o.holds[len(o.holds)-1]), slowUntil) - 11*sec) // status is read 2 s after that
	o.calm = now()
	o.scrape()
	sleep(13)
	var status statusView
	o.readSurely("viewer", "/v1/status", &status)
	if slices.ContainsFunc(join(o.present(), o.managers), func(m *machine) bool { return m.bin != "" && !m.dead() }) { // an old agent is no cause for it
		status.Warnings = slices.DeleteFunc(status.Warnings, func(w warningView) bool { return w.Code == "upgrade_unfinished" })
	}
	if len(status.Pending) > 0 || len(status.Warnings) > 0 {
		o.broke("hang", "32 s after the last fault, and after any probation, status has %v and %+v", status.Pending, status.Warnings)
	}
	work := make(chan func())
	var wg sync.WaitGroup
	for range 8 {
		wg.Go(func() {
			for f := range work {
				f()
			}
		})
	}
	for _, a := range o.asks {
		if a.saved() && !a.notice() {
			work <- func() {
				if o.outcome(a, 3) == (progress{}) {
					o.broke("C9", "%s %s %v (revision %d) has no outcome at the end", a.Tag, a.Path, a.Body, a.Revision)
				}
			}
		}
	}
	for _, id := range o.scheduler.all {
		work <- func() { o.readSurely("viewer", "/v1/job?id="+id, new(jobReport)) }
	}
	close(work)
	wg.Wait()
	o.readPast()
	o.readSurely("viewer", "/v1/nodes", new([]nodeView))
	o.readSurely("viewer", "/v1/history?limit=25000", new([]entryView))
}

func (o *ops) stopWatching() {
	o.watch.mu.Lock()
	defer o.watch.mu.Unlock()
	o.watch.stopped, o.end = true, cmp.Or(o.end, now())
}

// drill restores one of the backups that were taken under load, on empty disks.
func (o *ops) drill() {
	o.stopWatching()
	file, held := o.dir+"/backup-drill", new(backupView)
	out, err := o.cli("restore", "--dry-run", "--json", file)
	if err != nil || json.Unmarshal(out, held) != nil {
		return
	}
	o.powerCut(o.present()...)
	for _, m := range o.present() {
		o.wipe(m)
		o.start(m, "restore", file)
	}
	o.restored = []*look{{Answer: held}, {Path: "/v1/history?limit=25000", Answer: new([]entryView)}, {Path: "/v1/jobs", Answer: new(jobsView)},
		{Path: "/v1/circuits", Answer: new(circuitsView)}, {Path: "/v1/limits", Answer: new(loadsView)}, {Path: "/v1/floors", Answer: new([]floorView)}, {Path: usagePath(), Answer: new(usageView)}}
	for _, l := range o.restored[1:] {
		if !until(20, func() bool { return o.fetch(l.Path, l.Answer) }) {
			o.broke("O1-restore", "20 s after every root was given the backup of revision %d, %s has no answer", held.Revision, l.Path)
			o.restored = nil
			return
		}
	}
	for _, a := range o.asks {
		var p progress
		if a.saved() && !a.notice() && a.Who != "meter" && !strings.HasPrefix(a.Path, "/v1/tokens") && o.fetch(fmt.Sprint("/v1/revisions/", a.Revision), &p) && (p.Lost != (a.Revision > held.Revision) || p.Lost && p.Enforced) {
			o.broke("O8", "after a restore of revision %d, %s %s (revision %d) answers %+v; it had been %+v", held.Revision, a.Tag, a.Path, a.Revision, p, a.Progress)
		}
	}
}

func (o *ops) saveRecord() {
	f, err := os.Create(o.dir + "/calls.jsonl")
	must(err)
	w := bufio.NewWriter(f)
	e := json.NewEncoder(w)
	must(e.Encode(body{"t0": o.t0, "wall": o.wall}))
	for _, a := range slices.Concat(o.asks, o.told) {
		must(e.Encode(a))
	}
	for _, l := range o.looks {
		if data, _ := json.Marshal(l); len(data) < 3000 || l.Sent > o.calm && l.Path != "/v1/nodes" {
			fmt.Fprintln(w, string(data))
		}
	}
	must(w.Flush())
	for _, m := range join(o.present(), o.managers, o.racks) {
		m.ending.Store(1)
		_ = m.cmd.Process.Signal(syscall.SIGKILL) // it may have ended
	}
	os.RemoveAll(o.dir + "/cluster/nodes")
}
