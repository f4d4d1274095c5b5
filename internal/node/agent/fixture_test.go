package agent

import (
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// bench is a device whose writes land when told to, and the agent's outbox.
type bench struct {
	*Agent
	now       clock.Time
	hardware  datasheet.Hardware
	reading   device.Reading
	writes    []device.Setting
	landed    uint64
	slow      bool
	reports   []wire.Report
	announces int
	announced wire.Announce // the last
}

func (b *bench) Now() clock.Time        { return b.now }
func (b *bench) Sense() *device.Reading { return &b.reading }

func (b *bench) Write(s device.Setting) (uint64, error) {
	if b.writes = append(b.writes, s); !b.slow {
		b.land()
	}
	return uint64(len(b.writes) - 1), nil
}

func (b *bench) Describe() datasheet.Hardware   { return b.hardware }
func (b *bench) land()                          { b.landed = uint64(len(b.writes) - 1) }
func (b *bench) Read() (device.Setting, uint64) { return b.writes[b.landed], b.landed }

func (b *bench) Extend(serial uint64, s device.Setting) error {
	b.writes[serial].Until = s.Until
	return nil
}

func (b *bench) Send(_ netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.Report:
		r := *m // its lists are lent
		r.Tallies, r.Counters, r.Lapses = slices.Concat(m.Tallies), slices.Concat(m.Counters), slices.Concat(m.Lapses)
		b.reports = append(b.reports, r)
	case *wire.Announce:
		b.announces, b.announced = b.announces+1, *m
	}
}

var somewhere = netip.MustParseAddrPort("127.0.0.1:1")

// period is the time between the bench's samples.
const period = 50 * time.Millisecond

// settling is a device whose cuts take a second to settle.
var settling = datasheet.Device{Timing: datasheet.Timing{Write: 500 * time.Millisecond, Settle: time.Second, Sample: period}}

func newBench() *bench { return benchOf(datasheet.Ideal) }

// benchOf returns a bench whose agent has answered a call under fence 5.
func benchOf(d datasheet.Device) *bench {
	b := &bench{
		now: 1e9, writes: []device.Setting{{Cap: 1200, Floor: 1200}}, reading: device.Reading{Draw: 2000},
		hardware: datasheet.Hardware{ID: 1, Sheet: datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 3100}, Device: d}},
	}
	b.restart()
	b.now = b.Agent.writes.sure()
	b.call(5)
	return b
}

func (b *bench) restart() {
	b.Agent = New(Config{Node: "n1", Run: 7, Roots: []netip.AddrPort{somewhere}}, b, b)
}

func (b *bench) call(fence uint64) {
	b.Receive(somewhere, &wire.Call{Node: "n1", Fence: lease.Fence{Revision: fence}})
}

func (b *bench) grant(run, fence, seq uint64, headroom power.Watts) {
	b.Receive(somewhere, &wire.Grant{
		Node: "n1", Run: run, Fence: lease.Fence{Revision: fence}, Seq: seq, Floor: 1200, Headroom: headroom,
		Anchor: b.now, Until: b.now.Add(lease.NodeTerm), Ack: true,
	})
	b.Step()
}

func (b *bench) tick() {
	b.now = b.now.Add(period)
	b.reading.At = b.now
	b.Step()
}

func (b *bench) wait(d time.Duration) {
	for range d / period {
		b.tick()
	}
}

func (b *bench) last() wire.Report { return b.reports[len(b.reports)-1] }
