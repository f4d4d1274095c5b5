package audit

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	_ "wattlease/internal/testutil/fixedseed"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// device gives nodes first to last a named device.
func (r run) device(name string, first, last int) {
	r.t.Helper()
	m := &r.Scenario.Machine
	kind := scenario.Type{Sheet: m.Sheet(first), Idle: m.Idle}
	var err error
	if kind.Device, err = datasheet.Named(name); err != nil {
		r.t.Fatal(err)
	}
	for node := first; node <= last; node++ {
		kind.Nodes = append(kind.Nodes, node)
	}
	m.Types = append(m.Types, kind)
}

func TestBounds(t *testing.T) {
	const settle = 100 * millisecond // of inband; bmc's is a second
	checkEdges(t, []edge{
		{"a raise before a cut has settled", Cap, 5*second + settle - 1, "the machine", func(r run, by int64) {
			r.device("inband", 1, nodes)
			r.set(1, 1, 5*second, onward, 1999)
			r.set(2, 2, 5*second+settle-by, onward, 2001)
		}},
		{"a raise before a lapse has settled", Cap, 6*second + lease - 1, "the machine", func(r run, by int64) {
			r.device("bmc", 1, 1)
			r.Settings.Rows[0] = r.Settings.Rows[0][:7]
			r.fault(scenario.Kill, 5*second, onward, "n0001")
			r.set(2, 2, 6*second+lease-by, onward, 2800)
		}},
		{"only the node that fell is waited for", Cap, 5*second + settle - 1, "the machine", func(r run, by int64) {
			r.device("inband", 1, 1)
			r.device("bmc", 2, nodes)
			r.set(1, 1, 5*second, onward, 1999)
			r.set(2, 2, 5*second+settle-by, onward, 2001)
		}},
		{"a lowering has 5 s for its settings", CapChange, 15 * second, "set_cap 304kW", func(r run, by int64) {
			r.device("bmc", 1, 1)
			lowering(r, 15*second+by)
		}},
		{"and the longest settle more for its bounds", CapChange, 16 * second, "set_cap 304kW", func(r run, by int64) {
			r.device("bmc", 1, 1)
			lowering(r, 11*second)
			r.set(1, 1, 15*second+500*millisecond, onward, 1899)
			r.set(2, 2, 16*second-1, 16*second+by, 1901)
		}},
		{"done before the bounds fit", CapChange, 11*second + settle, "set_cap 304kW", func(r run, by int64) {
			r.device("inband", 1, nodes)
			lowering(r, 11*second+by).DoneUS = new(zero + 11*second + settle)
			r.books(11*second+1, 304_000, 192_000, 56_000, 56_000)
		}},
	})
}

// The sweep is compared with looking at every microsecond.
func TestSweep(t *testing.T) {
	const length = 40
	rapid.Check(t, func(t *rapid.T) {
		r := record.New(&scenario.Scenario{Machine: scenario.NewMachine(3, 6000)})
		settle := rapid.Int64Range(0, 9).Draw(t, "settle")
		r.Run.EndUS, r.Scenario.Machine.Device.Settle = length, time.Duration(settle)*time.Microsecond
		for i := range r.Settings.Rows {
			at := int64(0)
			for _, gap := range rapid.SliceOfN(rapid.Int64Range(0, 6), 0, 12).Draw(t, "gaps") {
				at += gap
				r.Settings.Rows[i] = append(r.Settings.Rows[i], record.Row{
					TimeUS: at, UntilUS: at + rapid.Int64Range(-1, 7).Draw(t, "lease"),
					Cap: rapid.SampledFrom([]int32{1200, 2000, 2001, 2800}).Draw(t, "cap"), Floor: 1200,
				})
			}
		}
		a, _ := newAuditor(r)
		for back, sum := range map[int64]signal{0: a.settingChanges(), settle: a.sumLevels(a.theCap().nodes, level.boundOf)} {
			var swept, looked [length + 1]bool
			for _, e := range sum.over(6000, a.judged()) {
				for at := e.from; at < e.to; at++ {
					swept[at] = true
				}
			}
			for at := range int64(length + 1) {
				var total power.Watts
				for _, rows := range r.Settings.Rows {
					total += highestSetting(rows, at-back, at)
				}
				looked[at] = total > 6000
			}
			if swept != looked {
				t.Fatalf("over the last %d µs: swept %v\nlooked %v", back, swept, looked)
			}
		}
	})
}

func highestSetting(rows []record.Row, first, last int64) (highest power.Watts) {
	for at := first; at <= last; at++ {
		setting := power.Watts(1200)
		for _, row := range rows {
			if row.TimeUS <= at {
				setting = row.At(at)
			}
		}
		highest = max(highest, setting)
	}
	return highest
}
