package state

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/bookkeeping"
)

// threadTime is the CPU time of a locked thread. It means something on a crowded host too.
func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Linux has that clock
	return time.Duration(t.Nano())
}

type threadClock struct{}

func (threadClock) Now() clock.Time { return clock.Time(threadTime()) }

// loopTimes sums what one kind of work would take on a leader's loop.
type loopTimes struct{ total, worst time.Duration }

func (l *loopTimes) add(work func()) {
	began := threadTime()
	work()
	took := threadTime() - began
	l.total, l.worst = l.total+took, max(l.worst, took)
}

func (l *loopTimes) report(b *testing.B, name string) {
	b.ReportMetric(l.total.Seconds()*1000/float64(b.N), "ms/"+name)
	b.ReportMetric(l.worst.Seconds()*1000, "ms/worst-"+name)
}

// BenchmarkFlood plays 6 s of the notices of `crowd overload`, whose jobs have nodes all over the machine, and bills them. On a root, the turns are the desk's.
func BenchmarkFlood(b *testing.B) {
	const nodes, began, length = 9600, 1_800_000_000_000, 6000
	for _, c := range []struct{ size, gap int64 }{{38, 1}, {nodes / 2, 50}} {
		random, lists := rand.New(rand.NewPCG(1, 2)), make([]string, 101)
		for i := range lists {
			var names []string
			for _, n := range random.Perm(nodes)[:c.size] {
				names = append(names, fmt.Sprintf("n%04d", n+1))
			}
			lists[i] = hostlist.Compress(names)
		}
		b.Run(fmt.Sprint(c.size), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var notices, turns, counts loopTimes
			for b.Loop() {
				s, asked := New(), []wire.Question(nil)
				s.Apply(1, Command{Clock: billing.Clock{Now: began}, Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100, EnclaveSize: 256}, Cap: 2500 * nodes, Nodes: "n[0001-9600]"}})
				s.KeepBookAt(bookkeeping.NewDesk())
				collector := billing.NewCollector(s.Book(), func(q wire.Question) { asked = append(asked, q) })
				collector.Stopwatch = threadClock{}
				apply := func(times *loopTimes, at int64, command Command) {
					command.Clock.Now = at
					times.add(func() { s.Apply(s.Revision+1, command) })
					s.Book()
					collector.Applied()
				}
				for ms := range int64(length) {
					at, now := began+ms, clock.Time(0).Add(time.Duration(ms)*time.Millisecond)
					if n := ms / c.gap; ms%c.gap == 0 {
						apply(&notices, at, Command{Request: &Request{Kind: StartJob, At: at, Name: fmt.Sprint("s", n%5000), Nodes: lists[n%101]}})
					}
					if now < collector.NextTurn() {
						continue
					}
					answerAll(collector, now, asked)
					var entry *billing.Entry
					asked = nil
					if turns.add(func() { entry = collector.Turn(now, at) }); entry != nil {
						apply(&counts, at, Command{Bills: entry})
					}
				}
			}
			notices.report(b, "notices")
			turns.report(b, "turns")
			counts.report(b, "counts")
		})
	}
}

func answerAll(collector *billing.Collector, now clock.Time, asked []wire.Question) {
	for _, q := range asked {
		for nodes := range q.Nodes.Chunks(wire.MaxAsked) {
			collector.Hear(now, &wire.Answer{Run: q.Run, Nodes: nodes, Tally: wire.Tally{Span: q.Span}}, nil)
		}
	}
}

// BenchmarkFirstList is the roots' part of the API's BenchmarkLargestScheduler: the leader reads the list, and each root applies its parts.
func BenchmarkFirstList(b *testing.B) {
	const jobs, run, at = 8200, 7, 1_800_000_000_000
	random, runs := rand.New(rand.NewPCG(1, 2)), make([][]string, jobs)
	for first := 1; first+run <= MaxNodes; first += run {
		j := max(random.IntN(jobs*5/3)-jobs*2/3, 0) // the first has two fifths
		runs[j] = append(runs[j], fmt.Sprintf("%07d-%07d", first, first+run-1))
	}
	list := Request{Kind: ReconcileJobs, At: at}
	for j, own := range runs {
		if own != nil {
			list.Jobs = append(list.Jobs, ListedJob{Name: fmt.Sprint("job", j), Nodes: "n[" + strings.Join(own, ",") + "]"})
		}
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var read, applied, again loopTimes
	for b.Loop() {
		s := New()
		s.Apply(1, Command{Clock: billing.Clock{Now: at}, Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100, EnclaveSize: 500}, Cap: 2500 * MaxNodes, Nodes: fmt.Sprintf("n[0000001-%07d]", MaxNodes)}})
		s.KeepBookAt(bookkeeping.NewDesk())
		runtime.GC()
		send := func(read, applied *loopTimes) {
			a := NewAbridger(list, MaxNodes, 0)
			for !a.Done() {
				var part *Request
				if read.add(func() { part = a.Step(s) }); part != nil {
					data := Command{Request: part}.Encode()
					applied.add(func() { s.Apply(s.Revision+1, must(DecodeCommand(data))) })
				}
			}
			applied.add(func() { s.Apply(s.Revision+1, Command{Request: new(a.Rest())}) })
		}
		send(&read, &applied)
		s.Book()
		send(&again, &again)
	}
	read.report(b, "read")
	applied.report(b, "applied")
	again.report(b, "again")
}

