package main

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"
)

// TestSavedCapSurvivesItsLeader uses no lab: the roots are started as an admin would.
func TestSavedCapSurvivesItsLeader(t *testing.T) {
	t.Parallel()
	s := newSite(t, "n[01-64]", "160kW")
	roots := s.createRoots()
	for _, kilowatts := range []int64{150, 140, 155} {
		leader := s.leader()
		s.start("cap", "set", fmt.Sprint(kilowatts, "kW"), "--no-wait").await("saved")
		roots[leader].signal(os.Kill)
		roots[leader].finish(-1)
		if got := s.status().CapW; got != 1000*kilowatts {
			t.Fatalf("%d kW was saved, and the next leader has %d W", kilowatts, got)
		}
		roots[leader] = s.startRoot(leader)
	}
}

func TestStatusWaitsForALeaderAsLongAsItIsTold(t *testing.T) {
	t.Parallel()
	s := newSite(t, "n[01-64]", "160kW")
	status := s.start("status", "--timeout", "1m")
	time.Sleep(4 * time.Second) // longer than it waits by default
	s.createRoots()
	status.finish(0)
}

func TestASlowRootIsWaitedForAsLongAsTold(t *testing.T) {
	t.Parallel()
	s := newSite(t, "n[01-64]", "160kW")
	roots := s.createRoots()
	s.leader()
	roots[2].signal(syscall.SIGSTOP)
	replace := s.start("root", "replace", "--id", "3", "--data", s.disk(2), "--timeout", "1m")
	time.Sleep(3500 * time.Millisecond) // longer than it waits by default
	roots[2].signal(syscall.SIGCONT)
	replace.await("root 3 is running")
}
