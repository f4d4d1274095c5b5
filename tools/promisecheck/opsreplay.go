package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// replayer takes the model through the settled changes, and holds each answer to it.
type replayer struct {
	*ops
	m         *model
	circuits  map[string]modelCircuit
	running   map[string]*modelRun
	ended     map[string]uint64
	tokens    map[string]bool
	everyNode []int
	lastList  *ask

	a     *ask     // the present change
	k     int      // its place in the order, from 1
	c     modelCap // the cap after it
	jobs  uint64   // the sum of the running jobs' hashes after it
	grows bool     // it may have added to the floors under some limit
}

func when(test bool, cause string) string { return map[bool]string{true: cause}[test] }

func (p *replayer) wrong(key, f string, args ...any) {
	a := p.a
	p.broke(key, "%s %s %.150s got %d %q at revision %d: %s", a.Tag, a.Path, fmt.Sprint(a.Body), a.Status, a.Cause, a.Revision, fmt.Sprintf(f, args...))
}

// expect takes the cause that the model gives, and others that it cannot rule out.
func (p *replayer) expect(cause string, may ...string) {
	if got := p.a.Cause; got != cause && got != "?" && !slices.Contains(may, got) {
		p.wrong("C4", "the model gives %q", cause)
	}
}

func (p *replayer) edit(nodes []int, f func(*modelNode)) {
	for _, n := range nodes {
		if s := p.m.nodes[n].now(); p.a.saved() {
			f(&s)
			p.m.nodes[n].set(p.k, s)
		}
	}
}

func (p *replayer) some(test func(modelNode) bool) bool {
	return slices.ContainsFunc(p.a.nodes, func(n int) bool { return test(p.m.nodes[n].now()) })
}

func (p *replayer) floorsOf(nodes []int) (sum int64) {
	for _, n := range nodes {
		if s := p.m.nodes[n].now(); s.class == "on" {
			sum += s.floor
		}
	}
	return sum
}

// admits reports whether a change gets past its token and its if_revision.
func (p *replayer) admits(a *ask) bool {
	if !p.tokens[a.Who] && a.saved() {
		p.wrong("A14", "its token had been revoked")
	}
	if a.Cause == "denied" && a.Status == 401 { // it reached the log after its token's revocation
		if p.tokens[a.Who] {
			p.wrong("A14", "its token was valid")
		}
		return false
	}
	if guard, _ := a.Body["if_revision"].(uint64); guard != 0 && p.c.changed > guard {
		if a.Cause != "conflict" {
			p.wrong("A10", "revision %d came between", p.c.changed)
		}
		return false
	}
	return true
}

func (p *replayer) applyToMachine(a *ask) {
	switch name := a.text("name"); a.Path {
	case "/v1/cap":
		w, least := a.watts("cap_w"), p.floorsOf(p.everyNode)+p.m.load.now()
		p.expect(cmp.Or(when(w > p.perNode(2500), "above_feed"), when(w < least, "under_floors")), "under_floors")
		if a.Cause == "under_floors" && (a.Lowest <= w || a.Lowest < least) {
			p.wrong("C4", "its lowest cap is %d W, and floors and loads are %d W", a.Lowest, least)
		}
		if p.m.was[a] = p.c.watts; a.saved() {
			p.c.watts = w
		}
	case "/v1/nodes/test":
		p.expect("")
	case "/v1/loads/set":
		p.expect("")
		p.m.load.set(p.k, a.watts("load_w"))
	case "/v1/tokens/create", "/v1/tokens/revoke":
		if p.expect("", "invalid"); a.saved() {
			p.tokens[name] = a.Path == "/v1/tokens/create"
		}
	}
}

