package wire

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
)

// Report is a node's state, sent to its manager.
type Report struct {
	Node         string
	Serial       uint64
	Handle       Handle
	Run          uint64
	Hardware     uint32 // datasheet.Hardware.Key
	Untold       bool   // as in datasheet.Sheet, since that key leaves it out
	Fence        lease.Fence
	Clock        clock.Time  // the device's, now
	Acked        uint64      // newest grant under Fence that has landed in this run, with all before it settled
	Holding      power.Watts // the most above its floor that it may draw without a newer grant
	Landed       power.Watts // its setting now, above its floor
	Until        clock.Time  // the deadline in the device
	FloorVersion uint64      // carried by the grant Acked
	Draw         power.Watts // the sensor's latest
	Sensed       Sensed
	Want         power.Watts // with its floor: that of its last grant if Floor is set, and otherwise its highest setting
	Departing    bool        // as in Reading
	Excused      bool        // as in Reading
	Within       bool        // as in Reading
	OnTrial      bool        // its device has been overdrawn, and has not been seen to hold the node back since; see lease.Trial
	Passed       bool        // its device has held the node back under the present Grant.Test
	Partly       bool        // it passed its last test while a part was idle, which that test says nothing of
	Averaging    bool        // its test waits for more readings of a noisy sensor
	Peaking      bool        // its draw keeps passing its setting, each time too briefly to be Departing
	Fell         bool        // under a ramp: Draw has fallen by more than the sensor's noise, and no grant shows that this was heard
	Renew        bool        // answer with a grant
	Obeying      bool        // Landed is that of a grant under Fence, which has not run out
	Unsure       bool        // Holding may be too low: what an earlier agent replaced may still be settling

	Above power.Watts // the least that it drew by the latest reading, if that is more than it may draw now; otherwise 0

	Floor       power.Watts // of its last grant, unless it is Obeying
	FormerFloor power.Watts // with Floor, that of the FloorVersion before; 0 if it is unknown

	Awaits uint64 // one more than the Seq of the newest grant that has arrived under Fence
	Missed bool   // the grant before that one was lost

	Tallies  []Tally   // for those of the last grant's Asks that it has the readings for
	Counters []Counter // in the order of their times
	Seconds  Seconds   // only with Renew

	Lapses []OwnLapse // its recent ones, the oldest first

	Unreplaced power.Watts // what Holding would be if its device missed every deadline; 0 if that is no more
	Keeps      bool        // Holding covers a setting that has no deadline
	KeptFrom   string      // the enclave that granted such headroom before Fence, if the node may still draw any

	Withheld     power.Watts // what a watched node draws beyond Draw
	SensorFailed bool        // as in Reading

	Rules Rules // as in Announce

	Recalls int64 // if not 0, Tallies include what earlier agents measured from this time on

	Writes  Writes      // by its last grant, unless it is Obeying
	Granted power.Watts // with Writes: that grant's headroom, which may have yet to land
}

// Route implements Message.
func (m *Report) Route() Route { return Route{KindReport, RoleNode, RoleManager, m.Node, m.Serial, 0} }

func (m *Report) fields(c *codec) {
	c.node(&m.Node, &m.Serial)
	number(c, &m.Run)
	number(c, &m.Hardware)
	c.fence(&m.Fence)
	number(c, &m.Clock)
	number(c, &m.Acked)
	c.watts(&m.Holding)
	c.watts(&m.Landed)
	number(c, &m.Until)
	number(c, &m.FloorVersion)
	c.watts(&m.Draw)
	c.skipNumbers(1)
	c.watts(&m.Want)
	c.skipNumbers(3)
	counted := m.Writes != Writes{} || m.Granted != 0
	c.flags(&m.Departing, &m.Renew, &m.Obeying, &m.Unsure, new(bool), new(bool), &m.Within, &m.Fell, &m.Excused, &m.Missed, new(bool), &m.Keeps, &m.OnTrial, &m.SensorFailed, &m.Passed, &m.Peaking, &m.Partly, &counted, &m.Untold, &m.Averaging)
	c.skipList()
	number(c, &m.Awaits)
	c.watts(&m.Above)
	c.watts(&m.Floor)
	c.skipNumbers(1)
	c.watts(&m.FormerFloor)
	list(c, &m.Lapses)
	list(c, &m.Tallies)
	list(c, &m.Counters)
	c.watts(&m.Unreplaced)
	c.watts(&m.Withheld)
	m.Sensed.fields(c)
	c.name(&m.KeptFrom)
	m.Seconds.fields(c)
	number(c, &m.Rules)
	number(c, &m.Recalls)
	m.writesIf(c, counted)
}

