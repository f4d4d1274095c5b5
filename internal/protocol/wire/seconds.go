package wire

import "wattlease/internal/base/power"

// The draw's past is summed second by second, on the leader's clock for bills. Each agent divides its own energy at those
// seconds, so a sum has every joule once, however old its reports were and however fast watts moved between nodes.

// Seconds is a node's mean draw in its last whole seconds. They are repeated, since reports get lost.
type Seconds struct {
	End   int64          // the number of the second after them; 0 if there are none
	Draws [3]power.Watts // the newest first; 0 for one that was not measured
}

// In returns the draw in a second, or 0.
func (s *Seconds) In(second int64) power.Watts {
	if age := s.End - 1 - second; 0 <= age && age < int64(len(s.Draws)) {
		return s.Draws[age]
	}
	return 0
}

func (s *Seconds) fields(c *codec) {
	number(c, &s.End)
	for i := range s.Draws {
		c.watts(&s.Draws[i])
	}
}

// Sum is the mean draw of some nodes in one second.
type Sum struct {
	Measured   power.Watts
	Unmeasured power.Watts // the highest settings of those that have not told of it
}

// Add takes in other nodes.
func (s *Sum) Add(other Sum) {
	s.Measured, s.Unmeasured = s.Measured+other.Measured, s.Unmeasured+other.Unmeasured
}

func (s *Sum) fields(c *codec) {
	c.watts(&s.Measured)
	c.watts(&s.Unmeasured)
}

// Drawn tells every root what an enclave and its parts drew in one second.
type Drawn struct {
	Session
	Enclave string
	Second  int64
	Parts   []PartSum

	ByPriority [3]power.Watts // what was measured on the nodes of jobs, in the whole enclave

	Fence uint64 // the revision of its tenure, since an enclave's name can be used again; 0 from a hall, or a manager of 0.6.0

	Unbounded bool // as in HallDrawn
}

// PartSum is the Sum of a part, or of the Whole.
type PartSum struct {
	Part uint32
	Sum
	Floors power.Watts // of all the nodes that it stands for
}

// HallDrawn tells each of a site's roots what a hall drew in one second.
type HallDrawn struct {
	HallID
	From int64 // the site's date in Unix milliseconds, since its clock for bills is not the hall's
	Sum
	Leader Session // as in its summaries

	Unbounded bool // its nodes may have drawn more than the sum, since its leader is too new to know what a silent enclave held
}

// Route implements Message.
func (m *Drawn) Route() Route { return m.up(KindDrawn) }

func (m *Drawn) fields(c *codec) {
	m.Session.fields(c)
	c.name(&m.Enclave)
	number(c, &m.Second)
	list(c, &m.Parts)
	for i := range m.ByPriority {
		c.watts(&m.ByPriority[i])
	}
	c.flags(new(true), &m.Unbounded) // the first is unused
	number(c, &m.Fence)
}

func (p *PartSum) fields(c *codec) {
	number(c, &p.Part)
	p.Sum.fields(c)
	c.watts(&p.Floors)
}

// Route implements Message.
func (m *HallDrawn) Route() Route {
	return Route{KindHallDrawn, RoleHall, RoleRoot, m.Hall, m.Serial, 0}
}

func (m *HallDrawn) fields(c *codec) {
	c.node(&m.Hall, &m.Serial)
	number(c, &m.From)
	m.Sum.fields(c)
	m.Leader.fields(c)
	c.flags(&m.Unbounded)
}
