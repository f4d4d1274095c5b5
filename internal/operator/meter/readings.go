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

// reading is what the meter gave for a time that ended within a span.
type reading struct {
	watts   float64
	ended   span
	scraped bool          // it may be a mean over much less than one Sample
	stood   time.Duration // for up to so long the meter may have held it before it was scraped
	fault   error         // of the poll after it. The meter may have failed within this reading's time
}

// part is the last of one of a meter's values, and the widest span in which the meter can first have given that.
type part struct {
	Value
	appeared span
	stood    time.Duration // as in a reading
}

type readings struct {
	began     clock.Time
	parts     []part
	polled    clock.Time // when the last poll that was answered began
	ended     span       // of the last reading
	slides    bool       // since then, the meter has given a new value in less than one Sample
	waiting   []reading  // for the roots to tell of the draw in their time
	distrust  int        // how many more readings are dropped
	complaint error      // of the last poll or reading, if something was wrong with it
}

var (
	errFrozen  = errors.New("its reading has stopped changing")
	errSetBack = errors.New("its samples are dated before those that it gave earlier; check the server's clock, and restart this reader if those were dated wrongly")
)

// Failed takes a poll that got no reading.
func (m *Meter) Failed(err error) { m.complaint = err }

// Read takes the answer to a poll that began and ended at those times. Every reading passes through here.
func (m *Meter) Read(began, now clock.Time, values []Value) {
	if len(m.parts) != len(values) { // nobody knows for how long the first have stood
		m.parts = make([]part, len(values))
		for i, v := range values {
			m.parts[i] = part{Value: v, appeared: span{now.Add(-remembered), now.Add(-remembered)}}
		}
	}
	r, news := reading{watts: Sum(values), ended: span{clock.Never, math.MinInt64}}, false
	for i, v := range values {
		p := &m.parts[i]
		if v.Scrape.Stamp < p.Scrape.Stamp {
			m.complaint = errSetBack
			return
		}
		before := p.appeared
		if v.isScraped() {
			m.followScraped(p, v, now)
		} else {
			m.followPolled(p, v, span{began, now})
		}
		news, r.scraped, r.stood = news || p.appeared != before, r.scraped || v.isScraped(), max(r.stood, p.stood)
		r.ended = span{min(r.ended.from, p.appeared.from.Add(-m.Late)), max(r.ended.to, p.appeared.to.Add(-m.Late))}
	}
	m.polled = began
	switch err, age := m.Check(values), now.Sub(r.ended.from)-m.Late; {
	case err != nil && len(m.waiting) > 0:
		m.waiting[len(m.waiting)-1].fault, m.complaint = err, err
	case err != nil:
		m.disbelieve(err)
	case !news || r.ended.length() > m.StaleAfter():
		if m.distrust == 0 && m.caught == nil && age > 3*m.Sample { // between two samples a repeat is no fault
			m.complaint = errFrozen
		}
	case age > m.StaleAfter():
		m.complaint = fmt.Errorf("its reading is %v old", age.Round(time.Second))
	default:
		m.queue(r)
	}
	for len(m.waiting) > 0 && now.Sub(m.waiting[0].ended.to) > m.Late+m.StaleAfter() {
		m.waiting, m.complaint = m.waiting[1:], errNoDraw
	}
}

// followPolled dates a value that comes straight from the meter. A new one appeared at some time since the last answer, however
// long ago that was. A repeat is no news, as the meter may have frozen. If that is steady, a repeat is up to one Sample old.
func (m *Meter) followPolled(p *part, v Value, poll span) {
	switch {
	case p.differsFrom(v):
		p.appeared = span{m.polled, poll.to}
	case m.Steady && (!m.IncludesNodes || poll.from.Sub(p.appeared.to) >= m.nearlySample()): // against the nodes, each sample counts once
		p.appeared = span{poll.from.Add(-m.Sample), poll.to}
	}
	p.Value = v
}

// followScraped dates a sample in two ways, by its age and by the sample before. A step of the server's clock spoils only one of those.
func (m *Meter) followScraped(p *part, v Value, now clock.Time) {
	since := time.Duration(v.Scrape.Stamp-p.Scrape.Stamp) * time.Millisecond
	if since == 0 {
		return
	}
	if m.Steady || p.differsFrom(v) {
		p.appeared = span{min(v.Scrape.From, p.Scrape.From.Add(since)), min(max(v.Scrape.To, p.Scrape.To.Add(since)), now)}
		if p.stood = m.Sample; p.differsFrom(v) {
			p.stood = min(since, m.Sample)
		}
		if since > m.Sample*3/2 && p.differsFrom(v) { // the meter may have given it before a scrape that was missed
			p.appeared.from = min(p.appeared.from, p.Scrape.From)
		}
	}
	p.Value = v
}

func (p *part) differsFrom(v Value) bool {
	return math.Float64bits(v.Watts) != math.Float64bits(p.Watts)
}

// nearlySample is the least time between two samples, on a meter whose timing wavers.
func (m *Meter) nearlySample() time.Duration { return m.Sample * 9 / 10 }

// queue drops a reading that cannot have ended one Sample after the last. A window would count its time twice.
func (m *Meter) queue(r reading) {
	if last := m.ended; last != (span{}) {
		due := last.from.Add(m.nearlySample())
		switch {
		case r.ended.from <= last.from:
			return
		case r.ended.to < due || m.slides && r.ended.from < due:
			m.slides = true
			return
		case !m.slides && len(m.parts) == 1 && !r.scraped:
			r.ended = m.inStep(r.ended)
		}
	}
	m.waiting, m.ended, m.slides = append(m.waiting, r), r.ended, false
}

// inStep narrows the time in which a reading ended, if that must have been one Sample after the last. Polls that date
// neighbours wrongly by different amounts would count some of the nodes' energy twice.
func (m *Meter) inStep(ended span) span {
	const drift = 100 // a meter's clock is right to one part in so many
	due := span{m.ended.from.Add(m.Sample), m.ended.to.Add(m.Sample)}.widened(m.Sample / drift)
	if max(m.ended.length(), ended.length()) >= m.Sample || due.overlap(ended) <= 0 {
		return ended
	}
	return span{max(due.from, ended.from), min(due.to, ended.to)}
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

// disbelieve also takes back the reading before, in whose time the meter may have begun to fail.
func (m *Meter) disbelieve(cause error) { m.complaint, m.distrust, m.latest = cause, probation, nil }

// StaleAfter returns for how long a reading counts once it can be read.
func (t *Terms) StaleAfter() time.Duration { return 2*t.Sample + patience }

// Doubt returns why the meter is not believed, or nil. A meter that has only just been opened is in no doubt yet.
func (m *Meter) Doubt(now clock.Time) error {
	switch {
	case m.Believed(now) || now.Sub(m.began) < m.Late+m.StaleAfter() && len(m.bounds) == 0:
		return nil
	case m.complaint == nil:
		return errors.New("it does not answer")
	}
	return m.complaint
}
