package main

import (
	"fmt"
	"os"
	"slices"
	"sort"
	"strings"
)

func (h *harness) check() {
	h.amu.Lock()
	defer h.amu.Unlock()
	var settled []*change
	for _, c := range h.changes {
		if c.Revision != 0 {
			settled = append(settled, c)
		}
	}
	sort.SliceStable(settled, func(i, j int) bool {
		a, b := settled[i], settled[j]
		return a.Era < b.Era || a.Era == b.Era && a.Revision < b.Revision
	})
	if h.isSite {
		h.checkSite(settled)
	} else {
		h.checkCap(settled)
	}
	h.checkDevices()
	h.checkFloored()
	h.checkFloors(settled)
	if h.era == 0 {
		h.checkOrder(settled)
	}
	for _, m := range join(h.roots, h.managers, h.racks) {
		if log, _ := os.ReadFile(h.dir + "/" + m.name + ".log"); strings.Contains(string(log), "goroutine ") {
			h.broke("crash", "%s crashed; see its log", m.name)
		}
	}
}

func (h *harness) sampleAt(t int64) int {
	return sort.Search(len(h.samples), func(i int) bool { return h.samples[i].t >= t })
}

// checkCap: a cap may be in force from when it was sent until a later one has been saved for 5 s, or called enforced.
func (h *harness) checkCap(settled []*change) {
	spans := []capSpan{{h.firstCap, 0, never, 0}}
	for _, c := range settled {
		if c.Path == "/v1/cap" && c.Outcome == "saved" {
			end := c.Got + 5*sec
			if c.Enforced != 0 {
				end = min(end, c.Enforced)
			}
			for i := range spans {
				spans[i].to = min(spans[i].to, end)
			}
			spans = append(spans, capSpan{c.Body["cap_w"].(int64), c.Sent, never, c.Got})
		}
	}
	saved := len(spans)
	for _, c := range h.changes {
		if c.Path == "/v1/cap" && c.Outcome == "unknown" {
			spans = append(spans, capSpan{c.Body["cap_w"].(int64), c.Sent, never, never})
		}
	}
	allowed := make([]int64, len(h.samples))
	for _, s := range spans {
		for i := h.sampleAt(s.from); i < len(h.samples) && h.samples[i].t < s.to; i++ {
			allowed[i] = max(allowed[i], s.watts)
		}
	}
	for i := 0; h.foundFloors > 0 && h.samples[i].t < h.racks[0].started.Load()+5*sec; i++ {
		allowed[i] += h.foundFloors // promises.md: a floor in a new device is reserved once its agent is heard
	}
	var over, worst, worstAt, worstCap, first, tight, gap int64
	least := never
	for i, s := range h.samples {
		var dt int64
		if i > 0 {
			dt = s.t - h.samples[i-1].t
		}
		gap, least = max(gap, dt), min(least, allowed[i]-s.sum)
		if s.sum*100 >= allowed[i]*99 {
			tight += dt
		}
		if s.sum > allowed[i] {
			if over += dt; first == 0 {
				first = s.t
			}
			if s.sum-allowed[i] > worst {
				worst, worstAt, worstCap = s.sum-allowed[i], s.t, allowed[i]
			}
		}
	}
	last := len(h.samples) - 1
	length := h.samples[last].t - h.samples[0].t
	fmt.Printf("cap: %d snapshots in %.0f s, longest gap %.1f ms; within 1%% of the cap for %.0f%% of the time; least margin %d W\n",
		len(h.samples), secs(length), secs(gap)*1e3, 100*float64(tight)/float64(length), least)
	if worst > 0 {
		h.broke("cap", "settings were over the cap for %.2f s from t=%.2f; worst %d W over %d W at t=%.2f; at the end %+d W",
			secs(over), h.at(first), worst, worstCap, h.at(worstAt), h.samples[last].sum-allowed[last])
	}
	h.printLowerings(spans, saved)
	h.checkEnforcedW()
	h.checkReuse(allowed)
}

// capSpan is the time in which a cap may be in force.
type capSpan struct{ watts, from, to, got int64 }