func (p *replayer) applyToNodes(a *ask) {
	gone := when(p.some(func(s modelNode) bool { return s.class == "gone" }), "not_found")
	switch a.Path {
	case "/v1/floors":
		w := a.watts("floor_w")
		if gone != "" { // one that is still being removed takes no floor either
			p.expect(gone, "conflict")
		} else {
			p.expect(when(p.some(func(s modelNode) bool { return w > s.max }), "invalid"), "under_floors")
		}
		p.grows = p.some(func(s modelNode) bool { return s.class == "on" && s.floor < w })
		p.edit(a.nodes, func(s *modelNode) { s.floor = w })
	case "/v1/nodes/set":
		if a.Body["max_w"] == nil { // a hold
			p.expect("")
			break
		}
		wider := p.some(func(s modelNode) bool { return s.max < a.watts("max_w") }) && (p.stuck || p.trouble == "holds") // it may take a later limit's room
		p.expect(when(p.some(func(s modelNode) bool { return s.floor > a.watts("max_w") }), "under_floors"), cmp.Or(when(wider && strings.Contains(a.Message, "may keep above"), "under_floors"), "-"))
		p.edit(a.nodes, func(s *modelNode) { s.max = a.watts("max_w") })
	case "/v1/nodes/move":
		off := p.some(func(s modelNode) bool { return s.class == "off" })
		p.expect(when(off, "conflict"), "enclave_size", cmp.Or(gone, "-"))
		p.edit(a.nodes, func(s *modelNode) { s.enclave, s.class = a.text("to"), "on" })
	case "/v1/enclaves/split", "/v1/enclaves/end", "/v1/enclaves/merge":
		merged, _ := a.Body["enclaves"].([]string)
		p.edit(p.everyNode, func(s *modelNode) {
			if s.class == "on" && s.enclave == cmp.Or(a.text("enclave"), strings.Join(merged, "")) {
				s.enclave = when(merged != nil, a.text("to"))
			}
		})
	case "/v1/nodes/off":
		p.expect("", "still_heard")
		p.edit(a.nodes, func(s *modelNode) { s.class, s.enclave = "off", "" })
	case "/v1/nodes/on":
		p.expect("", "under_floors")
		p.edit(a.nodes, func(s *modelNode) { s.class = "on" })
	case "/v1/nodes/remove":
		p.edit(a.nodes, func(s *modelNode) { s.class, s.enclave = "gone", "" })
	case "/v1/nodes/add":
		p.edit(a.nodes, func(s *modelNode) { *s = modelNode{minW, maxW, "on", ""} })
	}
}

func (p *replayer) applyToCircuits(a *ask) {
	switch name := a.text("name"); a.Path {
	case "/v1/circuits/set", "/v1/circuits/remove":
		old, exists := p.circuits[name]
		tooLow := a.Path == "/v1/circuits/set" && a.watts("limit_w") < p.floorsOf(old.nodes)
		p.expect(cmp.Or(when(!exists, "not_found"), when(tooLow, "under_floors")), "under_floors", cmp.Or(when(p.mayLimit(name, a), "conflict"), "-"))
		if p.m.was[a] = old.limit; a.saved() {
			if p.circuits[name] = (modelCircuit{old.nodes, a.watts("limit_w")}); a.Path == "/v1/circuits/remove" {
				delete(p.circuits, name)
			}
		}
	case "/v1/circuits/import":
		if p.expect("", "under_floors"); !a.saved() {
			break
		}
		if a.Body["prune"] == true {
			clear(p.circuits)
		}
		for _, row := range a.Body["circuits"].([]body) {
			p.circuits[row["name"].(string)] = modelCircuit{expand(row["nodes"].(string)), row["limit_w"].(int64)}
		}
		p.grows = true
	}
}

