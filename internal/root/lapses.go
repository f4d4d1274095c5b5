package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// lapsesLife is how long a manager's word on lapses is believed. It repeats that word several times a second for as long as it knows of any.
const lapsesLife = 2 * time.Second

// lapses is the newest such word for an enclave.
type lapses struct {
	heard    clock.Time
	unleased uint32
	ended    []wire.Lapse
}

func (l *lapses) hear(now clock.Time, m *wire.Lapses) {
	*l = lapses{now, m.Unleased, slices.Clone(m.Ended)}
}

// Lapses describes the leases in an enclave that have lately run out, as wire.Lapses does.
type Lapses struct {
	Unleased int
	Ended    []wire.Lapse
}

func (l *lapses) view(now clock.Time) Lapses {
	age := now.Sub(l.heard)
	if age > lapsesLife {
		return Lapses{}
	}
	view := Lapses{int(l.unleased), slices.Clone(l.ended)}
	for i := range view.Ended {
		view.Ended[i].Ago += age
	}
	return view
}
