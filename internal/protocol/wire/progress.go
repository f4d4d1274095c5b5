package wire

// Progress reports steps that the root waits for.
type Progress struct {
	Tenure
	Steps []Step
}

// Route implements Message.
func (m *Progress) Route() Route { return m.up(KindProgress) }

func (m *Progress) fields(c *codec) {
	m.Tenure.fields(c)
	list(c, &m.Steps)
}

// FloorOnly is added to a Step.Floor in some logs of format 5. That node had taken its floor, but could not keep its setting.
const FloorOnly = 1 << 62

// Step is one node's progress. Each field names the revision that it answers,
// or is 0.
type Step struct {
	Node     string
	Released uint64 // Member.Leaving: the node holds nothing and gets no more grants
	Floor    uint64 // Member.FloorVersion: the device has that floor

	Answering bool `cbor:",omitempty"` // with Released: its agent is still heard
}

func (s *Step) fields(c *codec) {
	c.name(&s.Node)
	number(c, &s.Released)
	c.flags(&s.Answering)
	number(c, &s.Floor)
}
