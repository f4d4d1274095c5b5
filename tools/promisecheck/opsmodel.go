package main

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"sort"
	"strconv"
	"strings"
)

// register is one value after each number of settled changes.
type register[T comparable] struct {
	from   []int
	values []T
}

func (r *register[T]) set(k int, v T) {
	if len(r.values) == 0 || r.now() != v {
		r.from, r.values = append(r.from, k), append(r.values, v)
	}
}
func (r *register[T]) now() T     { return r.values[len(r.values)-1] }
func (r *register[T]) at(k int) T { return r.values[sort.SearchInts(r.from, k+1)-1] }

type modelNode struct {
	floor, max int64
	class      string // on, off or gone
	enclave    string // empty if the root chose it
}

type modelCap struct {
	watts   int64
	changed uint64
}

type modelCircuit struct {
	nodes []int
	limit int64
}

// modelRun is a job from one start to one end.
type modelRun struct {
	id, account, priority string
	pinned, repeated      bool
	nodes                 []int
	share                 body // nil if it gave none
	minW, maxW            int64
	start, end            *ask
	started               uint64 // as far as a list's as_of is concerned
	startAgo, endAgo      int64  // how long before a list that found or ended it, by that list's word
	owed                  bool   // it surely began after the list before, so its start must be moved back
}

// model is what a single server that took the changes in the order of their revisions would hold.
type model struct {
	settled        []*ask
	cap            register[modelCap]
	load           register[int64]
	nodes          []register[modelNode]
	jobs, circuits register[uint64] // sums of hashes
	runs           map[string][]*modelRun
	was            map[*ask]int64
}

func hash(a ...any) uint64 { f := fnv.New64a(); fmt.Fprint(f, a...); return f.Sum64() }

func hashNodes(nodes []int) (sum uint64) {
	for _, n := range nodes {
		x := uint64(n+1) * 0x9e3779b97f4a7c15
		sum += x ^ x>>29
	}
	return sum
}

func (r *modelRun) hash() uint64 {
	return hash(r.id, r.account, r.priority, r.pinned, r.minW, r.maxW, hashNodes(r.nodes))
}

// replay checks each answer against the model, which it returns.
func (o *ops) replay() *model {
	m := &model{nodes: make([]register[modelNode], o.nodeCount()), runs: map[string][]*modelRun{}, was: map[*ask]int64{}}
	m.settled = o.settledAsks()
	for n := range m.nodes {
		m.nodes[n].set(0, modelNode{minW, maxW, "on", ""})
	}
	m.cap.set(0, modelCap{o.firstCap, o.firstRev})
	m.load.set(0, 0)
	m.jobs.set(0, 0)
	m.circuits.set(0, 0)
	p := &replayer{ops: o, m: m, circuits: map[string]modelCircuit{}, running: map[string]*modelRun{}, ended: map[string]uint64{},
		tokens: map[string]bool{"admin": true}, everyNode: expand(nodeList(0, o.nodeCount()))}
	var latest *ask
	for i, a := range m.settled {
		p.a, p.k, p.c, p.jobs, p.grows = a, i+1, m.cap.now(), m.jobs.now(), false
		if i > 0 && m.settled[i-1].Revision == a.Revision || latest != nil && a.Got < latest.Sent {
			p.wrong("S2", "that is out of order")
		}
		if latest == nil || a.Sent > latest.Sent {
			latest = a
		}
		if p.admits(a) {
			p.applyToMachine(a)
			p.applyToNodes(a)
			p.applyToCircuits(a)
			p.applyToJobs(a)
			p.commit(a)
		}
	}
	return m
}

// settledAsks returns the changes that have revisions, in their order.
func (o *ops) settledAsks() (settled []*ask) {
	for _, a := range o.asks {
		if a.Revision != 0 {
			settled = append(settled, a)
		} else if a.Status == 0 || a.Status == 400 {
			o.broke("hang", "%s %s %.100s got %d after %d tries", a.Tag, a.Path, fmt.Sprint(a.Body), a.Status, a.Tries)
		}
	}
	// A guest's token may end before it can learn of its change. The history then tells.
	for _, e := range o.finalHistory() {
		if i, err := strconv.Atoi(strings.TrimPrefix(e.Reason, "a")); err == nil && o.asks[i].Revision == 0 && o.asks[i].Unknown && o.asks[i].Status != 403 {
			a := o.asks[i]
			a.Revision, a.Status, a.Got, a.Cause = e.Revision, map[bool]int{true: 200, false: 409}[e.Refusal == ""], never, "?"
			settled = append(settled, a)
		}
	}
	slices.SortFunc(settled, func(a, b *ask) int { return cmp.Compare(a.Revision, b.Revision) })
	return settled
}

