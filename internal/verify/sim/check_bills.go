package sim

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

// billsWithin is how long after its last job a healthy cluster has to have every record.
const billsWithin = 10 * time.Second

// trueMeter is what a node has truly drawn, and when its agent could not know that.
type trueMeter struct {
	marks   []trueMark
	lost    []clock.Time // readings that no agent took, or that were impossibly high
	absurd  []clock.Time // those that were wrong and could be believed
	booted  clock.Time   // when its agent last started
	removed bool         // it has been out of the cluster, where nobody could ask its agent
}

type trueMark struct {
	at     clock.Time
	joules float64 // since the world began
	unseen float64 // the most of that which steps of the demand can hide between a sensor's windows
	demand power.Watts
}

// mark is called at each reading, around each change of the demand, and at each request, which may start or end a job.
func (n *node) mark() {
	const looks = 5 // for steps of the demand
	if n.meter == nil {
		return
	}
	now, last := n.w.now, n.meter.marks[len(n.meter.marks)-1]
	energy, _ := n.device.Energy(last.at, now)
	if n.real != nil {
		energy = n.real.energy(last.at, now)
	}
	next := trueMark{now, last.joules + float64(energy)/1e9, last.unseen, last.demand}
	for i := clock.Time(1); i <= looks && n.sheet.Window < n.sheet.Sample; i++ {
		demand := n.device.Demand(last.at + (now-last.at)*i/looks)
		next.unseen += math.Abs(float64(demand-next.demand)) * (n.sheet.Sample - n.sheet.Window).Seconds()
		next.demand = demand
	}
	n.meter.marks = append(n.meter.marks, next)
}

// markHold counts the step in the draw as a hold begins or ends, which a sensor's windows can hide like one of the demand.
func (n *node) markHold(limit power.Watts) {
	if n.mark(); n.meter == nil {
		return
	}
	under := func(held power.Watts) power.Watts { return min(n.demand(), cmp.Or(held, n.setting.At(n.now()))) }
	step := math.Abs(float64(under(limit) - under(n.held)))
	n.meter.marks[len(n.meter.marks)-1].unseen += step * max(n.sheet.Sample-n.sheet.Window, 0).Seconds()
}

func (n *node) noteReading() {
	m := n.meter
	if m == nil {
		return
	}
	lost := n.flaws.stuck || !n.running() || n.flaws.absurd != nil && n.flaws.absurd.Draw > n.sheet.Max
	if lost || n.real != nil && !n.real.sound() { // a guard that has been harmed lately may or may not pass it on
		m.lost = append(m.lost, n.w.now)
	}
	if !lost && n.flaws.absurd != nil {
		m.absurd = append(m.absurd, n.w.now)
	}
	n.mark()
}

// at returns the first mark from a time on.
func (m *trueMeter) at(t clock.Time) trueMark {
	i, _ := slices.BinarySearchFunc(m.marks, t, func(mark trueMark, t clock.Time) int { return cmp.Compare(mark.at, t) })
	return m.marks[min(i, len(m.marks)-1)]
}

// trueStay is the time for which the log gave a job a node.
type trueStay struct {
	job         joblog.Key
	node        *node
	from, until clock.Time
	ended       uint64 // the revision
}

// followJobs notes the stays that an entry begins and ends.
func (c *checker) followJobs() {
	at := clock.Time(time.UnixMilli(cmp.Or(c.state.JobChanges().At, c.state.LastAsked())).Sub(firstWallTime))
	for _, n := range c.world.nodes {
		n.meter.removed = n.meter.removed || c.state.Node(n.name) == nil && len(c.stays) > 0
	}
	running := map[trueStay]bool{}
	for j := range c.state.Jobs() {
		for saved := range j.AllNodes() {
			running[trueStay{job: joblog.Key{ID: j.Name, Started: j.At}, node: c.world.nodes[slices.Index(c.layout.nodes, saved.Name)]}] = true
		}
	}
	for i, s := range c.stays {
		if key := (trueStay{job: s.job, node: s.node}); running[key] {
			delete(running, key)
		} else if s.until == clock.Never {
			c.stays[i].until, c.stays[i].ended = max(at, s.from), c.state.Revision
		} else if slices.ContainsFunc(c.state.JobChanges().Jobs, func(j *state.Job) bool { return j.Name == s.job.ID && c.state.Job(j.Name) == nil }) {
			c.stays[i].until = min(s.until, max(at, s.from)) // the job had ended before it lost the node
		}
	}
	for _, s := range slices.SortedFunc(maps.Keys(running), func(a, b trueStay) int { return a.node.number - b.node.number }) {
		c.stays = append(c.stays, trueStay{s.job, s.node, at, clock.Never, math.MaxUint64})
	}
}