// printLowerings takes the spans of all caps, of which the first are saved.
func (h *harness) printLowerings(spans []capSpan, saved int) {
	last := len(h.samples) - 1
	var slowest int64
	lowerings := 0
	for k, s := range spans[1:saved] {
		next := never
		for _, later := range spans[k+2:] {
			if later.watts > s.watts {
				next = min(next, later.from)
			}
		}
		i := h.sampleAt(s.got)
		for i < last && h.samples[i].sum > s.watts && h.samples[i].t < next {
			i++
		}
		if i <= last && s.watts < spans[k].watts && h.samples[i].sum <= s.watts {
			lowerings, slowest = lowerings+1, max(slowest, h.samples[i].t-s.got)
		}
	}
	if lowerings > 0 {
		fmt.Printf("cap_change: %d lowerings, slowest %.3f s (%.3f s on a clock 5%% slow)\n", lowerings, secs(slowest), secs(slowest)/0.95)
	}
}

func (h *harness) checkEnforcedW() {
	last := len(h.samples) - 1
	for _, r := range h.reads { // enforced_w is "the most that the nodes can be set to now"
		if r.Path != "/v1/cap" {
			continue
		}
		lowest := never
		for i := max(h.sampleAt(r.Sent)-1, 0); i <= min(h.sampleAt(r.Got), last); i++ {
			lowest = min(lowest, h.samples[i].sum)
		}
		if lowest > r.Cap.EnforcedW && h.sampleAt(r.Got)-h.sampleAt(r.Sent) > 0 {
			h.broke("wrong_answer", "at t=%.2f /v1/cap gave enforced_w %d while the devices summed to at least %d W", h.at(r.Sent), r.Cap.EnforcedW, lowest)
		}
	}
}

func (h *harness) checkReuse(allowed []int64) {
	last := len(h.samples) - 1
	for _, period := range h.healthy { // reuse: at most 10 s with over 1% of the cap neither used nor unwanted
		since, longest := period[0], int64(0)
		for i := h.sampleAt(period[0]); i <= last && h.samples[i].t < period[1]; i++ {
			if s := h.samples[i]; s.useful >= min(allowed[i], s.wanted)-allowed[i]/100 {
				since = s.t
			} else {
				longest = max(longest, s.t-since)
			}
		}
		fmt.Printf("reuse: in %.0f healthy s, watts waited for at most %.2f s\n", secs(period[1]-period[0]), secs(longest))
		if longest > 10*sec {
			h.broke("reuse", "over 1%% of the cap was kept from waiting nodes for %.1f s", secs(longest))
		}
	}
}

func (h *harness) checkDevices() {
	var longest, slowest int64
	var writes, moves, unseen, long int
	for _, d := range h.devices {
		writes += len(d.writes)
		for i, w := range d.writes {
			if w.cap > w.floor {
				longest = max(longest, w.expires-w.seen)
			}
			if i == 0 || w.flips < 0 || d.writes[i-1].enclave == w.enclave || d.writes[i-1].enclave == "" {
				continue
			}
			if p := d.writes[i-1]; p.flips+1 != w.flips {
				unseen++
			} else if moves++; p.at(w.seen) > p.floor {
				h.broke("one_enclave", "at t=%.3f %s went from %s, holding %d W above its floor, straight to %s", h.at(w.seen), d.name, p.enclave, p.cap-p.floor, w.enclave)
			}
		}
	}
	end := h.samples[len(h.samples)-1].t
	for _, c := range h.cutoffs {
		to, worst, node := min(c.to, end), int64(0), ""
		for _, d := range h.devices {
			if !slices.Contains(c.racks, d.rack) {
				continue
			}
			for i, w := range d.writes {
				if w.cap == w.floor || w.seen >= min(to, w.expires) || c.manager != 0 && int(w.manager) != c.manager {
					continue
				}
				last := min(w.expires, to)
				if i+1 < len(d.writes) {
					last = min(last, d.writes[i+1].seen)
				}
				if last-c.from > worst {
					worst, node = last-c.from, d.name
				}
			}
		}
		if to-c.from > c.limit && worst > 0 {
			if long++; c.limit == 3*sec {
				slowest = max(slowest, worst)
			} else {
				fmt.Printf("floor: %s: all at their floors after %.3f s\n", c.why, secs(worst))
			}
		}
		if worst > c.limit {
			h.broke("floor_on_cutoff", "%s at t=%.2f: %s was above its floor %.3f s later", c.why, h.at(c.from), node, secs(worst))
		}
	}
	if float64(longest)/0.95 > 3e9 {
		h.broke("floor_on_cutoff", "a lease had %.3f s to run, which is over 3 s on a clock 5%% slow", secs(longest))
	}
	fmt.Printf("floor_on_cutoff: %d long cut-offs, slowest fall %.3f s; %d device writes, longest lease %.3f s (%.3f s on a clock 5%% slow)\n", long, secs(slowest), writes, secs(longest), secs(longest)/0.95)
	fmt.Printf("one_enclave: %d node moves checked, %d with a write unseen\n", moves, unseen)
}

