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
	Fence        lease.Fence
	Clock        clock.Time  // the device's, now
	Acked        uint64      // newest grant under Fence that has landed in this run, with all before it settled
	Holding      power.Watts // the most above its floor that it may draw without a newer grant
	Landed       power.Watts // its setting now, above its floor
	Until        clock.Time  // the deadline in the device
	FloorVersion uint64      // carried by the grant Acked
	Draw         power.Watts // the sensor's latest
	Sensed       Sensed
	Want         power.Watts // with its floor. It counts only while Sensed is zero
	Departing    bool        // as in Reading
	Excused      bool        // as in Reading
	Within       bool        // as in Reading
	Fell         bool        // under a ramp: Draw has fallen by more than the sensor's noise, and no grant shows that this was heard
	Renew        bool        // answer with a grant
	Obeying      bool        // Landed is that of a grant under Fence, which has not run out
	Unsure       bool        // Holding may be too low: what an earlier agent replaced may still be settling

	Above power.Watts // the least that it drew by the latest reading, if that is more than it may draw now; otherwise 0

	Floor       power.Watts // of its last grant, unless it is Obeying
	FormerFloor power.Watts // with Floor, that of the FloorVersion before; 0 if it is unknown

	Awaits uint64 // one more than the Seq of the newest grant that has arrived under Fence; 0 from an older agent
	Missed bool   // the grant before that one was lost

	Tallies  []Tally   // for those of the last grant's Asks that it has the readings for
	Counters []Counter // in the order of their times
	Seconds  Seconds   // only with Renew

	Lapses []OwnLapse // its recent ones, the oldest first

	Unreplaced power.Watts // what Holding would be if its device missed every deadline; 0 if that is no more
	Keeps      bool        // Holding covers a setting that has no deadline
	KeptFrom   string      // the enclave that granted such headroom before Fence, if the node may still draw any

	Withheld power.Watts // what a watched node draws beyond Draw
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
	c.flags(&m.Departing, &m.Renew, &m.Obeying, &m.Unsure, new(bool), new(bool), &m.Within, &m.Fell, &m.Excused, &m.Missed, new(bool), &m.Keeps)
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