// bill is what a job's record should say.
type bill struct {
	joules, whole float64 // its share of its nodes' energy, and all of it
	allowed       float64 // joules either way
	millis        int64   // on all its nodes
	forgotten     bool    // a leader has not known of its end, or that of a job that shared a node
	shared        bool
	lost, absurd  bool // some of its readings were
}

func (c *checker) billOf(job joblog.Key) (b bill) {
	for _, s := range c.stays {
		if s.job != job {
			continue
		}
		m, sheet := s.node.meter, s.node.sheet
		reading := max(sheet.Sample, sheet.Window)
		near := func(t clock.Time) bool { return s.from.Add(-2*reading) <= t && t <= s.until.Add(2*reading) }
		b.lost = b.lost || m.booted > s.from.Add(-2*reading) || slices.ContainsFunc(m.lost, near) || m.removed
		b.absurd = b.absurd || slices.ContainsFunc(m.absurd, near)
		b.millis += s.until.Sub(s.from).Milliseconds()
		for _, other := range c.stays {
			if other == s || other.node == s.node && other.from < s.until && s.from < other.until {
				b.shared = b.shared || other != s
				b.forgotten = b.forgotten || slices.ContainsFunc(c.roots, func(r *rootProcess) bool { return other.ended <= r.ledWithout })
			}
		}
		whole := m.at(s.until).joules - m.at(s.from).joules
		b.joules, b.whole = b.joules+c.shareOf(s), b.whole+whole
		b.allowed += whole*(0.01+sheet.Bias) + max(m.at(s.until).unseen-m.at(s.from.Add(time.Millisecond)).unseen, 0)
		if s.until.Sub(s.from) < 100*reading {
			b.allowed += 2 * reading.Seconds() * float64(sheet.Max)
		}
	}
	return b
}

// shareOf divides a node's energy equally among the jobs that have it.
func (c *checker) shareOf(own trueStay) (joules float64) {
	for at := own.from; at < own.until; {
		jobs, next := 0.0, own.until
		for _, s := range c.stays {
			if s.node == own.node && s.from > at {
				next = min(next, s.from)
			} else if s.node == own.node && s.until > at {
				jobs, next = jobs+1, min(next, s.until)
			}
		}
		joules, at = joules+(own.node.meter.at(next).joules-own.node.meter.at(at).joules)/jobs, next
	}
	return joules
}

// demandBills ends the jobs of a healed world, and holds their records to what their nodes truly drew.
func (s *storm) demandBills() {
	if s.failure != nil || len(s.stays) == 0 {
		return
	}
	s.ask(state.Request{Kind: state.ReconcileJobs})
	s.run(3 * time.Second)
	if !s.await(billsWithin, func() bool { s.run(time.Second); return s.wrongBill() == "" }) {
		s.fail("bills", "%s", s.wrongBill())
	}
}

// wrongBill names a record that is wrong, if any is. Where machines were changed or the roots restored, the truth is not known.
func (s *storm) wrongBill() string {
	best := s.bestRecords()
	for _, root := range s.roots {
		for _, r := range root.archive {
			b := s.billOf(r.Key)
			if r.Measured > r.Sums.Had || r.Measured > int64(r.Nodes)*(r.Ended-r.Started) {
				return describeBill("is longer than its run", r, b)
			}
			if !s.rearranged && !b.absurd && float64(r.Sums.Joules) > b.whole+b.allowed {
				return describeBill("has had more than all its nodes' energy", r, b)
			}
		}
	}
	for _, stay := range s.stays {
		r, b := best[stay.job], s.billOf(stay.job)
		r.Key = stay.job
		switch off := float64(r.Sums.Joules) - b.joules; {
		case s.rearranged, b.forgotten && (b.shared || r.Measured != b.millis):
		case r.Sums.Had != b.millis:
			return describeBill("is missing, or has the wrong times", r, b)
		case r.Sums.Gap > 0 && !b.lost:
			return describeBill("has a gap where no reading was lost", r, b)
		case b.absurd:
		case off > b.allowed || r.Sums.Gap == 0 && math.Abs(off) > b.allowed:
			return describeBill("has the wrong energy", r, b)
		}
	}
	return ""
}
