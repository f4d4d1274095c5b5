package meter

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/api"
)

// Readers tell each other through the roots which meters they have caught under their nodes, and which are mended.

// catchesPerCall keeps a call small. The rest follow in the next.
const catchesPerCall = 1000

// catches is the roots' list of those.
type catches struct {
	byName   map[[2]string]api.Catch // by load and circuit
	bySource map[uint32]api.Catch    // those that are not mended
}

func indexCatches(all []api.Catch) (c catches) {
	if len(all) > 0 {
		c = catches{map[[2]string]api.Catch{}, map[uint32]api.Catch{}}
	}
	for _, catch := range all {
		if c.byName[[2]string{catch.Load, catch.Circuit}] = catch; !catch.Mended && catch.Source != 0 {
			c.bySource[catch.Source] = catch
		}
	}
	return c
}

// HearCatches takes in what other readers have found of a load's meter, or of its meter of one circuit.
func (m *Meter) HearCatches(now clock.Time, d api.Draw, load, circuit string) {
	m.hearCatches(now, indexCatches(d.Catches), load, circuit)
}

func (m *Meter) hearCatches(now clock.Time, all catches, load, circuit string) {
	word, known := all.byName[[2]string{load, circuit}]
	if m.told = word; !known { // it may have been caught under another name
		word, known = all.bySource[m.Source]
	}
	if !known || word.Revision == m.heard || !m.IncludesNodes {
		return
	}
	at := now.Add(-(time.Duration(word.AgeMS) * time.Millisecond).Abs())
	if word.Revision < m.heard && m.mended != 0 && at < m.mended { // a restore has brought it back
		return
	}
	if m.heard = word.Revision; word.Mended {
		m.mended = at
	}
	switch {
	case m.caught == nil && !word.Mended:
		m.Resume(Catch{float64(word.MeterW), float64(word.NodesW), float64(word.OtherW)}, at)
	case m.caught != nil && word.Mended && m.again < at:
		m.Pardon()
	}
}

// tellCatch adds to some news what the roots have yet to hear of the meter.
func (m *Meter) tellCatch(now clock.Time, news []api.Catch, circuit string) []api.Catch {
	c, caught := m.Caught()
	if caught == (m.told.Revision != 0 && !m.told.Mended) || !m.cluster.TakesLosses || !m.IncludesNodes || len(news) == catchesPerCall {
		return news
	}
	word := api.Catch{Circuit: circuit, Source: m.Source, Mended: !caught, Revision: m.told.Revision}
	if caught {
		word.MeterW, word.NodesW, word.OtherW, word.AgeMS = int64(c.MeterW), int64(c.NodesW), int64(c.OtherW), max(now.Sub(m.at).Milliseconds(), 0)
	}
	return append(news, word)
}
