package scenario

import "wattlease/internal/base/datasheet"

// field ties a key of the file to the value that it fills. One table for each
// kind of mapping serves both Parse and Marshal.
type field struct {
	key   string
	value any // a pointer
	need  need
}

type need uint8

const (
	optional  need = iota // left out when zero
	defaulted             // its default is not zero, so it is always written
	required
)

// The value types whose text differs from that of the type beneath them.
type (
	negated bool  // holds the opposite of what the file says
	demand  int64 // watts that may be zero
)

func (s *Scenario) fields() []field {
	return []field{
		{"name", &s.Name, optional},
		{"duration", &s.Duration, required},
		{"machine", &s.Machine, required},
		{"jobs", &s.Jobs, optional},
		{"events", &s.Events, optional},
	}
}

func (m *Machine) fields() []field {
	return []field{
		{"nodes", &m.Nodes, required},
		{"cap", &m.Cap, required},
		{"min", &m.Min, defaulted},
		{"max", &m.Max, defaulted},
		{"idle", (*demand)(&m.Idle), defaulted},
		{"enclave_size", &m.EnclaveSize, defaulted},
		{"follow_jobs", &m.FollowJobs, optional},
		{"roots", &m.Roots, defaulted},
		{"managers", &m.Managers, defaulted},
		{"nodes_per_process", &m.NodesPerProcess, defaulted},
		{"own_addresses", &m.OwnAddresses, optional},
		{"feed", &m.Feed, optional},
		{"device", (*datasheet.Spec)(&m.Device), defaulted},
		{"reclaim_after", &m.Holds.ReclaimAfter, optional},
		{"when_cut_off", &m.Holds.WhenCutOff, optional},
		{"types", &m.Types, optional}, // after the fields that are a type's defaults
		{"site_round_trip", &m.SiteRoundTrip, optional},
		{"meter", &m.Meter, optional},
		{"halls", &m.Halls, optional},
		{"circuits", &m.Circuits, optional}, // after the types, whose floors they must fit, and the halls, which they must not cross
	}
}

func (t *Type) fields() []field {
	return []field{
		{"name", &t.Name, optional},
		{"min", &t.Min, defaulted},
		{"max", &t.Max, defaulted},
		{"idle", (*demand)(&t.Idle), defaulted},
		{"device", (*datasheet.Spec)(&t.Device), defaulted},
		{"reclaim_after", &t.Holds.ReclaimAfter, optional},
		{"when_cut_off", &t.Holds.WhenCutOff, optional},
		{"nodes", &t.Nodes, required},
	}
}

func (c *Circuit) fields() []field {
	return []field{
		{"name", &c.Name, required},
		{"nodes", &c.Nodes, required},
		{"limit", &c.Limit, required},
	}
}

func (h *Hall) fields() []field {
	return []field{
		{"name", &h.Name, required},
		{"nodes", &h.Nodes, required},
		{"base", &h.Base, required},
		{"limit", &h.Limit, required},
	}
}

func (j *Job) fields() []field {
	return []field{
		{"id", &j.ID, required},
		{"start", &j.Start, defaulted},
		{"end", &j.End, optional},
		{"priority", &j.Priority, optional},
		{"min", &j.Range.Min, optional},
		{"max", &j.Range.Max, optional},
		{"lockstep", &j.Range.Lockstep, optional},
		{"announce", (*negated)(&j.Unannounced), optional},
		{"power", &j.Power, required},
		{"period", &j.Period, optional},
		{"spread", &j.Spread, optional},
		{"noise", &j.Noise, optional},
		{"skew", &j.Skew, optional},
		{"sync", &j.Sync, optional},
		{"wait", &j.Wait, optional},
		{"curve", &j.Curve, optional},
		{"nodes", &j.Nodes, required},
	}
}

// fields depends on Do, and is nil if that is no action.
func (e *Event) fields() []field {
	own, known := map[Action][]field{
		SetCap:   {{"cap", &e.Cap, required}},
		SetFloor: {{"nodes", &e.Nodes, required}, {"floor", &e.Floor, required}},
		SetLimit: {{"circuit", &e.Circuit, required}, {"limit", &e.Limit, required}},
		Move:     {{"nodes", &e.Nodes, required}, {"to", &e.To, required}},
		Kill:     {{"disk", &e.Disk, optional}},
		Pause:    {},
		Hang:     {},
		Cut:      {{"from", &e.From, optional}, {"one_way", &e.OneWay, optional}},
		Degrade: {
			{"loss", &e.Loss, optional}, {"duplicate", &e.Duplicate, optional},
			{"delay", &e.Delay, optional}, {"jitter", &e.Jitter, optional},
		},
		Drift:      {{"rate", &e.Rate, required}},
		MeterFault: {{"fault", &e.Meter, required}, {"for", &e.For, optional}},
	}[e.Do]
	if !known {
		return nil
	}
	all := []field{{"at", &e.At, required}, {"do", &e.Do, required}}
	if e.Do == MeterFault {
		return append(all, own...)
	}
	if e.Do.IsRequest() {
		return append(append(all, own...), field{"expect", &e.Expect, optional})
	}
	return append(append(all, field{"target", &e.Target, required}, field{"for", &e.For, optional}), own...)
}
