package wire

import "wattlease/internal/base/power"

// Readings is a page of node readings, in roster order, for operators.
type Readings struct {
	Tenure
	Page
	Nodes []Reading
}

// Route implements Message.
func (m *Readings) Route() Route { return m.up(KindReadings) }

func (m *Readings) fields(c *codec) {
	m.Tenure.fields(c)
	m.Page.fields(c)
	list(c, &m.Nodes)
}

// Reading is a manager's view of one node. All powers include the floor.
type Reading struct {
	Setting   power.Watts // as granted; for a node that does not answer, the most that it may have
	Draw      power.Watts // what its sensor says; 0 for unknown if it does not answer
	Want      power.Watts // as last known; 0 if it never answered this manager
	Withheld  power.Watts // the part of a watched node's Draw that its setting would withhold
	Throttled bool
	Answering bool // it is heard, and its grants arrive
	OneWay    bool // it is heard, and its grants do not arrive
	Departing bool // its device does not follow its grants: it draws more, or takes no writes
	Excused   bool // it departs, but is not known to draw more: it takes no writes, or its sensor reads the impossible
	Within    bool // for some seconds its sensor has shown no more than its settings allow. A new agent cannot tell yet

	SensorFailed bool // one of its sensors gives no reading, or an impossible one

	OnTrial bool // as in Report
	Trusted bool // it is heard, and its agent knows of no quarantine. One of 0.5.0 forgets that after five minutes
	Passed  bool // the test that the roster asks for
	Partly  bool // as in Report
	Peaking bool // it is Departing only for what Report.Peaking says

	Swing Swing
}

// Swing is a node's last dip, if it has had one lately in its present job.
type Swing struct {
	From, To   power.Watts // its highest draw before a dip, and its draw in the last one
	SecondsAgo uint32
}

// Heard reports whether the node's agent is known to be running.
func (r Reading) Heard() bool { return r.Answering || r.OneWay }

// Overdrawn reports whether the node has lately drawn more than its settings allow.
func (r Reading) Overdrawn() bool { return r.Departing && !r.Excused && !r.Within }

func (r *Reading) fields(c *codec) {
	c.watts(&r.Setting)
	c.watts(&r.Draw)
	c.watts(&r.Want)
	c.flags(&r.Throttled, &r.Answering, &r.Departing, &r.Within, &r.Excused, &r.OneWay, &r.SensorFailed, &r.OnTrial, &r.Trusted, &r.Passed, &r.Peaking, &r.Partly)
	c.watts(&r.Swing.From)
	c.watts(&r.Swing.To)
	number(c, &r.Swing.SecondsAgo)
	c.watts(&r.Withheld)
}
