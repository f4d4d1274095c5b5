package audit

import (
	"cmp"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/generate"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// BenchmarkDir audits a made-up record of halcyon-day, or of the day that
// BENCH_DAY names. It is heavier than a real one: every node's setting
// changes every 110 ms, and five replicas each write 440 revisions a second.
// BENCH_RACK gives it racks of that many nodes, in rows of 16.
func BenchmarkDir(b *testing.B) {
	s, err := generate.Day(cmp.Or(os.Getenv("BENCH_DAY"), "halcyon-day"), 1, "")
	if err != nil {
		b.Fatal(err)
	}
	if size, _ := strconv.Atoi(os.Getenv("BENCH_RACK")); size > 0 {
		addRacks(&s.Machine, size)
	}
	r, m, random := record.New(s), &s.Machine, rand.New(rand.NewPCG(1, 1))
	r.Run = record.Run{ZeroUS: zero, EndUS: zero + s.Duration.Microseconds()}
	held := map[string]power.Watts{}
	for i := range r.Settings.Rows {
		name := m.EnclaveOf(i + 1)
		held[name] += 1300
		for at := zero + random.Int64N(110*millisecond); at < r.Run.EndUS; at += 110 * millisecond {
			r.Settings.Rows[i] = append(r.Settings.Rows[i], record.Row{
				TimeUS: at, UntilUS: at + lease, Cap: 2500 - random.Int32N(100), Floor: 1200, Enclave: r.Settings.EnclaveIndex(name), Manager: 1,
			})
		}
	}
	for at := zero; at < r.Run.EndUS; at += second / 440 {
		for replica := range int64(5) {
			r.Ledger = append(r.Ledger, record.Ledger{TimeUS: at + replica, Revision: uint64(at), Cap: m.Cap, Floors: m.Min * power.Watts(m.Nodes), Held: held})
		}
	}
	dir := save(b, r)
	for b.Loop() {
		if report, err := judgeDir(dir); err != nil || !report.Promises[Cap].OK {
			b.Fatal(report, err)
		}
	}
}

// addRacks makes circuits that the ideal often fills.
func addRacks(m *scenario.Machine, size int) {
	all := make([]int, m.Nodes)
	for i := range all {
		all[i] = i + 1
	}
	for _, kind := range []struct{ size, each int }{{16 * size, 2583}, {size, 2781}} {
		for nodes := range slices.Chunk(all, kind.size) {
			m.Circuits = append(m.Circuits, scenario.Circuit{Name: strconv.Itoa(len(m.Circuits)), Nodes: nodes, Limit: power.Watts(kind.each * len(nodes))})
		}
	}
}
