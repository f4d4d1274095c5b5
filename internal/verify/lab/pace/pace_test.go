package pace

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

func TestOneProcessSlowsTheJobInAnother(t *testing.T) {
	s, err := scenario.Parse([]byte("duration: 4s\nmachine: {nodes: 64, cap: 1MW}\njobs: [{id: a, nodes: 'n[0001-0002]', power: 2800, sync: 500ms, wait: 1500}]"))
	if err != nil {
		t.Fatal(err)
	}
	dir, zero := t.TempDir(), clock.Time(time.Minute)
	open := func() Table {
		table, err := Open(dir, s.Machine.Nodes)
		if err != nil {
			t.Fatal(err)
		}
		return table
	}
	slow, free, keeper := open(), open(), NewKeeper(open(), s)
	slow.Landed(0, Setting{At: zero, Expires: zero.Add(1200 * time.Millisecond), Cap: 2000, Floor: 1200})
	free.Landed(1, Setting{At: zero, Expires: zero.Add(time.Hour), Cap: 3100, Floor: 1200})
	for keeper.Due() < 2500*time.Millisecond {
		keeper.Step(zero)
	}
	// The slow node reaches the first barrier after a second. Its lease runs out before it reaches the next.
	for at, want := range map[int]power.Watts{400: 2800, 900: 1500, 1100: 2800, 2400: 1500, 3000: 1500} {
		if got := free.Demand(1, time.Duration(at)*time.Millisecond); got != want {
			t.Errorf("at %d ms the free node demands %v, want %v", at, got, want)
		}
	}
}
