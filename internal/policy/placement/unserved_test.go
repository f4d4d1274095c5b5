package placement

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// ailing is an enclave of 500 nodes, some of which are silent.
type ailing struct {
	Source
	manager         wire.Session
	silent, surveys int
}

func (a *ailing) Status(clock.Time) Status {
	return Status{Manager: a.manager, Assigned: true, Size: 500, Members: 500, Answering: 500 - a.silent, Reporting: true, Confirmed: 1}
}
func (a *ailing) MemberNames() []string   { return strings.Fields("a b c d e f") }
func (a *ailing) SilentNames() []string   { return nil }
func (a *ailing) AwaitsNodes() bool       { return true }
func (a *ailing) WantReadings(clock.Time) { a.surveys++ }
func (a *ailing) Target(node string) (wire.Target, bool) {
	return wire.Target{Node: node, Addr: netip.MustParseAddrPort("10.0.0.1:1")}, true
}

// ward has 500 enclaves that each miss a node, all under the first of two managers.
type ward struct {
	Placer
	now          clock.Time
	enclaves     []*ailing
	rivalReaches bool // the second manager reaches every node. Nobody else reaches any
	pings, moves int
}

func newWard(rivalReaches bool) *ward {
	w := &ward{now: clock.Time(time.Minute), rivalReaches: rivalReaches}
	for i := range 500 {
		w.enclaves = append(w.enclaves, &ailing{manager: wire.Session{Manager: 1}, silent: 1})
		w.Enclaves = append(w.Enclaves, NewEnclave(w.enclaves[i]))
	}
	return w
}

func (w *ward) Send(_ netip.AddrPort, m wire.Message) {
	s := m.(*wire.Survey)
	w.pings += len(s.Targets)
	for _, target := range s.Targets {
		if w.rivalReaches && s.Manager == 2 {
			w.HearReached(&wire.Reached{Session: s.Session, Pong: wire.Pong{Survey: s.Number, Node: target.Node}})
		}
	}
}

func (w *ward) wait(length time.Duration) {
	for range length / reviewGap {
		w.now = w.now.Add(reviewGap)
		for id := range uint32(2) {
			w.Hear(w.now, netip.AddrPort{}, &wire.Hello{Session: wire.Session{Manager: id + 1}, Stamp: w.now}, lease.Fence{})
		}
		w.Assign(w.now, w, func(string, wire.Session) { w.moves++ })
	}
}

func TestSurveysThatHelpKeepTheirSpeed(t *testing.T) {
	w := newWard(true)
	if w.wait(time.Second); w.moves != 500 {
		t.Errorf("%d enclaves have left a deaf manager after a second", w.moves)
	}
}

func TestSurveysThatHelpNobodySlowDownAndPassNoEnclaveOver(t *testing.T) {
	w := newWard(false)
	w.wait(2 * time.Second)
	w.pings = 0
	if w.wait(20 * time.Second); w.pings/20 > 10_000 {
		t.Errorf("%d pings are sent each second", w.pings/20)
	}
	for i, e := range w.enclaves {
		if e.surveys < max(w.enclaves[0].surveys-1, 1) {
			t.Fatalf("enclave %d has had %d surveys, and the first %d", i, e.surveys, w.enclaves[0].surveys)
		}
	}
}

func TestAnEnclaveThatLosesItsNodesIsSurveyedNext(t *testing.T) {
	w := newWard(false)
	w.wait(500 * time.Millisecond)
	last := w.enclaves[499]
	last.silent, last.surveys = 500, 0
	if w.wait(maxSurveyPace + reviewGap); last.surveys == 0 {
		t.Error("it waits behind enclaves that miss one node")
	}
}