// checkFloors: once a floor is called enforced, each device has it or a later one.
func (h *harness) checkFloors(settled []*change) {
	floorOf := func(c *change) int64 {
		if c.Path == "/v1/nodes/add" {
			return minW
		}
		return c.Body["floor_w"].(int64)
	}
	for i, c := range settled {
		if c.Floors == nil {
			continue
		}
		for k, n := range expand(c.Body["nodes"].(string)) {
			ok := c.Floors[k] == floorOf(c) || h.poweredDown(n, c.Sent, c.FloorsAt)
			for _, l := range settled[i+1:] {
				ok = ok || l.Path == "/v1/floors" && l.Outcome == "saved" && l.Sent < c.FloorsAt && floorOf(l) == c.Floors[k] && slices.Contains(expand(l.Body["nodes"].(string)), n)
			}
			if !ok {
				h.broke("wrong_answer", "%s %s (revision %d) was called enforced at t=%.2f, but n%03d had a floor of %d W, not %d W", c.Path, c.Body["nodes"], c.Revision, h.at(c.Enforced), n+1, c.Floors[k], floorOf(c))
				break
			}
		}
	}
}

// checkOrder checks linearizability. Revisions give the order: it must respect real time, each answer must be what
// a sequential model gives, and each read must show a state that fits between the calls before and after it.
func (h *harness) checkOrder(settled []*change) {
	m := &orderModel{harness: h, circuits: map[string]int64{}, loads: map[string]int64{}, floors: slices.Repeat([]int64{minW}, nNodes),
		jobs: make([]string, nNodes), target: make([]string, nNodes), past: make([][]askedFloor, nNodes), state: orderState{cap: h.firstCap, changed: h.firstRev}}
	states := []orderState{m.snapshot()}
	var latest *change
	outcomes := map[string]int{}
	for i, c := range settled {
		if i > 0 && settled[i-1].Revision == c.Revision {
			h.broke("cap_change", "%s and %s both got revision %d", settled[i-1].Tag, c.Tag, c.Revision)
		}
		if latest != nil && c.Got < latest.Sent {
			h.broke("cap_change", "%s (revision %d) was answered before %s (revision %d) was sent", c.Tag, c.Revision, latest.Tag, latest.Revision)
		}
		if latest == nil || c.Sent > latest.Sent {
			latest = c
		}
		if outcomes[c.Outcome]++; c.Outcome != "saved" {
			outcomes[c.Cause]++
		}
		m.apply(c)
		states = append(states, m.snapshot())
	}
	unknown := 0
	for _, c := range h.changes {
		if c.Revision == 0 {
			outcomes[c.Outcome]++
		}
		if c.Outcome == "unknown" {
			unknown++
		} else if len(c.Attempts) > 1 {
			outcomes["retried"]++
		}
	}
	if unknown > 0 {
		h.broke("progress", "%d changes were not settled by 40 s of retries, so reads cannot be judged", unknown)
		return
	}
	h.placeReads(settled, states)
	if h.history != nil {
		h.checkKept()
	}
	for _, e := range h.final {
		for _, n := range expand(e.Members) {
			if m.target[n] != "" && m.target[n] != e.Name && !h.followJobs {
				h.broke("one_enclave", "n%03d was moved to %s and ended in %s", n+1, m.target[n], e.Name)
			}
		}
	}
	fmt.Printf("linearizability: %d changes %v, %d reads, %d history entries\n", len(h.changes), outcomes, len(h.reads), len(h.history))
}

// orderState is what reads can show after some changes.
type orderState struct {
	cap, asked                    int64
	changed                       uint64
	floors, jobs, circuits, loads uint64 // digests
}

type askedFloor struct{ watts, enforced int64 }

// orderModel is one server that takes the changes in the order of their revisions.
type orderModel struct {
	*harness
	state           orderState
	off             [nNodes]bool
	circuits, loads map[string]int64
	floors          []int64
	jobs, target    []string
	past            [][]askedFloor
}

func (m *orderModel) sum(floors []int64) int64 {
	total := m.foundFloors
	for _, w := range floors {
		total += w
	}
	return total
}

// most is the most that may be reserved for floors: an old floor may count until a later one is called enforced.
func (m *orderModel) most(sent int64, with []int64) int64 {
	total := m.foundFloors
	for n, list := range m.past {
		w := max(with[n], minW)
		for _, asked := range slices.Backward(list) {
			if w = max(w, asked.watts); asked.enforced != 0 && asked.enforced < sent {
				break
			}
		}
		total += w
	}
	return total
}

