// Package meter turns a meter's readings into a load, which the roots take off the cap. It does no I/O and reads no
// clock, so the simulator runs the same code as `wattlease meter`. journal/meters.md has the reasons for its rules.
//
// A reading, less what the nodes drew in the same time, shows the other loads at that time (estimate.go), and a few readings bound them (windows.go).
// The load is that bound, plus what they can rise before a later cut would take effect, and it is kept still (steady.go). A reading that cannot be believed is
// dropped (readings.go, undernodes.go). With none left the reader sends nothing, and the roots apply the load's fallback by themselves.
package meter

import (
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

const (
	// RiseWithin is the time that Terms.OtherRise is given for.
	RiseWithin = 20 * time.Second

	// Turn is how often a reader asks the roots for the draw, and then calls Next.
	Turn = 250 * time.Millisecond

	// CallTimeout bounds each call to the roots. A load counts from when it is saved, so one that has waited longer must not be.
	CallTimeout = time.Second

	// A load counts for up to this long, and for a second less at least, before the roots go to its fallback.
	// The longer time outlasts an election. The shorter is for where that would cost a second OtherRise.
	lastsLong, lastsShort = 6 * time.Second, 3 * time.Second

	// shortestLasts is that time under the shortest TTL that the roots take.
	shortestLasts = 2 * time.Second
)

// Terms are what an operator knows of a meter, and of the loads behind it.
type Terms struct {
	Name          string
	Source        uint32 // is the same under any name of the meter; 0 if unknown
	IncludesNodes bool

	Sample time.Duration // a reading is the mean over this long
	Late   time.Duration // and can be read this long after that ended
	Error  float64       // it is off by a fraction of up to this
	Steady bool          // it may stand still, or be zero, with nothing wrong

	LateError time.Duration // by how much Late may be wrong

	OtherMost power.Watts // the other loads never pass this
	OtherRise power.Watts // nor rise by more than this in RiseWithin

	NodeError float64 // the sum of the nodes' sensors is off by a fraction of up to this
	Overhead  float64 // the meter sees this fraction more than the nodes' sensors do, as the loss in their supplies
}

// PollEvery returns how often the meter should be read. Only the moment at which its value changes dates a reading.
func (t *Terms) PollEvery() time.Duration {
	if t.IncludesNodes {
		return t.Sample / 4
	}
	return t.Sample / 2
}

// Meter follows one meter. All its times are readings of one clock.
type Meter struct {
	Terms
	cluster *Cluster
	readings
	estimates
	suspicions
	steadier
	turns
}

// New returns a meter that has not been read. Meters may share a cluster.
func New(now clock.Time, terms Terms, cluster *Cluster) *Meter {
	return &Meter{Terms: terms, cluster: cluster, readings: readings{began: now}}
}

// Next returns the load that is to be sent now, if any. It follows each Cluster.Hear.
func (m *Meter) Next(now clock.Time) (_ api.SetLoad, due bool) {
	m.HearCatches(now, m.cluster.Draw, m.Name, "")
	m.lineUp(now)
	ttl, fallback := m.cluster.ttlFor(m.lasts()), int64(m.withOverhead(float64(m.OtherMost), m.cluster.FeedW))
	request := api.SetLoad{Name: m.Name, LoadW: fallback, TTLS: &ttl, FallbackW: &fallback, Meter: &api.Metered{IncludesNodes: m.IncludesNodes}}
	saved := m.watch(now, m.cluster, m.Name)
	other, believed := m.reserve(now, m.lasts())
	if believed {
		request.LoadW = int64(m.withOverhead(m.steady(now, other, m.capManner()), m.cluster.GrossW))
		m.describe(now, request.Meter)
	} else {
		m.steadier = steadier{}
	}
	request.Catches = m.tellCatch(now, nil, "")
	switch newTerms := saved.TTLS != ttl || saved.FallbackW != fallback; {
	case m.StandsBy(now) && request.Catches == nil:
	case newTerms || request.Catches != nil:
		request.LoadW, due = max(request.LoadW, saved.LoadW), true
	case believed:
		due = request.LoadW > saved.LoadW || m.isDue(now, m.lasts())
	}
	request.Meter.Losses = m.losses(m.cluster.GrossW, m.cluster.FeedW)
	if due {
		m.sent = now
	}
	return request, due
}

// describe fills in the meter's own figures.
func (m *Meter) describe(now clock.Time, d *api.Metered) {
	last := m.bounds[len(m.bounds)-1]
	d.ReadingW, d.OtherW = int64(last.watts), int64(m.likely(newest))
	d.AgeMS, d.StandsMS = max(now.Sub(last.ended.middle()).Milliseconds(), 0), (m.Sample + m.lasts()/2).Milliseconds()
	for _, b := range m.bounds[max(len(m.bounds)-newest, 0):] { // two may have been lined up since the last load
		if last.ended.middle().Sub(b.ended.middle()) < m.lasts()/2 {
			d.PeakW = max(d.PeakW, int64(b.watts))
		}
	}
}

// lasts returns for how long a load counts at most.
func (m *Meter) lasts() time.Duration {
	const useful = 7 // readings in a window, if the nodes swing a little
	spare := RiseWithin - m.cluster.lowering() - m.Late
	if spare-newest*m.Sample < lastsShort { // the second rise cannot be saved
		return lastsLong
	}
	return min(max((spare-useful*m.Sample).Truncate(time.Second), lastsShort), lastsLong)
}

// StandsBy reports whether another reader has lately set the load.
func (m *Meter) StandsBy(now clock.Time) bool { return m.isAnothers(now, m.lasts()) }

// losses tells the roots which limits a load and its fallback have the overhead of. They add that of any raise.
func (m *Meter) losses(limit, fallbacksLimit int64) api.Losses {
	if m.Overhead == 0 || !m.cluster.TakesLosses {
		return api.Losses{}
	}
	return api.Losses{PPM: int64(math.Ceil(1e6 * m.Overhead)), ForW: limit, FallbackForW: fallbacksLimit}
}

// withOverhead adds what the nodes lose on the way if they draw all that is left of a limit.
func (m *Meter) withOverhead(other float64, limit int64) float64 {
	return other + max(float64(limit)-other, 0)*m.Overhead/(1+m.Overhead)
}
