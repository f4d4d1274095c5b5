package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/state"
)

const (
	// offPatience is how long a request to switch nodes off waits for their managers'
	// readings and for its probes, before its client must ask again. It outlasts a takeover.
	offPatience = 2 * time.Second
	// offPause spaces the looks at which of its nodes are heard.
	offPause = 100 * time.Millisecond
	// probeDelay lets managers answer first, so that nodes which they hear need no probes.
	probeDelay = 300 * time.Millisecond
	// maxOffChecks bounds the requests that wait for that.
	maxOffChecks = 16
	// maxNamedHeard bounds the nodes that a refusal names.
	maxNamedHeard = 64
)

// offCheck is a request to switch nodes off that is not yet in the log. Agents that have
// grants talk only to their managers, so the leader must ask those whether they are heard.
type offCheck struct {
	request       state.Request
	done          func(state.Result, error)
	names         []string
	*probing      // nil until the first step after its arrival
	asked, looked clock.Time
}

func (l *leader) submitOff(request state.Request, done func(state.Result, error)) {
	if len(l.root.spell.offChecks) >= maxOffChecks {
		done(state.Result{}, ErrBusy)
		return
	}
	names, _ := hostlist.Expand(request.Nodes) // the state refuses a bad list
	l.root.spell.offChecks = append(l.root.spell.offChecks, &offCheck{request: request, done: done, names: names})
}

// checkOff proposes each request, with the nodes that are heard, as soon as that is known.
func (l *leader) checkOff(now clock.Time) {
	s := l.root.spell
	s.offChecks = slices.DeleteFunc(s.offChecks, func(c *offCheck) bool { return l.decideOff(now, c) })
	l.probes.dropUnwanted(l.hearing.time)
}

// decideOff reports whether it has proposed the request or answered it.
func (l *leader) decideOff(now clock.Time, c *offCheck) bool {
	if c.probing == nil {
		l.beginOff(now, c)
	}
	if c.sent > 0 || now.Sub(c.asked) >= probeDelay {
		l.probes.send(l.hearing.time, c.probing, l.root.out)
	}
	patient := now.Sub(c.asked) < offPatience
	if now.Sub(max(c.asked, c.looked)) < offPause || patient && l.lacksReadings(c) {
		return false
	}
	c.request.Heard, c.looked = l.heardOf(c), now
	switch {
	case c.request.Heard != "" || l.believesSilence(now, c):
		c.decided = true
		l.root.spell.propose(state.Command{Request: &c.request}, c.done)
	case patient:
		l.askForReadings(now, c)
		return false
	default:
		c.done(state.Result{}, ErrListening)
	}
	return true
}

func (l *leader) beginOff(now clock.Time, c *offCheck) {
	c.probing, c.asked = l.probes.of(l.state, &c.request, c.names), now
	c.enclaves = map[string]bool{}
	for _, name := range c.names {
		if n := l.state.Node(name); n != nil && !c.request.Spare {
			c.enclaves[n.Enclave] = true
		}
	}
	c.wanted = l.hearing.time
	l.askForReadings(now, c)
}

func (l *leader) askForReadings(now clock.Time, c *offCheck) {
	for name := range c.enclaves {
		if e := l.byName[name]; e != nil {
			e.wantReadings(now)
		}
	}
}

func (l *leader) lacksReadings(c *offCheck) bool {
	for name := range c.enclaves {
		if e := l.byName[name]; e != nil && e.tenure.readings.whole.At < c.asked {
			return true
		}
	}
	return false
}

// believesSilence reports whether any of the request's machines that runs would have been heard.
// Without it, a request just after a root's start frees the floors of running strays, which
// announce themselves only every 4 s, and their watts are leased to others until they do.
func (l *leader) believesSilence(now clock.Time, c *offCheck) bool {
	if !c.allProbed() {
		return false
	}
	if !l.hearing.longEnough(l.state.Recovering) && slices.ContainsFunc(c.names, l.state.HasFloor) {
		return false
	}
	for name := range c.enclaves {
		if e := l.byName[name]; e != nil && !e.wouldHaveHeard(now, c.asked) {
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
		return t.readings.whole.At >= max(asked, t.inTouch.Add(steady))
	}
	return now.Sub(e.renewed) > lease.Stretch(lease.RootTerm)+firstAnnouncement
}

// heardOf returns a hostlist of some of the request's nodes that a manager or the leader hears.
func (l *leader) heardOf(c *offCheck) string {
	answering := map[string]bool{}
	for name := range c.enclaves {
		if e := l.byName[name]; e != nil && e.tenure.readings.whole.At >= c.asked {
			readings := e.tenure.readings.whole
			for i, r := range readings.Nodes {
				answering[readings.Names[i]] = answering[readings.Names[i]] || r.Answering
			}
		}
	}
	var heard []string
	for _, name := range c.names {
		_, own := l.hearing.recently(speaker{name, false})
		_, stray := l.hearing.recently(speaker{name, true})
		stray = stray || l.hearing.justReleased(name)
		if stray || !c.request.Spare && (own || answering[name]) {
			heard = append(heard, name)
		}
	}
	if len(heard) > maxNamedHeard {
		return hostlist.Compress(heard[:maxNamedHeard]) + ",..."
	}
	return hostlist.Compress(heard)
}