func (p *replayer) applyToJobs(a *ask) {
	switch a.Path {
	case "/v1/jobs/start":
		p.expect("")
		p.startJob(a.Body)
	case "/v1/jobs/end":
		p.expect("")
		p.endJob(a.text("id"))
		p.ended[a.text("id")] = a.Revision
	case "/v1/jobs/priority":
		r := p.running[a.text("id")]
		if p.expect(when(r == nil, "not_found")); r != nil {
			p.jobs -= r.hash()
			r.priority, r.pinned = a.text("priority"), true
			p.jobs += r.hash()
		}
	case "/v1/jobs/set":
		r := p.running[a.text("id")]
		if r == nil {
			p.expect("not_found")
			break
		}
		next := *r
		if w, given := a.Body["min_w"].(int64); given {
			next.minW = w
		}
		if w, given := a.Body["max_w"].(int64); given {
			next.maxW = w
		}
		unfit := next.maxW != 0 && next.minW > next.maxW || slices.ContainsFunc(r.nodes, func(n int) bool {
			s := p.m.nodes[n].now()
			return next.minW > s.max || next.maxW != 0 && next.maxW < s.floor
		})
		if p.expect(when(unfit, "invalid"), cmp.Or(when(next.minW > r.minW || p.clashes(&next), "conflict"), "-")); a.saved() {
			p.jobs += next.hash() - r.hash()
			*r = next
		}
	case "/v1/jobs/reconcile":
		p.applyList(a)
	}
}

// clashes reports whether a job's range conflicts with that of another job on a node that they share.
func (p *replayer) clashes(r *modelRun) bool {
	for id, other := range p.running {
		apart := r.maxW != 0 && r.maxW < other.minW || other.maxW != 0 && other.maxW < r.minW
		if id != r.id && apart && slices.ContainsFunc(r.nodes, func(n int) bool { return slices.Contains(other.nodes, n) }) {
			return true
		}
	}
	return false
}

func (p *replayer) applyList(a *ask) {
	p.expect("")
	asOf, listed := a.Body["as_of"].(uint64), map[string]bool{}
	for _, line := range a.Body["jobs"].([]body) {
		id := line["id"].(string)
		if listed[id] = true; p.running[id] == nil && p.ended[id] <= asOf {
			p.startJob(line)
			r := p.running[id]
			r.startAgo = a.ago("started", id)
			r.owed = r.startAgo > 2*sec && p.lastList != nil && a.Dated-r.startAgo > p.lastList.Got
		}
	}
	for id, r := range p.running {
		if !listed[id] && r.started <= asOf {
			r.endAgo = a.ago("ended", id)
			p.endJob(id)
		}
	}
	p.lastList = a
}

func (p *replayer) startJob(line body) {
	a := p.a
	r := &modelRun{id: line["id"].(string), account: line["account"].(string), priority: line["priority"].(string), nodes: expand(line["nodes"].(string)), start: a, started: a.Revision}
	r.minW, _ = line["min_w"].(int64)
	r.maxW, _ = line["max_w"].(int64)
	if shares, _ := line["shares"].([]body); shares != nil {
		r.share = shares[0]
	}
	if old := p.running[r.id]; old != nil { // a repeat has the same nodes, account and priority, and goes on with the run
		old.started, old.repeated = a.Revision, true
		return
	}
	p.running[r.id], p.m.runs[r.id], p.jobs = r, append(p.m.runs[r.id], r), p.jobs+r.hash()
}

func (p *replayer) endJob(id string) {
	if r := p.running[id]; r != nil {
		r.end, p.jobs = p.a, p.jobs-r.hash()
		delete(p.running, id)
	}
}

// commit checks that the floors still fit, and stores the state after a change.
func (p *replayer) commit(a *ask) {
	if p.grows && a.saved() {
		if a.Path == "/v1/floors" && p.floorsOf(p.everyNode) > p.c.watts {
			p.wrong("C4", "the floors pass the cap")
		}
		for name, circuit := range p.circuits {
			if p.floorsOf(circuit.nodes) > circuit.limit {
				p.wrong("K10", "the floors pass the limit of %s", name)
			}
		}
	}
	if a.saved() && !a.notice() && a.Who != "meter" && !strings.HasPrefix(a.Path, "/v1/tokens") {
		p.c.changed = a.Revision
	}
	var sum uint64
	for name, circuit := range p.circuits {
		if strings.HasPrefix(a.Path, "/v1/circuits") {
			sum += hash(name, circuit.limit, hashNodes(circuit.nodes))
			p.m.circuits.set(p.k, sum)
		}
	}
	p.m.cap.set(p.k, p.c)
	p.m.jobs.set(p.k, p.jobs)
}