func (o *ops) finalHistory() []entryView {
	list, _ := o.looks[len(o.looks)-1].Answer.(*[]entryView)
	if list == nil {
		return nil
	}
	return *list
}

// fitting returns a test of whether an answer shows the state after k changes, or nil if the model cannot tell.
func (o *ops) fitting(m *model, l *look, detail *string) (fits func(k int) bool) {
	switch v := l.Answer.(type) {
	case *capView:
		fits = func(k int) bool { return m.cap.at(k) == modelCap{v.CapW, v.Revision} }
	case *statusView:
		fits = func(k int) bool { return m.cap.at(k) == modelCap{v.CapW, v.Revision} }
	case *loadsView:
		fits = func(k int) bool { return m.load.at(k) == v.Loads[0].ReadingW }
	case *backupView:
		fits = func(k int) bool { return k == len(m.settled) || m.settled[k].Revision > v.Revision }
	case *jobsView:
		var sum uint64
		for _, j := range v.Jobs {
			sum += (&modelRun{id: j.ID, account: j.Account, priority: j.Priority, pinned: j.Pinned, minW: j.MinW, maxW: j.MaxW, nodes: expand(j.Members)}).hash()
		}
		fits = func(k int) bool { return m.jobs.at(k) == sum }
	case *circuitsView:
		var sum uint64
		for _, c := range v.Circuits {
			sum += hash(c.Name, c.LimitW, hashNodes(expand(c.Members)))
		}
		fits = func(k int) bool { return m.circuits.at(k) == sum }
	case *[]floorView:
		fits = func(k int) bool {
			return !slices.ContainsFunc(*v, func(f floorView) bool {
				return slices.ContainsFunc(expand(f.Nodes), func(n int) bool { s := m.nodes[n].at(k); return s.class == "on" && s.floor != f.FloorW })
			})
		}
	case *[]nodeView:
		fits = func(k int) bool {
			for _, n := range *v {
				want, got := m.nodes[expand(n.Name)[0]].at(k), modelNode{n.FloorW, n.MaxW, "on", cmp.Or(n.MovingTo, n.Enclave)}
				switch {
				case n.State == "off" || n.MovingTo == "(off)":
					got.class = "off"
				case n.State == "removed" || n.State == "unknown" || n.MovingTo == "(removal)":
					got = want
					got.class = "gone"
				}
				if want.enclave == "" || o.followJobs {
					got.enclave = want.enclave
				}
				if got != want {
					*detail = cmp.Or(*detail, fmt.Sprintf("; %s is %+v, and should be %+v", n.Name, got, want))
					return false
				}
			}
			return true
		}
	}
	return fits
}

// checkRestored: a restored backup has exactly the changes up to its revision, and all its records.
func (o *ops) checkRestored(m *model) {
	for _, l := range o.restored {
		held, detail := o.restored[0].Answer.(*backupView), ""
		k := sort.Search(len(m.settled), func(i int) bool { return m.settled[i].Revision > held.Revision })
		fits := o.fitting(m, l, &detail)
		switch v := l.Answer.(type) {
		case *[]entryView:
			fits = func(k int) bool {
				return !slices.ContainsFunc(m.settled[:k], func(a *ask) bool {
					return !a.notice() && a.Who != "meter" && !slices.ContainsFunc(*v, func(e entryView) bool { return e.Reason == a.Tag })
				})
			}
		case *usageView:
			runs := 0
			for _, row := range v.Rows {
				runs += row.Runs
			}
			fits = func(int) bool { return runs >= held.Records }
		}
		for fits != nil && !fits(k) && k < len(m.settled) && m.cap.at(k+1).changed <= held.Revision { // notices and readings may follow that revision
			k++
		}
		if fits != nil && !fits(k) {
			o.broke("O1", "after a restore of revision %d, %s does not show that state%s", held.Revision, l.Path, detail)
		}
	}
}

