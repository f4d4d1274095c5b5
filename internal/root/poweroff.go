package root

import (
	"iter"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/presence"
	"wattlease/internal/root/state"
)

// `node off` frees floors, so the leader first makes sure that no agent runs on those machines. It has
// three sources: managers' readings, for agents that have grants; announcements, for those that
// have none; and probes, in case those were lost. Package presence has the last two. The request then enters the log with the names
// that were heard, and the state refuses it if there are any.

const (
	// offTimeout is how long a request waits for readings and probes before its client must ask again.
	// It outlasts a takeover.
	offTimeout = 2 * time.Second
	// offLookGap spaces the looks at which of its nodes are heard, each of which visits them all.
	offLookGap = 100 * time.Millisecond
	// probeDelay lets managers answer first, so that nodes which they hear need no probes.
	probeDelay = 300 * time.Millisecond
	// maxOffChecks bounds the requests that wait, and so the work of each step.
	maxOffChecks = 16
	// maxNamedHeard bounds the nodes that a refusal names, and so its log entry.
	maxNamedHeard = 64
	// callsAnswered is how long a manager must have been in touch for its nodes to have answered its calls.
	callsAnswered = time.Second
)

// offCheck is a request to switch nodes off that is not yet in the log.
type offCheck struct {
	request       state.Request
	done          func(state.Result, error)
	late          func() error // as in SubmitUnless
	names         []string
	probing       *presence.Probing // shared with its retries; nil until the first step after its arrival
	asked, looked clock.Time
}

func (l *leader) submitOff(late func() error, request state.Request, done func(state.Result, error)) {
	if len(l.root.leadership.offChecks) >= maxOffChecks {
		done(state.Result{}, ErrBusy)
		return
	}
	names, _ := hostlist.Expand(request.Nodes) // the state refuses a bad list
	l.root.leadership.offChecks = append(l.root.leadership.offChecks, &offCheck{request: request, done: done, late: late, names: names})
}

// checkOff proposes each request, with the nodes that are heard, as soon as that is known.
func (l *leader) checkOff(now clock.Time) {
	s := l.root.leadership
	s.offChecks = slices.DeleteFunc(s.offChecks, func(c *offCheck) bool { return l.decideOff(now, c) })
	l.agents.DropUnwantedProbings()
}

// decideOff reports whether it has proposed the request or answered it.
func (l *leader) decideOff(now clock.Time, c *offCheck) bool {
	if c.probing == nil {
		l.beginOff(now, c)
	}
	if c.probing.Begun() || now.Sub(c.asked) >= probeDelay {
		l.agents.Ask(c.probing)
	}
	mayWait := now.Sub(c.asked) < offTimeout
	tooSoon := now.Sub(max(c.asked, c.looked)) < offLookGap
	if tooSoon || mayWait && l.lacksReadings(c) {
		return false
	}
	answering := l.answeringOf(c)
	c.request.Heard, c.request.Succeeded, c.looked = l.heardOf(c, answering), l.succeededOf(c, answering), now
	switch late := c.late(); {
	case late != nil:
		c.done(state.Result{}, late)
	case c.request.Heard != "" || l.believesSilence(now, c):
		c.probing.Decide()
		l.root.leadership.propose(state.Command{Request: &c.request}, c.done)
	case mayWait:
		l.askForReadings(now, c)
		return false
	default:
		c.done(state.Result{}, ErrListening)
	}
	return true
}

func (l *leader) beginOff(now clock.Time, c *offCheck) {
	c.probing, c.asked = l.agents.ProbingOf(&c.request, c.names), now
	c.probing.Enclaves = map[string]bool{}
	for _, name := range c.names {
		if n := l.state.Node(name); n != nil && (!l.sparesOwn(c, name) || l.state.CoversStray(n)) {
			c.probing.Enclaves[n.Enclave] = true
		}
	}
	l.askForReadings(now, c)
}

// enclavesOf yields the enclaves of a request's nodes, in no fixed order.
func (l *leader) enclavesOf(c *offCheck) iter.Seq[*enclave] {
	return func(yield func(*enclave) bool) {
		for name := range c.probing.Enclaves {
			if e := l.byName[name]; e != nil && !yield(e) {
				return
			}
		}
	}
}

