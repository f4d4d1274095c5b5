package sim

import (
	"cmp"
	"errors"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/meter"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/draws"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/feed"
	"wattlease/internal/verify/lockstep"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// sumPeriod is how often a root's daemon adds up the seconds that are ready.
const sumPeriod = 500 * time.Millisecond

// metering is a playback's meter, and the product's reader of it.
type metering struct {
	*playback
	feed  *feed.Meter
	poll  func(clock.Time) []meter.Value // nil stands for no answer
	terms meter.Terms
	heard map[*rootProcess]*heardDraws

	reader  *meter.Meter
	cluster *meter.Cluster
	stops   int // the faults under which the reader gets nothing done
	sending bool
}

// heardDraws stands in for what a root's daemon keeps beside the root.
type heardDraws struct {
	draws.Draws
	next int64
}

// newMetering must come before the roots start.
func (p *playback) newMetering() *metering {
	m := &metering{playback: p, feed: feed.New(p.scenario.Machine.Meter, p.rng.Uint64(), p.now), heard: map[*rootProcess]*heardDraws{}}
	m.poll, m.terms = m.feed.Poll, feed.Terms(&p.scenario.Machine)
	for _, c := range p.clusters {
		for _, r := range c.roots {
			r.equip = func(config *root.Config) {
				m.heard[r] = &heardDraws{}
				config.Draws = m.heard[r].Hear
			}
			m.every(sumPeriod, func() { m.asLeader(r, func() { m.sumSeconds(r) }) })
		}
	}
	m.every(lockstep.Tick, m.measure)
	return m
}

// warmUp starts the reader, and reports whether it got a reading. It follows the joining of the nodes, which would else count as other loads.
func (m *metering) warmUp() bool {
	m.run(m.scenario.Machine.Meter.Late + m.scenario.Machine.Meter.Sample) // until the meter shows that time
	m.startReader()
	m.every(m.reader.PollEvery(), m.read)
	m.every(meter.Turn, m.turn)
	up := m.await(m.scenario.Machine.Meter.WarmUp(), m.isUp)
	m.run(feed.Settling(&m.scenario.Machine))
	return up
}

// every begins at a random phase.
func (m *metering) every(period time.Duration, f func()) {
	var tick func()
	tick = func() {
		f()
		m.after(period, tick)
	}
	m.after(m.span(0, period), tick)
}

func (m *metering) asLeader(r *rootProcess, f func()) {
	if r.up {
		r.do(func() {
			if r.replica.Status().Leading && r.root.BillClock().Now != 0 {
				f()
			} else {
				m.heard[r].next = 0
			}
		})
	}
}

func (m *metering) sumSeconds(r *rootProcess) {
	heard := m.heard[r]
	var seconds []draws.Second
	seconds, heard.next = heard.Ready(r.root.State(), r.root.BillClock().Now, heard.next)
	for _, second := range seconds {
		r.root.TellSite(second.From, second.Sums[""], second.Unbounded)
	}
}

func (m *metering) measure() {
	var nodes power.Watts
	for _, n := range m.allNodes {
		nodes += n.draw()
	}
	m.feed.Add(m.now, m.now.Sub(cmp.Or(m.zero, clock.Never)), power.Watts(float64(nodes)*(1+m.terms.Overhead)))
}

func (m *metering) startReader() {
	m.cluster = &meter.Cluster{}
	m.reader = meter.New(m.now, m.terms, m.cluster)
}

func (m *metering) read() {
	switch values := m.poll(m.now); {
	case m.stops > 0:
	case values != nil:
		m.reader.Read(m.now, m.now, values)
	default:
		m.reader.Failed(errors.New("no answer"))
	}
}

func (m *metering) turn() {
	leader, asked := m.leader(), m.now
	m.asLeader(leader, func() {
		if m.stops > 0 || m.now.Sub(asked) > meter.CallTimeout {
			return
		}
		m.cluster.Hear(m.now, overview.DescribeDraw(leader.root.State(), m.heard[leader].Recent(), leader.root.BillClock().Now))
		if !m.sending {
			if load, due := m.reader.Next(m.now); due {
				m.send(load)
			}
		}
	})
}

func (m *metering) send(load api.SetLoad) {
	r, reader, givenUp := state.Request{Kind: state.SetLoad, Taken: m.wallTime().UnixMilli()}, m.reader, m.now.Add(meter.CallTimeout)
	overview.FillLoad(&load, &r)
	q := m.ask(r)
	m.sending = true
	m.once(func() bool { return q.answered || m.now >= givenUp }, func() {
		if q.dropped, m.sending = true, false; q.answered && q.result.Refusal == nil {
			reader.Saved(q.result.Revision)
		}
	})
}

// isUp reports whether the roots have a load that comes from the meter.
func (m *metering) isUp() bool {
	load, _ := m.log.state.Schedule.Load(feed.Name)
	return (load.Meter.Watts != 0 || !m.scenario.Machine.Meter.Wavers()) && load.TTL >= m.log.state.ShortestTTL()
}

// fault makes one of the meter's or the reader's, and records it.
func (m *metering) fault(e *scenario.Event) {
	line, lift := record.Fault{Do: e.Do, Meter: e.Meter}, func() {
		if m.stops--; e.Do == scenario.Kill {
			m.startReader()
		}
	}
	if e.Do == scenario.MeterFault {
		lift = m.feed.Fail(e.Meter)
	} else {
		m.stops, line.Target = m.stops+1, []string{scenario.Reader}
	}
	m.recordFault(e, line, lift)
}
