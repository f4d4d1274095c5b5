package state

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"

	"wattlease/internal/base/datasheet"
)

// These time what one entry or one snapshot costs on the largest cluster.

func largest() *State {
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{
		Limits: Limits{Min: 1200, Max: 3100, EnclaveSize: 500}, Cap: 2500 * MaxNodes, Nodes: fmt.Sprintf("n[0000001-%07d]", MaxNodes),
	}})
	var heard []Announcement
	for i, n := range s.ordered {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 7000)
		heard = append(heard, Announcement{Node: n.Name, Addr: addr, Hardware: datasheet.Hardware{ID: rand.Uint64(), Sheet: *s.defaultSheet()}, Floor: 1200})
	}
	s.Apply(2, Command{Update: &Update{Heard: Group(heard)}})
	return s
}

// scattered returns jobs that share out the largest cluster, in runs of 8 nodes.
func scattered(jobs int) []ListedJob {
	const run = 8
	ranges := make([][]string, jobs)
	for first := 1; first <= MaxNodes; first += run {
		j := first / run % jobs
		ranges[j] = append(ranges[j], fmt.Sprintf("%07d-%07d", first, first+run-1))
	}
	list := make([]ListedJob, jobs)
	for j := range list {
		list[j] = ListedJob{Name: fmt.Sprint("j", j), Nodes: "n[" + strings.Join(ranges[j], ",") + "]"}
	}
	return list
}

func BenchmarkLargest(b *testing.B) {
	s, list, half := largest(), scattered(8000), scattered(2)[0]
	apply := func(r Request) {
		if result := s.Apply(s.Revision+1, Command{Request: &r}); result.Refusal != nil {
			b.Fatal(result.Refusal.Message)
		}
	}
	timeOf := func(name string, before, timed Request) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				apply(before)
				b.StartTimer()
				apply(timed)
			}
		})
	}
	none, all := Request{Kind: ReconcileJobs}, Request{Kind: ReconcileJobs, Jobs: list}
	start := Request{Kind: StartJob, Name: half.Name, Nodes: half.Nodes}
	timeOf("first list", none, all)
	timeOf("same list", all, all)
	timeOf("half starts", none, start)
	timeOf("half ends", start, Request{Kind: EndJob, Name: half.Name})
	timeOf("all floors", Request{Kind: SetFloor, Nodes: half.Nodes, Watts: 1200}, Request{Kind: SetFloor, Nodes: fmt.Sprintf("n[0000001-%07d]", MaxNodes), Watts: 1300})
	apply(all)
	var data []byte
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			data = s.Snapshot()
		}
		b.ReportMetric(float64(len(data)), "bytes")
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			must(Restore(data))
		}
	})
}

func TestASnapshotIsThePlainEncodingOfItsImage(t *testing.T) {
	s := New()
	s.Apply(1, Command{Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100, EnclaveSize: 64}, Cap: 250_000, Nodes: "n[1-100]"}})
	for jobs := range 8 {
		img := image{Format: s.Format(), Bills: s.Book().Image()}
		for _, section := range sections {
			section.store(s, &img)
		}
		if len(img.Bills.Runs) != jobs || string(s.Snapshot()) != string(encode(img)) {
			t.Errorf("they differ with %d jobs and %d runs", jobs, len(img.Bills.Runs))
		}
		s.Apply(s.Revision+1, Command{Request: &Request{Kind: StartJob, Name: fmt.Sprint(jobs), Nodes: fmt.Sprint("n", jobs+1)}})
	}
}
