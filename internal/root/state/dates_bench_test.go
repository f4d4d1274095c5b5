package state

import (
	"fmt"
	"testing"
)

// BenchmarkDating times single entries on the loop that renews leases, each after a list has started 10,000 jobs.
func BenchmarkDating(b *testing.B) {
	start := Request{Kind: ReconcileJobs, At: atSecond(0)}
	dated := Request{Kind: ReconcileJobs, Notes: ListNotes{Ended: map[string]int64{}}}
	accounted := Request{Kind: DateRuns, Notes: ListNotes{Dates: &Dates{Period: between(atSecond(0), atSecond(30))}}}
	for i := range 10_000 {
		line := ListedJob{Name: fmt.Sprint(i), Nodes: fmt.Sprint("n", i)}
		start.Jobs, dated.Notes.Ended[line.Name] = append(start.Jobs, line), atSecond(20)
		if i < 500 {
			accounted.Jobs = append(accounted.Jobs, line)
			accounted.Notes.Dates.Runs = append(accounted.Notes.Dates.Runs, DatedRun{Started: atSecond(0), Suspended: []Interval{between(atSecond(10), atSecond(20))}})
		}
	}
	for name, r := range map[string]Request{"10000 undated ends": {Kind: ReconcileJobs}, "10000 dated ends": dated, "500 suspensions": accounted} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				s := New()
				s.Apply(1, Command{Genesis: &Genesis{Epoch: 1, Limits: Limits{Min: 100, Max: 300, EnclaveSize: 128}, Cap: 3_000_000, Nodes: "n[0-9999]"}})
				s.Apply(2, Command{Request: &start})
				r.At = atSecond(30)
				b.StartTimer()
				if result := s.Apply(3, Command{Request: &r}); result.Refusal != nil {
					b.Fatal(result.Refusal)
				}
			}
		})
	}
}