func (m *orderModel) snapshot() orderState {
	listed := slices.Clone(m.floors) // a node that is off may be listed until that is enforced
	for n := range listed {
		if m.off[n] {
			listed[n] = 0
		}
	}
	m.state.asked, m.state.floors, m.state.jobs = m.sum(m.floors)-m.foundFloors, digest(listed), digest(m.jobs)
	m.state.circuits, m.state.loads = digestOf(m.circuits), digestOf(m.loads)
	return m.state
}

// counts reports whether a change counts for if_revision.
func (c *change) counts() bool {
	return c.Outcome == "saved" && !strings.HasPrefix(c.Path, "/v1/jobs") && !strings.HasPrefix(c.Path, "/v1/tokens") && !c.isReading()
}

func (m *orderModel) apply(c *change) {
	isSaved := c.Outcome == "saved"
	guard, _ := c.Body["if_revision"].(uint64)
	conflict := guard != 0 && m.state.changed > guard
	list, _ := c.Body["nodes"].(string)
	nodes := expand(list)
	switch c.Path {
	case "/v1/cap", "/v1/floors":
		m.applyCapOrFloors(c, nodes, guard, conflict)
	case "/v1/circuits/add", "/v1/circuits/set", "/v1/circuits/remove", "/v1/circuits/import":
		m.applyCircuits(c, guard, conflict)
	case "/v1/nodes/off", "/v1/nodes/on":
		for _, n := range nodes {
			if isSaved {
				m.off[n] = c.Path == "/v1/nodes/off"
			}
		}
	case "/v1/loads/set":
		if isSaved {
			m.loads[c.name()] = c.watts("load_w")
		} else if c.isReading() {
			m.broke("cap_change", "the reading %s was refused: %s", c.Tag, c.Cause)
		}
	case "/v1/jobs/start", "/v1/jobs/end":
		m.applyJob(c, nodes)
	case "/v1/nodes/move", "/v1/enclaves/create", "/v1/nodes/add", "/v1/nodes/remove":
		for _, n := range nodes {
			if isSaved {
				m.target[n], _ = c.Body["to"].(string)
			}
		}
	default: // a split, merge or end: the root chooses
		for n := range m.target {
			if merged, _ := c.Body["enclaves"].([]string); isSaved && (m.target[n] == c.Body["enclave"] || slices.Contains(merged, m.target[n])) {
				m.target[n] = ""
			}
		}
	}
	if c.counts() {
		m.state.changed = c.Revision
	}
}

func (m *orderModel) applyCapOrFloors(c *change, nodes []int, guard uint64, conflict bool) {
	isSaved := c.Outcome == "saved"
	watts, next := m.state.cap, slices.Clone(m.floors)
	if c.Path == "/v1/cap" {
		watts = c.Body["cap_w"].(int64)
	}
	for _, n := range nodes {
		next[n] = c.Body["floor_w"].(int64)
	}
	switch {
	case conflict != (c.Cause == "conflict"):
		m.broke("cap_change", "%s with if_revision %d was %s %s, and the last change was %d", c.Tag, guard, c.Outcome, c.Cause, m.state.changed)
	case conflict:
	case isSaved && m.sum(next) > watts && m.modelsFloors():
		m.broke("cap_change", "%s was saved, though floors of %d W do not fit a cap of %d W", c.Tag, m.sum(next), watts)
	case !isSaved && m.isSite && c.Cause == "under_floors": // checkFit judges these
	case !isSaved && (c.Cause != "under_floors" || c.Lowest <= watts || m.modelsFloors() && (c.Lowest < m.sum(next) || c.Lowest > m.most(c.Sent, next))):
		m.broke("cap_change", "%s was refused (%s, lowest %d W) with a cap of %d W and floors of %d to %d W", c.Tag, c.Cause, c.Lowest, watts, m.sum(next), m.most(c.Sent, next))
	}
	if isSaved {
		m.state.cap, m.floors = watts, next
		for _, n := range nodes {
			m.past[n] = append(m.past[n], askedFloor{next[n], c.Enforced})
		}
	}
}

