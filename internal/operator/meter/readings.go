package meter

import (
	"errors"
	"fmt"
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

const (
	// patience is for how long a meter may give nothing new and true, beyond two samples, before it is in doubt.
	patience = 6 * time.Second

	// After a reading that cannot be true, so many that can are dropped too. Random bits look likely now and then.
	probation = 2

	// beyondFeed is how many times the feed a meter may read. The roots take the same view of a load.
	beyondFeed = 2
)

// Value is one of the figures that add up to a reading, such as that of one transformer or one phase.
type Value struct {
	Watts float64
	Age   time.Duration // since the meter gave it, if Dated
	Dated bool
}

// Sum adds up a reading.
func Sum(values []Value) (watts float64) {
	for _, v := range values {
		watts += v.Watts
	}
	return watts
}

// reading is the meter's mean over one Sample, which ended within a span.
type reading struct {
	watts float64
	ended span
}

// part is the last of one of a meter's values, and when that first became readable. A repeat says nothing new, as the meter may have frozen.
type part struct {
	watts    float64
	appeared span
}

type readings struct {
	began     clock.Time
	parts     []part
	polled    clock.Time // when the last poll that was answered began
	ended     span       // of the last reading
	waiting   []reading  // for the roots to tell of the draw in their time
	distrust  int        // how many more readings are dropped
	complaint error      // of the last poll or reading, if something was wrong with it
}

var errFrozen = errors.New("its reading has stopped changing")

// Failed takes a poll that got no reading.
func (m *Meter) Failed(err error) { m.complaint = err }

// Read takes the answer to a poll that began and ended at those times.
func (m *Meter) Read(began, now clock.Time, values []Value) {
	changed, news := span{max(m.polled, began.Add(-m.Sample)), now}, false
	if m.polled = began; len(m.parts) != len(values) { // nobody knows for how long the first have stood
		m.parts = make([]part, len(values))
		for i, v := range values {
			m.parts[i] = part{v.Watts, span{now.Add(-remembered), now}}
		}
	}
	all := span{clock.Never, math.MinInt64}
	for i, v := range values {
		p := &m.parts[i]
		switch differs := math.Float64bits(v.Watts) != math.Float64bits(p.watts); {
		case !differs && !m.Steady:
		case v.Dated:
			if given := (span{began.Add(-v.Age), now.Add(-v.Age)}); differs || given.from > p.appeared.to || p.appeared.length() >= remembered {
				p.appeared, news = given, true
			}
		case differs:
			p.appeared, news = changed, true
		default:
			p.appeared, news = span{began.Add(-m.Sample), now}, true
		}
		p.watts, all = v.Watts, span{min(all.from, p.appeared.from), max(all.to, p.appeared.to)}
	}
	switch err := m.Check(values); {
	case err != nil:
		m.disbelieve(err)
	case !news || all.length() > m.staleAfter():
		if m.distrust == 0 && now.Sub(all.from) > 3*m.Sample { // between two samples a repeat is no fault
			m.complaint = errFrozen
		}
	case now.Sub(all.from) > m.staleAfter():
		m.complaint = fmt.Errorf("its reading is %v old", now.Sub(all.from).Round(time.Second))
	default:
		m.waiting = append(m.waiting, reading{Sum(values), m.inStep(span{all.from.Add(-m.Late), all.to.Add(-m.Late)})})
	}
	for len(m.waiting) > 0 && now.Sub(m.waiting[0].ended.to) > m.Late+m.staleAfter() {
		m.waiting, m.complaint = m.waiting[1:], errNoDraw
	}
}

// inStep narrows the time in which a reading ended, if that was one Sample after the last. Polls that date
// neighbours wrongly by different amounts would count some of the nodes' energy twice.
func (m *Meter) inStep(ended span) span {
	const drift = 100 // a meter's clock is right to one part in so many
	due := span{m.ended.from.Add(m.Sample), m.ended.to.Add(m.Sample)}.widened(m.Sample / drift)
	if len(m.parts) == 1 && due.overlap(ended) > 0 {
		ended = span{max(due.from, ended.from), min(due.to, ended.to)}
	}
	m.ended = ended
	return ended
}

// Check returns why a reading cannot be true, whatever the nodes draw.
func (m *Meter) Check(values []Value) error {
	most := power.Max
	if m.cluster.FeedW != 0 {
		most = beyondFeed * power.Watts(m.cluster.FeedW)
	}
	for _, v := range values {
		switch {
		case math.IsNaN(v.Watts) || math.IsInf(v.Watts, 0):
			return errors.New("it reads no number")
		case v.Watts < 0:
			return fmt.Errorf("it reads %.6g W, which is below zero", v.Watts)
		case v.Watts < 1 && !m.Steady:
			return fmt.Errorf("it reads %.3g W", v.Watts)
		}
	}
	if watts := Sum(values); watts > float64(most) {
		return fmt.Errorf("it reads %.3g W, which the feed cannot deliver", watts)
	}
	return nil
}

func (m *Meter) disbelieve(cause error) { m.complaint, m.distrust = cause, probation }

func (m *Meter) staleAfter() time.Duration { return 2*m.Sample + patience }

// Doubt returns why the meter is not believed, or nil. A meter that has only just been opened is in no doubt yet.
func (m *Meter) Doubt(now clock.Time) error {
	switch {
	case m.Believed(now) || now.Sub(m.began) < m.Late+m.staleAfter() && len(m.bounds) == 0:
		return nil
	case m.complaint == nil:
		return errors.New("it does not answer")
	}
	return m.complaint
}
