package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func mustQueue(t *testing.T, log string) *Queue {
	t.Helper()
	file, err := Read(strings.NewReader(log), Hints{ForQueue: true})
	if err != nil {
		t.Fatal(err)
	}
	q, err := QueueOf(file, QueueOptions{})
	if err != nil {
		t.Fatal(err)
	}
	return q
}

// fullDays is four days of 100 busy nodes. After two, the clocks go back by so many seconds.
func fullDays(listColumn string, back int) string {
	rng, log := rand.New(rand.NewPCG(1, 1)), "JobID|Start|End|ElapsedRaw|NNodes|"+listColumn+"|ConsumedEnergyRaw\n"
	date := func(at int) string {
		if at >= 2*day {
			at -= back
		}
		return time.Date(2026, 10, 23, 0, 0, at, 0, time.UTC).Format("2006-01-02T15:04:05")
	}
	for first := 0; first < 100; first += 10 {
		for at := 0; at < 4*day; {
			length := min(1800+rng.IntN(12000), 4*day-at)
			log += fmt.Sprintf("%d|%s|%s|%d|10|n[%d-%d]|%d\n", at*100+first+1, date(at), date(at+length), length, first, first+9, 30000*length)
			at += length
		}
	}
	return log
}

func nodeHours(q *Queue) (sum float64) {
	for _, job := range q.Jobs {
		sum += float64(job.Nodes) * job.Length / 3600
	}
	return sum
}

func TestAChangeOfTheClocksAddsNoNodes(t *testing.T) {
	for _, column := range []string{"NodeList", "Comment"} {
		if q := mustQueue(t, fullDays(column, 3600)); q.Nodes != 100 {
			t.Errorf("with the column %s, the machine has %d nodes", column, q.Nodes)
		}
	}
}

func TestScalingKeepsTheLoad(t *testing.T) {
	q := mustQueue(t, fullDays("NodeList", 0))
	for _, nodes := range []int{5, 19, 100, 119} {
		if got, want := nodeHours(q.Scaled(nodes)), 96*float64(nodes); math.Abs(got-want) > want/50 {
			t.Errorf("%d nodes have %.0f node-hours, want %.0f", nodes, got, want)
		}
	}
}

func TestOneOddJobSetsNeitherTheIdleDrawNorTheSpan(t *testing.T) {
	plain := mustQueue(t, fullDays("NodeList", 0))
	q := mustQueue(t, fullDays("NodeList", 0)+"2|2026-10-24T00:00:00|2026-10-24T00:00:05|5|1|n100|70\n"+
		"3|2026-10-26T23:00:00|2026-11-09T23:00:00|1209600|1|n100|3628800000\n")
	if plain.Idle-q.Idle > 1 || q.Span != plain.Span {
		t.Errorf("idle is %v and the span %v s, want %v and %v s", q.Idle, q.Span, plain.Idle, plain.Span)
	}
}

func TestSmallJobsShareNodesIfTheMachineHadTooFew(t *testing.T) {
	for jobs, want := range map[int]float64{256: 32, 60: 60} {
		log := "; MaxNodes: 64\n; MaxProcs: 512\n"
		for id := range jobs {
			log += fmt.Sprintln(id, "0 0 3600 1 -1 -1 1 3600 -1 1 1 1 -1 1 1 -1 -1")
		}
		if got := nodeHours(mustQueue(t, log)); got != want {
			t.Errorf("%d jobs of one core take %v node-hours, want %v", jobs, got, want)
		}
	}
}

func TestADeviceThatStopsReadingIsNotAddedFromThenOn(t *testing.T) {
	trace := "time_s,psu,watts\n"
	for at := range 60 {
		if at < 20 {
			trace += fmt.Sprintf("%d,1,1000\n%[1]d,2,1000\n", at)
		} else {
			trace += fmt.Sprintf("%d,1,2000\n%[1]d,2,N/A\n", at)
		}
	}
	file, err := Read(strings.NewReader(trace), Hints{})
	if err != nil || file.Shape.peak != 2000 || !strings.Contains(strings.Join(file.Notes, " "), "line 41") {
		t.Errorf("got %+v, %q, %v", file.Shape, file.Notes, err)
	}
}

func TestOnlyANodeThatStopsWithinARunIsLeftOut(t *testing.T) {
	trace := "time_s,node,watts\n"
	for _, lengths := range [][2]int{{20, 20}, {60, 0}, {60, 20}} {
		for node, length := range lengths {
			for at := range length {
				trace += fmt.Sprintf("%d,n%d,%d\n", at, node, 1000+at/30*1000)
			}
		}
	}
	file, err := Read(strings.NewReader(trace), Hints{})
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range file.Shape.runs[1:] {
		if len(r.mean) != 60 || r.mean[59] != 2000 {
			t.Errorf("a run is %v", r.mean)
		}
	}
}

func TestALoggerThatIsLeftRunningCostsNoOtherNodesReadings(t *testing.T) {
	for _, lengths := range [][]int{{30, 30, 60}, {60, 72, 200}} {
		trace := "time_s,node,watts\n"
		for node, length := range lengths {
			for at := range length {
				trace += fmt.Sprintf("%d,n%d,%d\n", at, node, 1000+node*1000)
			}
		}
		if file, err := Read(strings.NewReader(trace), Hints{}); err != nil || file.Shape.peak != 2000 {
			t.Errorf("got %+v, %q, %v", file.Shape, file.Notes, err)
		}
	}
}

func TestOneOverlapDoesNotMakeJobsShareNodes(t *testing.T) {
	log := "; MaxNodes: 1\n; MaxProcs: 8\n"
	for id, start := range []int{0, 3599, 7200, 10800} {
		log += fmt.Sprintln(id, start, "0 3600 4 -1 -1 4 3600 -1 1 1 1 -1 1 1 -1 -1")
	}
	if got := nodeHours(mustQueue(t, log)); got != 4 {
		t.Errorf("the jobs take %v node-hours", got)
	}
}
