package wire

import (
	"cmp"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
)

// Tenure names one manager's charge of one enclave.
type Tenure struct {
	Session
	Enclave string
	Fence   lease.Fence
}

func (t *Tenure) fields(c *codec) {
	t.Session.fields(c)
	c.name(&t.Enclave)
	c.fence(&t.Fence)
}

// Renewal names one Summary.
type Renewal struct {
	Number uint64     // rises across all of a session's enclaves
	Sent   clock.Time // on the manager's clock
}

func (r *Renewal) fields(c *codec) {
	number(c, &r.Number)
	number(c, &r.Sent)
}

// Summary renews an enclave's lease and says what its nodes want. Each use counts by itself, so it may
// leave out parts that have not changed. If its uses do not fit one message, several carry the same renewal.
type Summary struct {
	Tenure
	Renewal Renewal
	Urgent  bool        // something waits for this renewal to be confirmed
	Lossy   bool        // many of its grants are being lost
	Deaf    bool        // its nodes have stopped answering pings; only a manager that is far from the roots or short of CPU looks for that
	Within  bool        // its Uses have StuckWithin, as those of 0.6.0 do not
	Leader  lease.Fence // with Seen, names the newest Offer received
	Seen    uint64
	Roster  uint64 // version of the newest whole roster received
	Totals  Totals
	Uses    []Use
	Fallen  power.Watts // under a ramp: all the headroom that leases had when they ran out, or that higher floors have replaced, in this tenure
	Shed    power.Watts // under a ramp: all that its nodes' demand has fallen by, in this tenure

	Unproven uint64 // the first renewal after the oldest cut that a sensor has yet to show; 0 for none

	Uncovered power.Watts // under a ramp: all that its nodes drew of the watts that their floors were lowered by, in this tenure
	Leaving   power.Watts // under a ramp: the headroom that its leaving nodes want, which Uses leave out
	Unheard   Unheard
	Allowance Allowance // from the last Offer that confirmed a renewal, for the next leader; zero if that is long ago

	Drawn  power.Watts // under a ramp: what its nodes draw above their floors
	Dipped uint32      // under a ramp: the nodes that have yet to regain a dip at the ramp's rate

	OffRamp power.Watts // under a ramp: the stuck watts that were being cut, and that their nodes did not draw
}

// Route implements Message.
func (m *Summary) Route() Route { return m.up(KindSummary) }

// summaryHead codes a Summary's first fields. A hall sends only those, since the rest are all of ramps.
type summaryHead Summary

func (m *summaryHead) fields(c *codec) {
	m.Tenure.fields(c)
	m.Renewal.fields(c)
	c.flags(&m.Urgent, &m.Lossy, &m.Deaf, &m.Within)
	c.fence(&m.Leader)
	number(c, &m.Seen)
	number(c, &m.Roster)
	c.watts(&m.Totals.Setting)
	c.watts(&m.Totals.Draw)
	c.watts(&m.Totals.Want)
	number(c, &m.Totals.Answering)
	number(c, &m.Totals.Throttled)
	number(c, &m.Totals.Departing)
	c.watts(&m.Totals.Unmeasured)
	c.watts(&m.Totals.Excess)
	list(c, &m.Uses)
	c.runningSum(&m.Fallen)
	c.runningSum(&m.Shed)
	c.watts(&m.Totals.Floors)
	c.runningSum(&m.Unheard.Fallen)
	c.runningSum(&m.Uncovered)
	number(c, &m.Unproven)
}

func (m *Summary) fields(c *codec) {
	(*summaryHead)(m).fields(c)
	c.watts(&m.Leaving)
	c.runningSum(&m.Unheard.Uncovered)
	m.Allowance.fields(c)
	c.watts(&m.Drawn)
	number(c, &m.Dipped)
	c.watts(&m.OffRamp)
	number(c, &m.Totals.FailedSensors)
}

// Unheard has the parts of a Summary's sums that no leader is known to have followed.
type Unheard struct{ Fallen, Uncovered power.Watts }