// BenchmarkPackedList times a first list of 8,192 jobs with shares, and then the ends and starts of 1,000, for each number of jobs on a node.
func BenchmarkPackedList(b *testing.B) {
	const jobs, at = 8192, 1_800_000_000_000
	for _, perNode := range []int{16, 512} {
		list := Request{Kind: ReconcileJobs, At: at}
		for j := range jobs {
			list.Jobs = append(list.Jobs, ListedJob{Name: fmt.Sprint(j), Nodes: fmt.Sprintf("n%03d", 1+j%(jobs/perNode))})
			list.AddShares(fmt.Sprint(j), []Share{{CPUs: 1}})
		}
		b.Run(fmt.Sprint("jobs=", perNode), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var first, again, notices loopTimes
			for b.Loop() {
				s := New()
				s.Apply(1, Command{Clock: billing.Clock{Now: at}, Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100, EnclaveSize: 500}, Cap: 2500 * 512, Nodes: "n[001-512]"}})
				s.KeepBookAt(bookkeeping.NewDesk())
				apply := func(times *loopTimes, r *Request) { times.add(func() { s.Apply(s.Revision+1, Command{Request: r}) }) }
				for _, times := range []*loopTimes{&first, &again} {
					a := NewAbridger(list, jobs, 0)
					for !a.Done() {
						var part *Request
						if times.add(func() { part = a.Step(s) }); part != nil {
							apply(times, part)
						}
					}
					apply(times, new(a.Rest()))
				}
				for _, line := range list.Jobs[:1000] {
					apply(&notices, &Request{Kind: EndJob, At: at + 1, Name: line.Name})
					apply(&notices, &Request{Kind: StartJob, At: at + 2, Name: line.Name, Nodes: line.Nodes})
				}
				s.Book()
			}
			first.report(b, "first")
			again.report(b, "again")
			notices.report(b, "notices")
		})
	}
}

// BenchmarkListFlood plays the lists of `crowd overload`: each replaces all of 19,600 jobs, or ends them. It times what leases wait for.
func BenchmarkListFlood(b *testing.B) {
	const nodes, began = 9600, 1_800_000_000_000
	lists := make([]Request, 3)
	for i, prefix := range []string{"a", "b"} {
		for j := range MostJobs(nodes) {
			lists[i].Jobs = append(lists[i].Jobs, ListedJob{Name: fmt.Sprintf("%s%044d", prefix, j), Title: fmt.Sprintf("%049d", j), Nodes: fmt.Sprintf("n%04d", 1+j%nodes)})
		}
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var read, parts, rests, counts, snapshots loopTimes
	for b.Loop() {
		s, at := New(), int64(began)
		s.Apply(1, Command{Clock: billing.Clock{Now: at}, Genesis: &Genesis{Limits: Limits{Min: 1200, Max: 3100, EnclaveSize: 256}, Cap: 2500 * nodes, Nodes: "n[0001-9600]"}})
		s.KeepBookAt(bookkeeping.NewDesk())
		var asked []wire.Question
		collector := billing.NewCollector(s.Book(), func(q wire.Question) { asked = append(asked, q) })
		apply := func(times *loopTimes, c Command) {
			c.Clock.Now = at
			data := c.Encode()
			times.add(func() { s.Apply(s.Revision+1, must(DecodeCommand(data))) })
			s.Book()
			collector.Applied()
		}
		for n := range 6 {
			list := lists[n%3]
			list.Kind, list.At = ReconcileJobs, at
			for a := NewAbridger(list, len(list.Jobs), s.JobWork()); a != nil; {
				var part *Request
				if read.add(func() { part = a.Step(s) }); part != nil {
					apply(&parts, Command{Request: part})
				}
				if a.Done() {
					list, a = a.Rest(), nil
				}
			}
			apply(&rests, Command{Request: &list})
			for range 100 {
				at += 10
				now := clock.Time(0).Add(time.Duration(at-began) * time.Millisecond)
				answerAll(collector, now, asked)
				asked = nil
				if entry := collector.Turn(now, at); entry != nil {
					apply(&counts, Command{Bills: entry})
				}
			}
			snapshots.add(func() { s.Capture() })
			s.Book()
		}
	}
	for name, times := range map[string]loopTimes{"read": read, "parts": parts, "rests": rests, "counts": counts, "snapshots": snapshots} {
		times.report(b, name)
	}
}
