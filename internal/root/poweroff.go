package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/root/state"
)

const (
	// offPatience is how long a request to switch nodes off waits for their managers'
	// readings. It outlasts a takeover.
	offPatience = 2 * time.Second
	// maxOffChecks bounds the requests that wait for that.
	maxOffChecks = 16
	// maxNamedHeard bounds the nodes that a refusal names.
	maxNamedHeard = 64
)

// offCheck is a request to switch nodes off that is not yet in the log. Agents that have
// grants talk only to their managers, so the leader must ask those whether they are heard.
type offCheck struct {
	request  state.Request
	done     func(state.Result, error)
	names    []string
	enclaves map[string]bool // of the nodes; nil until their readings have been asked for
	asked    clock.Time
}

func (l *leader) submitOff(request state.Request, done func(state.Result, error)) {
	if len(l.root.spell.offChecks) >= maxOffChecks {
		done(state.Result{}, ErrBusy)
		return
	}
	names, _ := hostlist.Expand(request.Nodes) // the state refuses a bad list
	l.root.spell.offChecks = append(l.root.spell.offChecks, &offCheck{request: request, done: done, names: names})
}

// checkOff proposes the requests whose readings have come, with the nodes that are heard.
func (l *leader) checkOff(now clock.Time) {
	s := l.root.spell
	s.offChecks = slices.DeleteFunc(s.offChecks, func(c *offCheck) bool {
		if c.enclaves == nil {
			l.askForReadings(now, c)
		}
		if now.Sub(c.asked) < offPatience && l.lacksReadings(c) {
			return false
		}
		c.request.Heard = l.heardOf(now, c)
		s.propose(state.Command{Request: &c.request}, c.done)
		return true
	})
}

func (l *leader) askForReadings(now clock.Time, c *offCheck) {
	c.enclaves, c.asked = map[string]bool{}, now
	if c.request.Spare {
		return
	}
	for _, name := range c.names {
		if n := l.state.Node(name); n != nil && !c.enclaves[n.Enclave] {
			c.enclaves[n.Enclave] = true
			l.byName[n.Enclave].wantReadings(now)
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

// heardOf returns a hostlist of some of the request's nodes that a manager or the leader hears.
func (l *leader) heardOf(now clock.Time, c *offCheck) string {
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
		_, own := l.heard.recently(now, speaker{name, false})
		_, stray := l.heard.recently(now, speaker{name, true})
		if stray || !c.request.Spare && (own || answering[name]) {
			heard = append(heard, name)
		}
	}
	if len(heard) > maxNamedHeard {
		return hostlist.Compress(heard[:maxNamedHeard]) + ",..."
	}
	return hostlist.Compress(heard)
}