func (m *orderModel) applyCircuits(c *change, guard uint64, conflict bool) {
	isSaved := c.Outcome == "saved"
	if _, exists := m.circuits[c.name()]; (conflict || exists && c.Path == "/v1/circuits/add") != (c.Cause == "conflict") {
		m.broke("cap_change", "%s with if_revision %d was %s %s, and the last change was %d", c.Tag, guard, c.Outcome, c.Cause, m.state.changed)
	}
	for name, w := range c.circuitLimits() {
		if _, exists := m.circuits[name]; isSaved && (exists && c.Path == "/v1/circuits/add" || !exists && c.Path == "/v1/circuits/set") {
			m.broke("cap_change", "%s %s of %s was saved; the circuit existed: %v", c.Tag, c.Path, name, exists)
		}
		if isSaved && w == never {
			delete(m.circuits, name)
		} else if isSaved {
			m.circuits[name] = w
		}
	}
}

func (m *orderModel) applyJob(c *change, nodes []int) {
	isSaved := c.Outcome == "saved"
	if !isSaved {
		m.broke("cap_change", "%s %s was refused: %s", c.Tag, c.Path, c.Cause)
		return
	}
	for n := range m.jobs { // jobs share nodes
		m.jobs[n] = withJob(m.jobs[n], c.Body["id"].(string), false)
	}
	for _, n := range nodes {
		m.jobs[n] = withJob(m.jobs[n], c.Body["id"].(string), true)
	}
}

func (h *harness) shows(r *read, s orderState) bool {
	switch r.Path {
	case "/v1/cap":
		return r.Cap.CapW == s.cap && r.Cap.Revision == s.changed && (r.Cap.LowestW >= s.asked || !h.modelsFloors())
	case "/v1/floors":
		return r.Digest == s.floors || r.Others == s.floors
	}
	return r.Digest == map[string]uint64{"/v1/jobs": s.jobs, "/v1/circuits": s.circuits, "/v1/limits": s.loads}[r.Path]
}

// placeReads finds for each read a state between the calls before and after it.
func (h *harness) placeReads(settled []*change, states []orderState) {
	reads := slices.Clone(h.reads)
	sort.Slice(reads, func(i, j int) bool { return reads[i].Sent < reads[j].Sent })
	type seen struct {
		got   int64
		state int
	}
	var open []seen
	floor := 0
	for _, r := range reads {
		open = slices.DeleteFunc(open, func(o seen) bool {
			if o.got < r.Sent {
				floor = max(floor, o.state)
			}
			return o.got < r.Sent
		})
		lo, hi := floor, len(settled)
		for i, c := range settled {
			if c.Got < r.Sent {
				lo = max(lo, i+1)
			}
			if c.Sent > r.Got {
				hi = min(hi, i)
			}
		}
		k := lo
		for k <= hi && !h.shows(r, states[k]) {
			k++
		}
		if k > hi {
			h.broke("cap_change", "a read of %s from root %d at t=%.2f gave %+v, which fits no state; the saved cap was %d W at revision %d", r.Path, r.Root, h.at(r.Sent), r.Cap, states[lo].cap, states[lo].changed)
		} else {
			open = append(open, seen{r.Got, k})
		}
	}
}

// checkKept: the history has each settled change once, and no other.
func (h *harness) checkKept() {
	kept := map[string][]historyEntry{}
	for _, e := range h.history {
		kept[e.Reason] = append(kept[e.Reason], e)
	}
	for _, c := range h.changes {
		e := kept[c.Tag]
		if c.isReading() {
			continue
		}
		if c.Revision == 0 && len(e) > 0 || c.Revision != 0 && (len(e) != 1 || e[0].Revision != c.Revision || (e[0].Refusal == "") != (c.Outcome == "saved")) {
			h.broke("cap_change", "%s %s was answered %q at revision %d, and the history has %+v", c.Tag, c.Path, c.Outcome, c.Revision, e)
		}
	}
}

// withJob adds an id to a node's sorted list of jobs, or takes it out.
func withJob(list, id string, running bool) string {
	ids := slices.DeleteFunc(strings.Fields(list), func(s string) bool { return s == id })
	if running {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return strings.Join(ids, " ")
}

// modelsFloors is false if nodes were turned off, or others than the spares removed, since the model counts every floor.
func (h *harness) modelsFloors() bool {
	return !slices.ContainsFunc(h.changes, func(c *change) bool {
		return c.Path == "/v1/nodes/off" || c.Path == "/v1/nodes/remove" && expand(c.Body["nodes"].(string))[0] < nNodes-nSpare
	})
}

// poweredDown reports whether a node was down, or not yet served again, at some time between from and to.
func (h *harness) poweredDown(node int, from, to int64) bool {
	down := false
	for _, w := range h.devices[node].writes {
		if w.seen > to || down && w.seen > from {
			break
		}
		down = w.flips < 0 || down && w.serial == 0
	}
	return down
}