// Allowance is the state of a leader's ramp. Managers keep it, as it also changes between entries of the log.
type Allowance struct {
	Leader    uint64      // the revision of that leader's fence
	Seq       uint64      // of the Offer
	Headroom  power.Watts // that the whole machine may have
	InTransit power.Watts // that is kept for now, even if nobody wants it
}

// Before reports whether b is newer.
func (a Allowance) Before(b Allowance) bool {
	return a.Leader < b.Leader || a.Leader == b.Leader && a.Seq < b.Seq
}

func (a *Allowance) fields(c *codec) {
	number(c, &a.Leader)
	number(c, &a.Seq)
	c.watts(&a.Headroom)
	c.watts(&a.InTransit)
}

// Whole stands for the whole enclave where a part is named. A part is the nodes of an
// enclave that lie in one circuit.
const Whole = 0

// Use is what an enclave, or one of its parts, holds and wants.
type Use struct {
	Part    uint32
	Holding power.Watts // the most that it may have without a newer offer
	Stuck   power.Watts // held by nodes that do not answer; they are not in Wants
	// Wants is nil unless this is the Whole or a Shared part. It leaves out the shared
	// parts within, and counts each other one only up to its offer.
	Wants *water.Curve
	Level water.Level // at which its offer holds its nodes back; water.Top if it does not
	Ask   Ask         // zero unless Wants is set, and its nodes do not follow every change of their shares

	// StuckWithin is the sum of the Stuck of the nearest shared parts within. Those are told of apart, and perhaps
	// later, so only the rest of Stuck is as old as Wants. It is zero unless Wants is set.
	StuckWithin power.Watts
}

func (u *Use) fields(c *codec) {
	number(c, &u.Part)
	c.watts(&u.Holding)
	c.watts(&u.Stuck)
	c.curve(&u.Wants)
	c.level(&u.Level)
	if c.decoding || u.Ask != (Ask{}) || u.StuckWithin != 0 { // a HallSummary has no room even for zeros
		u.Ask.fields(c)
	}
	if c.decoding || u.StuckWithin != 0 || u.Ask.Patient != 0 {
		c.watts(&u.StuckWithin)
	}
	if c.decoding || u.Ask.Patient != 0 {
		number(c, &u.Ask.Patient)
	}
}

// Totals describes an enclave to operators. No promise depends on it.
type Totals struct {
	Setting    power.Watts // the sum of its nodes' Readings, as are Draw and Want
	Draw       power.Watts
	Want       power.Watts
	Answering  uint32 // nodes
	Throttled  uint32
	Departing  uint32
	Unmeasured power.Watts // the settings of the nodes that do not answer, or whose readings are impossible
	Excess     power.Watts // what overdrawn nodes draw above their settings
	Floors     power.Watts // of the nodes that are counted

	FailedSensors uint32 // nodes that have one; a hall does not send it
}

// Add counts one more node.
func (t *Totals) Add(r Reading) {
	t.Setting += r.Setting
	t.Want += cmp.Or(r.Want, r.Setting)
	if r.Answering {
		t.Answering++
	} else {
		t.Unmeasured += r.Setting
	}
	if r.Throttled {
		t.Throttled++
	}
	if r.Departing {
		t.Departing++
	}
	if r.SensorFailed {
		t.FailedSensors++
	}
	if t.Draw += r.Draw; r.Impossible() {
		t.Unmeasured += r.Setting
	}
	if r.Overdrawn() {
		t.Excess += max(r.Draw-r.Setting, 0)
	}
}

// Impossible reports whether the node's whole reading was thrown away. A guard makes up for one failed sensor from the others.
func (r Reading) Impossible() bool { return r.SensorFailed && r.Draw == 0 }

// AtMost bounds the settings by what a ledger allows now. Readings from before a cut, summed with
// others' from after the raise that it paid for, would count those watts twice. What sensors say is left as it is.
func (t Totals) AtMost(allowed power.Watts) Totals {
	t.Setting, t.Unmeasured = min(t.Setting, allowed), min(t.Unmeasured, allowed)
	return t
}