// checkReads: each read shows a state between the calls that ended before it and those that began after it.
func (o *ops) checkReads(m *model) {
	slices.SortStableFunc(o.looks, func(a, b *look) int { return cmp.Compare(a.Sent, b.Sent) })
	earliestGot, latestSent := make([]int64, len(m.settled)+1), make([]int64, len(m.settled))
	earliestGot[len(m.settled)] = never
	for i := len(m.settled) - 1; i >= 0; i-- {
		earliestGot[i] = min(earliestGot[i+1], m.settled[i].Got)
	}
	for i, a := range m.settled {
		latestSent[i] = max(a.Sent, latestSent[max(i-1, 0)])
	}
	type shown struct {
		got   int64
		state int
	}
	var open []shown
	floor, judged := 0, 0
	for _, l := range o.looks {
		open = slices.DeleteFunc(open, func(s shown) bool {
			if s.got < l.Sent {
				floor = max(floor, s.state)
			}
			return s.got < l.Sent
		})
		lo := max(floor, sort.Search(len(earliestGot), func(i int) bool { return earliestGot[i] >= l.Sent }))
		hi := sort.Search(len(latestSent), func(i int) bool { return latestSent[i] > l.Got })
		detail := ""
		fits := o.fitting(m, l, &detail)
		if fits == nil || l.Status != 200 {
			continue
		}
		k := lo
		for k <= hi && !fits(k) {
			k++
		}
		if judged++; k > hi {
			o.broke("S2", "%s from root %d, t=%.3f to %.3f, fits none of the states %d to %d%s", l.Path, l.Root, o.at(l.Sent), o.at(l.Got), lo, hi, detail)
		} else {
			open = append(open, shown{l.Got, k})
		}
	}
	fmt.Printf("reads: %d, %d of them placed in the order of %d settled changes\n", len(o.looks), judged, len(m.settled))
}

// checkHistory: each operator's request is there once, with its actor, time, outcome and what it replaced.
func (o *ops) checkHistory(m *model, history []entryView) {
	byTag, byRevision, oldest, requests := map[string][]entryView{}, map[uint64]*ask{}, uint64(0), 0
	events := map[string]int{}
	for _, e := range history {
		if byTag[e.Reason] = append(byTag[e.Reason], e); e.Actor == "the cluster" {
			events[e.Action]++
		} else if requests++; requests == 19000 {
			oldest = e.Revision
		}
	}
	outcomes := map[string]int{}
	for _, a := range m.settled {
		byRevision[a.Revision] = a
		outcomes[cmp.Or(a.Cause, "saved")]++
	}
	for _, a := range o.asks {
		list := byTag[a.Tag]
		if a.notice() || a.Who == "meter" && a.Status != 403 || a.Status == 401 && a.Revision == 0 {
			if len(list) > 0 {
				o.broke("P8", "%s %s, which got %d, is in the history", a.Tag, a.Path, a.Status)
			}
			continue
		}
		if a.Revision <= oldest {
			continue
		}
		if len(list) != 1 || list[0].Revision != a.Revision || list[0].Actor != a.Who || (list[0].Refusal == "") != a.saved() || !list[0].agrees(a.Progress) || a.Progress.Missed && !strings.HasPrefix(a.Path, "/v1/limits") {
			o.broke("P6", "%s %s by %s got %d at revision %d and %+v, and the history has %+v", a.Tag, a.Path, a.Who, a.Status, a.Revision, a.Progress, list)
			continue
		}
		o.checkEntry(m, a, list[0])
		if by := a.Progress.ReplacedBy; by != 0 && !strings.HasPrefix(a.Path, "/v1/limits") {
			if outcomes["replaced"]++; by <= a.Revision || byRevision[by] == nil || !byRevision[by].saved() {
				o.broke("C8", "%s (revision %d) is said to be replaced by %d, which is no later change", a.Tag, a.Revision, by)
			}
		}
	}
	fmt.Printf("changes: %d %v; history: %d entries, %v\n", len(o.asks), outcomes, len(history), events)
}

// checkEntry holds an entry to the time of its change, and to what that replaced.
func (o *ops) checkEntry(m *model, a *ask, e entryView) {
	if t := o.uptime(e.Time); t < a.Sent-150*ms || t > a.Got+150*ms {
		o.broke("P6", "%s took from t=%.3f to %.3f, and is dated %.3f", a.Tag, o.at(a.Sent), o.at(a.Got), o.at(t))
	}
	if was, has := m.was[a]; has && a.saved() {
		var number float64
		scan(strings.TrimRight(e.Was, "kMW"), &number)
		if unit := map[string]float64{"W": 1, "kW": 1e3, "MW": 1e6}[strings.TrimLeft(e.Was, "0123456789.")]; int64(number*unit+0.5) != was {
			o.broke("P6", "%s replaced %d W, and the history says %q", a.Tag, was, e.Was)
		}
	}
}
