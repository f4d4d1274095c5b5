package sim

import (
	"time"

	"wattlease/internal/base/power"
)

// coverEvery is how often the loads are held against the truth.
const coverEvery = 50 * time.Millisecond

// newCoverCheck returns a check that each saved load covers the true other loads for as long as it counts. Nodes may take all of
// a ceiling at once, and keep it for the time of a lowering after it has fallen. The check asks nothing of the reader but its file.
func (m *metering) newCoverCheck() func() {
	var left []power.Watts // what each of the last ceilings left of its limit, with the supplies' losses
	sheet := m.scenario.Machine.Slowest()
	counts := int((max(5*time.Second, time.Second+2*sheet.Write) + sheet.Settle) / coverEvery)
	return func() {
		s := m.log.state
		left = append(left[max(len(left)+1-counts, 0):], s.Gross()-power.Watts(float64(s.Ceiling())*(1+m.terms.Overhead)))
		other := m.scenario.Machine.Meter.OtherAt(m.now.Sub(m.zero))
		for i, watts := range left {
			if watts < other {
				m.fail("feed", "the other loads draw %v, and the ceiling of %v ago left them %v", other, time.Duration(len(left)-1-i)*coverEvery, watts)
			}
		}
	}
}