func (l *leader) askForReadings(now clock.Time, c *offCheck) {
	for e := range l.enclavesOf(c) {
		e.wantReadings(now)
	}
}

func (l *leader) lacksReadings(c *offCheck) bool {
	for e := range l.enclavesOf(c) {
		if e.tenure.readings.rollCall.At < c.asked {
			return true
		}
	}
	return false
}

// believesSilence reports whether any of the request's machines that runs would have been heard.
// Without it, a request just after a root's start frees the floors of running strays, which
// announce themselves only every 4 s, and their watts are leased to others until they do.
func (l *leader) believesSilence(now clock.Time, c *offCheck) bool {
	if !c.probing.AllProbed() {
		return false
	}
	if !c.request.Spare && slices.ContainsFunc(c.names, l.agents.MayYetBeOverheard) {
		return false
	}
	if !l.agents.LongEnough() && slices.ContainsFunc(c.names, l.state.HasFloor) {
		return false
	}
	for e := range l.enclavesOf(c) {
		if !e.wouldHaveHeard(now, c.asked) {
			return false
		}
	}
	return true
}

// wouldHaveHeard reports whether the enclave's running nodes show in readings from after a time,
// or else have announced themselves for want of grants. A manager that has just taken over, or
// was paused, shows all as silent until they have answered its calls.
func (e *enclave) wouldHaveHeard(now, asked clock.Time) bool {
	t := &e.tenure
	if e.heardLately(now) {
		return t.readings.rollCall.At >= max(asked, t.inTouch.Add(callsAnswered))
	}
	// A silent manager may still be serving its nodes, which then announce nothing until its lease has run out.
	return now.Sub(e.lease.Renewed()) > lease.Stretch(lease.RootTerm)+presence.FirstAnnouncement
}

// answeringOf returns the nodes that their managers have heard since the request came.
func (l *leader) answeringOf(c *offCheck) map[string]bool {
	answering := map[string]bool{}
	for e := range l.enclavesOf(c) {
		if readings := e.tenure.readings.rollCall; readings.At >= c.asked {
			for i, r := range readings.Nodes {
				answering[readings.Names[i]] = answering[readings.Names[i]] || r.Heard()
			}
		}
	}
	return answering
}

// heardOf returns a hostlist of some of the request's nodes that a manager or the leader hears.
func (l *leader) heardOf(c *offCheck, answering map[string]bool) string {
	var heard []string
	for _, name := range c.names {
		if answering[name] && !l.sparesOwn(c, name) || l.announces(c, name) {
			heard = append(heard, name)
		}
	}
	if len(heard) > maxNamedHeard {
		return hostlist.Compress(heard[:maxNamedHeard]) + ",..."
	}
	return hostlist.Compress(heard)
}

// sparesOwn reports whether the request leaves out the machine that has a node's lease. `--spare` does, unless that one only holds up its successor.
func (l *leader) sparesOwn(c *offCheck, name string) bool {
	return c.request.Spare && !l.state.HoldsUpSuccessor(l.state.Node(name))
}

// announces reports whether the leader hears a machine that the request says is down.
func (l *leader) announces(c *offCheck, name string) bool {
	n := l.state.Node(name)
	// A successor that answers no probe may be the very machine that was powered down, and the other may only hang.
	successorRuns := c.request.Spare && l.state.HoldsUpSuccessor(n) && (!c.probing.AllProbed() || l.agents.HeardSuccessorSince(n, c.probing.Began))
	if successorRuns {
		return l.agents.HearsOwn(name) || l.agents.HearsSeveralStrays(name)
	}
	return l.agents.Runs(name, c.request.Spare)
}

// succeededOf returns the request's Succeeded.
func (l *leader) succeededOf(c *offCheck, answering map[string]bool) string {
	var names []string
	for _, name := range c.names {
		n := l.state.Node(name)
		waits := l.state.HoldsUpSuccessor(n) && l.agents.HeardSuccessorSince(n, c.probing.Began)
		if c.request.Spare && (waits || l.state.CoversStray(n) && answering[name]) {
			names = append(names, name)
		}
	}
	return hostlist.Compress(names)
}
