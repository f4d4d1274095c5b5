package presence

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/state"
)

// `node off` frees floors, so the leader first makes sure that no agent runs on those machines.
// The request then enters the log with the names that were heard, and the state refuses it if there are any.

const (
	// offTimeout is how long a request waits for readings and probes before its client must ask again.
	// It outlasts a takeover.
	offTimeout = 2 * time.Second
	// offLookGap spaces the looks at which of its nodes are heard, each of which visits them all.
	offLookGap = 100 * time.Millisecond
	// probeDelay lets managers answer first, so that nodes which they hear need no probes.
	probeDelay = 300 * time.Millisecond
	// maxNamedHeard bounds the nodes that a refusal names, and so its log entry.
	maxNamedHeard = 64
	// callsAnswered is how long a manager must have been in touch for its nodes to have answered its calls.
	callsAnswered = time.Second
)

// OffCheck is a request to switch nodes off that is not yet in the log.
type OffCheck struct {
	Request       state.Request
	names         []string
	probing       *probing // shared with its retries; nil until the first step after its arrival
	asked, looked clock.Time
}

// CheckOff takes a check a step further. If it is over and the answer is known, its Request names the nodes that are heard.
func (w *Watch) CheckOff(now clock.Time, c *OffCheck) (over, known bool) {
	if c.probing == nil {
		w.beginOff(now, c)
	}
	if c.probing.sent > 0 || now.Sub(c.asked) >= probeDelay {
		w.probes.send(w.Hearing.Now(), c.probing, w.Out)
	}
	mayWait := now.Sub(c.asked) < offTimeout
	tooSoon := now.Sub(max(c.asked, c.looked)) < offLookGap
	if tooSoon || mayWait && w.lacksReadings(now, c) {
		return false, false
	}
	c.Request.Heard, c.looked = w.heardOf(now, c), now
	if c.Request.Heard != "" || w.believesSilence(now, c) {
		c.probing.decided = true // the machines may be powered up just after, so a later request probes anew
		return true, true
	}
	if mayWait {
		w.askForReadings(now, c.probing.enclaves)
	}
	return !mayWait, false
}

func (w *Watch) beginOff(now clock.Time, c *OffCheck) {
	c.names, _ = hostlist.Expand(c.Request.Nodes) // the state refuses a bad list
	c.probing, c.asked = w.probes.of(w.State, &c.Request, c.names), now
	c.probing.enclaves = map[string]bool{}
	for _, name := range c.names {
		if n := w.State.Node(name); n != nil && !c.Request.Spare {
			c.probing.enclaves[n.Enclave] = true
		}
	}
	c.probing.wanted = w.Hearing.Now()
	w.askForReadings(now, c.probing.enclaves)
}

func (w *Watch) lacksReadings(now clock.Time, c *OffCheck) bool {
	for e := range w.enclaves(c.probing.enclaves) {
		if e.Contact(now).Read < c.asked {
			return true
		}
	}
	return false
}

// believesSilence reports whether any of the request's machines that runs would have been heard.
// Without it, a request just after a root's start frees the floors of running strays, which
// announce themselves only every 4 s, and their watts are leased to others until they do.
func (w *Watch) believesSilence(now clock.Time, c *OffCheck) bool {
	if !c.probing.allProbed() {
		return false
	}
	if !w.Hearing.longEnough(w.State.Unconfirmed.Machines) && slices.ContainsFunc(c.names, w.State.HasFloor) {
		return false
	}
	for e := range w.enclaves(c.probing.enclaves) {
		if !e.Contact(now).wouldHaveHeard(now, c.asked) {
			return false
		}
	}
	return true
}

// wouldHaveHeard reports whether the enclave's running nodes show in readings from after a time,
// or else have announced themselves for want of grants. A manager that has just taken over, or
// was paused, shows all as silent until they have answered its calls.
func (c Contact) wouldHaveHeard(now, asked clock.Time) bool {
	if c.InTouch {
		return c.Read >= max(asked, c.Since.Add(callsAnswered))
	}
	// A silent manager may still be serving its nodes, which then announce nothing until its lease has run out.
	return now.Sub(c.Renewed) > lease.Stretch(lease.RootTerm)+firstAnnouncement
}

// heardOf returns a hostlist of some of the request's nodes that a manager or the leader hears.
func (w *Watch) heardOf(now clock.Time, c *OffCheck) string {
	signsOf := w.signsOf(now, c.probing.enclaves, c.asked)
	var heard []string
	for _, name := range c.names {
		if s := signsOf(name); s.stray || w.Hearing.justReleased(name) || s.own && !c.Request.Spare {
			heard = append(heard, name)
		}
	}
	if len(heard) > maxNamedHeard {
		return hostlist.Compress(heard[:maxNamedHeard]) + ",..."
	}
	return hostlist.Compress(heard)
}
