package manager

import (
	"cmp"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// A node whose job is in a dip reads the same whether or not its device obeys, and no wait outlasts every dip. So a lowering brings
// a spot check on each node that has drawn more than its setting, and has not been seen held back since. The node is set
// a little under its present draw until its sensor agrees. A device that ignores this is overdrawn like any other.

const (
	// checkPart is the part of its draw that a node gives up, beyond its sensor's doubt. Less would pass for a sound device's overshoot.
	checkPart = 25
	// A device that settles in quickSettle or more is not checked, since its job's other nodes would wait for seconds.
	quickSettle = 500 * time.Millisecond
	// checkReadings is for how many readings a check waits once the cut has settled. One is enough, unless it is lost or falls in a dip.
	checkReadings = 3
)

// spotCheck is a manager's test of whether one device obeys.
type spotCheck struct {
	peak   power.Watts // the most that the node is taken to have drawn since it was last seen held back
	dipped bool        // its newest reading is under the setting that it had then
	most   power.Watts // that it draws, by that reading
	under  power.Watts // a setting which that reading is clearly above

	// These are zero unless a check is under way.
	setting power.Watts
	renewal uint64 // the first after its lowering
	until   clock.Time
}

// spotChecks is an enclave's part in them.
type spotChecks struct {
	told    bool       // the newest offer tells of a lowering
	heard   clock.Time // when one last did; 0 for never
	began   clock.Time // when they began to
	renewal uint64     // the first after that
	open    int        // how many are under way
}

func (e *enclave) hearOfLowering(now clock.Time, told bool) {
	c := &e.checks
	if told && (!c.told || now.Sub(c.began) > 2*lease.NodeRenewal) { // or a stream of lowerings would keep its first waiting
		c.began, c.renewal = now, e.manager.renewals.Next()
		e.listAll()
	}
	if c.told = told; told {
		c.heard = now
	}
}

// hearForSpotCheck takes in a report.
func (n *member) hearForSpotCheck(now clock.Time, r *wire.Report) {
	c, s := &n.check, &r.Sensed
	doubt := s.Error + s.Doubt
	c.peak = cmp.Or(c.peak, n.Range.Max) // It may have drawn that under another manager.
	c.peak, c.most, c.under = max(c.peak, s.Draw-doubt), s.Draw+doubt, s.Draw-s.Draw/checkPart-4*doubt
	c.dipped = !s.AtBound
	heldBack := s.AtBound && s.Unsteady == 0 && s.Draw-doubt <= s.Bound
	if heldBack {
		c.peak = s.Draw - doubt
	}
	if heldBack && c.setting != 0 && s.Bound <= c.setting {
		n.endSpotCheck()
	} else if n.sharing && n.beginSpotCheck(now) {
		n.wake()
	}
}

// beginSpotCheck does so if a dip may hide the device. It never deepens a check,
// goes under a floor or a job's minimum, nor moves a draw that a ramp binds.
func (n *member) beginSpotCheck(now clock.Time) (begun bool) {
	c, e := &n.check, n.enclave
	showing := n.settling() + n.Timing.Window // a dip that comes later than this and a reading has hidden nothing
	if e.checks.heard == 0 || now.Sub(e.checks.heard) > showing+n.Timing.Sample || e.ramped() || c.setting != 0 || n.Timing.Settle >= quickSettle {
		return false
	}
	setting := n.Floor + n.share()
	least, _ := n.JobRange.Above(n.Floor, n.lease.Most())
	if hidden := c.dipped && c.most < setting && setting < c.peak; !hidden || c.under < n.Floor+least {
		return false
	}
	c.renewal = e.checks.renewal
	e.checks.open++
	c.setting, c.until = c.under, now.Add(showing+checkReadings*n.Timing.Sample+silence)
	e.awaitSince(c.renewal) // the summary that frees its cut must say so
	return true
}

func (n *member) endSpotCheck() {
	e, c := n.enclave, &n.check
	c.setting, c.renewal, c.until = 0, 0, 0
	e.checks.open--
	e.urgent = e.urgent || e.proving && e.checks.open == 0
	n.wake()
}

func (e *enclave) awaitSince(renewal uint64) { e.unproven = min(cmp.Or(e.unproven, renewal), renewal) }

// awaitSpotChecks follows gatherEvidence, and does the same for the checks.
func (e *enclave) awaitSpotChecks(now clock.Time) {
	for _, n := range e.members {
		if e.checks.open == 0 {
			return
		}
		switch c := &n.check; {
		case c.setting == 0:
		case now >= c.until:
			n.endSpotCheck()
		default:
			e.awaitSince(c.renewal)
		}
	}
}
