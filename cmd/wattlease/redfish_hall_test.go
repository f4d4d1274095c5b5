package main

import (
	"flag"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/node/redfish/mock"
)

var hallBMCs = flag.Int("bmcs", 0, "run TestAHallOfBMCs with that many, a multiple of 1,000; it takes 5 minutes")

// TestAHallOfBMCs is judged by the BMCs' own account. One in 100 is silent, half of those from the start, and one in 1,000 ignores writes.
func TestAHallOfBMCs(t *testing.T) {
	n := *hallBMCs
	if n == 0 {
		t.Skip("it needs -bmcs")
	}
	span := func(first, last int) string { return fmt.Sprintf("n[%05d-%05d]", first, last) }
	all, halves, limit := span(1, n), []string{span(1, n/2), span(n/2+1, n)}, 2200*power.Watts(n)
	s := &bmcSite{site: newSite(t, all, limit.String(), "--type", "name=bmc nodes="+all+" mode=enforce device=redfish")}
	s.hall = must(mock.Start(mock.Config{
		Dir: t.TempDir(), Nodes: must(hostlist.Expand(all)), PerBMC: 1, Style: mock.Controls, Min: 1200, Max: 3100, Demand: 3100,
		Settle: 5900 * time.Millisecond, Latency: 40 * time.Millisecond, Late: 15 * time.Second, Session: 2 * time.Minute,
	}))
	t.Cleanup(s.hall.Close)
	every := func(first, gap int, fault mock.Fault) {
		for i := first; i <= n; i += gap {
			s.change(span(i, i), mock.Change{Fault: fault})
		}
	}
	busy := func(half int) {
		s.change(halves[half], mock.Change{Demand: new(power.Watts(3100))})
		s.change(halves[1-half], mock.Change{Demand: new(power.Watts(1400))})
	}
	s.createRoots()
	manager := s.start("manager", "--id", "1", "--listen", "127.0.0.1:0")
	s.start("manager", "--id", "2", "--listen", "127.0.0.1:0")
	every(50, 200, mock.Silent)
	agent := s.startAgent(s.hall.File())
	s.await("the nodes are within the cap", func(_ []mock.State, bound power.Watts) bool { return bound <= limit })
	judge := judgeHall(t, s.hall, limit)
	run := func(what string, lasts time.Duration) { t.Log(what+":", measure(agent, lasts), judge()) }
	restart := func() {
		kill(agent)
		agent = s.startAgent(s.hall.File())
	}

	run("all are busy", 40*time.Second)
	every(150, 200, mock.Silent)
	every(507, 1000, mock.Ignore)
	run("more fall silent", 10*time.Second)
	restart()
	run("killed at rest", 10*time.Second)
	s.run(0, words("job", "start", "urgent", span(1, n/4), "--priority", "high", "--no-wait"))
	run("a job takes the others' watts", 40*time.Second)
	s.run(0, words("job", "end", "urgent", "--no-wait"))
	for round, fault := range []func(){
		restart,
		func() { agent.signal(syscall.SIGSTOP); time.Sleep(12 * time.Second); agent.signal(syscall.SIGCONT) },
		func() { kill(manager); restart() },
	} {
		busy(round % 2)
		time.Sleep(8 * time.Second)
		fault()
		run([]string{"killed", "paused", "killed with a manager"}[round]+" while watts move", 40*time.Second)
	}
	for _, node := range s.hall.States() {
		if node.Uncaps > 0 || node.Connections > 2 || node.Fault == mock.Ignore && node.Bound > 1300 && node.Limit != 1200 {
			t.Errorf("in the end: %+v", node)
		}
	}
}

// judgeHall fails the test if the nodes can ever draw more than the limit. Its function describes the time since its last call.
func judgeHall(t *testing.T, hall *mock.Hall, limit power.Watts) func() string {
	var mu sync.Mutex
	var highest, draw power.Watts
	var writes, told int
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	watching.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			states := hall.States()
			bound, drawn := mock.Sum(states)
			mu.Lock()
			highest, draw, writes = max(highest, bound), drawn, 0
			for _, s := range states {
				writes += s.Writes
			}
			mu.Unlock()
		}
	})
	return func() string {
		mu.Lock()
		defer mu.Unlock()
		if highest > limit {
			t.Errorf("the nodes could draw %v under a cap of %v", highest, limit)
		}
		summary := fmt.Sprintf("highest bound %v, last draw %v, %d writes", highest, draw, writes-told)
		highest, told = 0, writes
		return summary
	}
}

// measure waits, and describes what a program has used meanwhile.
func measure(p *program, lasts time.Duration) string {
	process := must(procfs.NewProc(p.cmd.Process.Pid))
	before := must(process.Stat()).CPUTime()
	time.Sleep(lasts)
	cores := (must(process.Stat()).CPUTime() - before) / lasts.Seconds()
	return fmt.Sprintf("%.2f cores, at most %d MB,", cores, must(process.NewStatus()).VmHWM/1e6)
}
