package manager

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

func TestASecondCountsForItsOwnEnclaveAndJob(t *testing.T) {
	for name, change := range map[string]func(*desk){
		"the job ends":    func(d *desk) { d.list(4, wire.Member{Floor: 1200}) },
		"the node leaves": func(d *desk) { d.hear(&wire.Roster{Tenure: d.tenure, Page: wire.Page{Version: 4}}) },
	} {
		t.Run(name, func(t *testing.T) {
			const second = 100
			d := newServingDesk(0)
			d.config.Roots, d.leaderTime = []netip.AddrPort{somewhere}, leaderTime{1000 * second, d.now, d.now}
			d.list(3, wire.Member{Floor: 1200, Job: 1, Priority: power.High})
			for range 4 {
				d.tellRoots(d.now)
			}
			d.now = d.now.Add(time.Second)
			d.reportThat(wire.Report{Seconds: wire.Seconds{End: second + 1, Draws: [3]power.Watts{2000}}})
			change(d)
			for range 4 {
				d.tellRoots(d.now)
			}
			if got := d.drawn[len(d.drawn)-1]; got.Second != second || got.Parts[0].Measured != 2000 || got.ByPriority[power.High] != 2000 {
				t.Errorf("the roots were last told %+v", got)
			}
		})
	}
}

func TestASecondWaitsForASensorThatReadsEveryOtherOne(t *testing.T) {
	const second = 100
	d := newServingDesk(0)
	d.config.Roots, d.leaderTime = []netip.AddrPort{somewhere}, leaderTime{1000 * second, d.now, d.now}
	d.list(3, wire.Member{Floor: 1200, Timing: datasheet.Timing{Sample: 2 * time.Second}})
	for range 34 {
		d.now = d.now.Add(100 * time.Millisecond)
		d.tellRoots(d.now)
	}
	d.reportThat(wire.Report{Seconds: wire.Seconds{End: second + 2, Draws: [3]power.Watts{2100, 2000}}})
	d.tellRoots(d.now)
	if got := d.drawn[len(d.drawn)-1]; got.Second != second || got.Parts[0].Measured != 2000 {
		t.Errorf("the roots were last told %+v", got)
	}
}

func TestASilentNodeCountsAtItsSettingInThatSecond(t *testing.T) {
	const second = 100
	d := newServingDesk(0)
	setting := 1200 + d.granted().Headroom

	began := d.now
	for range 5 * time.Second / tick {
		d.leaderTime = leaderTime{1000*second + d.now.Sub(began).Milliseconds(), d.now, d.now}
		d.config.Roots = []netip.AddrPort{somewhere}
		d.tellRoots(d.now)
		d.config.Roots = nil // the desk has no links for heartbeats
		d.wait(tick)
	}
	want := map[int64]power.Watts{second - 1: 3100, second: setting, second + 1: setting}
	for _, told := range d.drawn {
		if watts, known := want[told.Second]; known && told.Parts[0].Unmeasured == watts {
			delete(want, told.Second)
		}
	}
	if len(want) > 0 || d.members["n1"].heldSetting() != 1200 {
		t.Errorf("the roots were not told %v, but %+v", want, d.drawn)
	}
}
