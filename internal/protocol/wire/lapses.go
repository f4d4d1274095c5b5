package wire

import (
	"math"
	"time"
)

// MaxLapses is how many lapses one message lists.
const MaxLapses = 32

// Lapses tells the leader of the leases in an enclave that have lately run out, for the history.
// Each message replaces the one before.
type Lapses struct {
	Tenure
	Unleased uint32  // nodes that answer, and whose leases have run out
	Ended    []Lapse // of nodes that have had a lease since
}

// Route implements Message.
func (m *Lapses) Route() Route { return m.up(KindLapses) }

func (m *Lapses) fields(c *codec) {
	m.Tenure.fields(c)
	number(c, &m.Unleased)
	list(c, &m.Ended)
}

// Lapse is a time that some nodes spent at their floors between two leases.
type Lapse struct {
	Nodes  uint32
	Lasted time.Duration
	Ago    time.Duration // since it ended
}

func (l *Lapse) fields(c *codec) {
	number(c, &l.Nodes)
	number(c, &l.Lasted)
	number(c, &l.Ago)
}

// OwnLapse is one node's Lapse, in the few bytes that a Report has room for.
type OwnLapse struct{ LastedMS, AgoMS uint32 }

// NewOwnLapse counts a time of more than 49 days as that long.
func NewOwnLapse(lasted, ago time.Duration) OwnLapse {
	millis := func(d time.Duration) uint32 { return uint32(min(d.Milliseconds(), math.MaxUint32)) }
	return OwnLapse{millis(lasted), millis(ago)}
}

// Times returns how long it lasted, and how long ago it ended.
func (l OwnLapse) Times() (lasted, ago time.Duration) {
	return time.Duration(l.LastedMS) * time.Millisecond, time.Duration(l.AgoMS) * time.Millisecond
}

func (l *OwnLapse) fields(c *codec) {
	number(c, &l.LastedMS)
	number(c, &l.AgoMS)
}