func (m *Report) packed(c *codec) {
	c.node(&m.Node, &m.Serial)
	metered := m.Seconds != Seconds{} || len(m.Tallies) > 0 || len(m.Counters) > 0
	unusual := m.Floor|m.FormerFloor|m.Unreplaced|m.Withheld != 0 || m.KeptFrom != "" || len(m.Lapses) > 0
	const size = 86
	b, s := c.beginBlock(size), &m.Sensed
	c.endBlock(size, fixed(b, 0, 8, &m.Run)|fixed(b, 8, 4, &m.Hardware)|fixed(b, 12, 8, &m.Fence.Epoch)|fixed(b, 20, 7, &m.Fence.Revision)|
		fixed(b, 27, 7, &m.Clock)|fixed(b, 34, 7, &m.Until)|fixed(b, 41, 4, &m.Acked)|fixed(b, 45, 4, &m.Awaits)|fixed(b, 49, 7, &m.FloorVersion)|
		fixed(b, 56, 2, &m.Holding)|fixed(b, 58, 2, &m.Landed)|fixed(b, 60, 2, &m.Draw)|fixed(b, 62, 2, &m.Want)|fixed(b, 64, 2, &m.Above)|
		fixed(b, 66, 1, &s.Count)|fixed(b, 67, 1, &s.Pinned)|fixed(b, 68, 4, &s.Age)|fixed(b, 72, 2, &s.Draw)|fixed(b, 74, 2, &s.Bound)|
		fixed(b, 76, 2, &s.MeanDraw)|fixed(b, 78, 2, &s.MeanBound)|fixed(b, 80, 2, &s.Unsteady)|fixed(b, 82, 2, &s.Error)|fixed(b, 84, 2, &s.Doubt))
	counted := m.Writes != Writes{} || m.Granted != 0
	c.flags(&metered, &m.Renew, &m.Obeying, &m.Within, &s.Flag, &s.AtBound, &unusual, &m.Departing, &m.Unsure, &m.Fell, &m.Excused, &m.Missed, &m.Keeps, &m.OnTrial, &m.SensorFailed, &m.Passed, &m.Peaking, &m.Partly, &counted, &m.Untold, &m.Averaging)
	if metered {
		m.Seconds.fields(c)
		list(c, &m.Tallies)
		list(c, &m.Counters)
	} else if c.decoding {
		m.Seconds, m.Tallies, m.Counters = Seconds{}, m.Tallies[:0], m.Counters[:0]
	}
	if unusual {
		c.watts(&m.Floor)
		c.watts(&m.FormerFloor)
		c.watts(&m.Unreplaced)
		c.watts(&m.Withheld)
		c.name(&m.KeptFrom)
		list(c, &m.Lapses)
	} else if c.decoding {
		m.Floor, m.FormerFloor, m.Unreplaced, m.Withheld, m.KeptFrom, m.Lapses = 0, 0, 0, 0, "", m.Lapses[:0]
	}
	number(c, &m.Rules)
	number(c, &m.Recalls)
	m.writesIf(c, counted)
}

func (m *Report) writesIf(c *codec, counted bool) {
	if m.Writes.fieldsIf(c, counted); counted {
		c.watts(&m.Granted)
	} else if c.decoding {
		m.Granted = 0
	}
}

// Writes is a manager's count of a device's budget of writes. The agent hands it on to the next manager.
type Writes struct {
	Unspent time.Duration // the time that has earned writes which have not been made; less than 0 for a debt
	Age     time.Duration // of the count; all from a minute on mean the same
}

func (w *Writes) fieldsIf(c *codec, counted bool) {
	if counted {
		number(c, &w.Unspent)
		number(c, &w.Age)
	} else if c.decoding {
		*w = Writes{}
	}
}

// After returns the count some time later, if no write has been made meanwhile.
func (w Writes) After(d time.Duration) Writes {
	if w == (Writes{}) {
		return w
	}
	return Writes{w.Unspent + d, w.Age + d}
}

// Sensed is what a node's sensor has shown since the last report, corrected for its bias. It is zero until there is a reading.
type Sensed struct {
	Count               uint32        // of readings; 0 repeats the newest
	Pinned              uint32        // how many of them were AtBound
	Age                 time.Duration // of the newest, at Report.Clock
	Draw, Bound         power.Watts   // the means over the newest one's window
	MeanDraw, MeanBound power.Watts   // over all of them
	Unsteady            power.Watts   // how far the bound moved within the newest one's window
	Error, Doubt        power.Watts   // the most that Draw is off by chance, and through what is left of the bias
	Flag                bool          // the sensor says when the node is throttled
	AtBound             bool          // the newest says so, or is within the error of its bound
}

func (s *Sensed) fields(c *codec) {
	number(c, &s.Count)
	number(c, &s.Pinned)
	number(c, &s.Age)
	c.watts(&s.Draw)
	c.watts(&s.Bound)
	c.watts(&s.MeanDraw)
	c.watts(&s.MeanBound)
	c.watts(&s.Unsteady)
	c.watts(&s.Error)
	c.watts(&s.Doubt)
	c.flags(&s.Flag, &s.AtBound)
}
