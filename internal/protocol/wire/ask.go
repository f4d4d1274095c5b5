package wire

import "wattlease/internal/base/power"

// maxAsk is 268 MW. A Use beside the longest curve has room for no larger numbers.
const maxAsk = 1<<28 - 1

// Ask is what a child wants in place of its share, since its nodes cannot follow every change of that.
type Ask struct {
	Watts power.Watts // what they will have once their raises are made and their cuts have settled; never 0
	Held  power.Watts // what they may have until then
	// Patient is the part of Watts less Held that is for raises that are not yet overdue, in steps of patientSteps. Only a Use carries it.
	Patient uint8
}

// patientSteps fits the one byte for which a Use has room.
const patientSteps = 127

// PatientPart returns the value for Ask.Patient, if so many watts of a rise may wait.
func PatientPart(patient, rise power.Watts) uint8 {
	return uint8(min(max(patient, 0)*patientSteps/max(rise, 1), patientSteps))
}

// MayWait returns the watts of Patient.
func (a Ask) MayWait() power.Watts {
	return max(a.Watts-a.Held, 0) * power.Watts(min(a.Patient, patientSteps)) / patientSteps
}

func (a *Ask) fields(c *codec) {
	for _, watts := range [...]*power.Watts{&a.Watts, &a.Held} {
		sent := min(*watts, maxAsk)
		if c.watts(&sent); c.decoding {
			*watts = sent
		}
	}
}

// Distance returns the largest of the differences from another ask.
func (a Ask) Distance(b Ask) power.Watts {
	return max(a.Watts-b.Watts, b.Watts-a.Watts, a.Held-b.Held, b.Held-a.Held, a.MayWait()-b.MayWait(), b.MayWait()-a.MayWait())
}

// HallAsk goes just before a HallSummary, which has no room for Use.Ask. A hall that takes its share sends none.
type HallAsk struct {
	HallID
	Leader Session // the hall's
	Ask    Ask
}

// Route implements Message.
func (m *HallAsk) Route() Route { return Route{KindHallAsk, RoleHall, RoleRoot, m.Hall, m.Serial, 0} }

func (m *HallAsk) fields(c *codec) {
	c.node(&m.Hall, &m.Serial)
	m.Leader.fields(c)
	m.Ask.fields(c)
}
