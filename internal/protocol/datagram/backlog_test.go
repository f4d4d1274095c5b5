package datagram

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
)

// arrivals is a root that notes the kinds of message that it gets.
type arrivals []wire.Kind

func (a *arrivals) Receive(_ clock.Time, _ netip.AddrPort, m wire.Message) {
	*a = append(*a, m.Route().Kind)
}
func (a *arrivals) Step(clock.Time) clock.Time { return clock.Never }

func TestAHeartbeatPassesAFloodOfAnnouncementsAndOnlyRepeatsAreLost(t *testing.T) {
	l, err := Listen(Config{Addr: loopback, Sealer: seal.ForRoot(secret)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var got arrivals
	l.handler = &got
	const flood = 3 * nodesPerTurn
	agent := seal.ForNodes(map[string]seal.Key{"a": secret.Node("a")})
	for run := range uint64(2 * flood) {
		sealed, _ := agent.Seal(nil, &wire.Announce{Node: "a", Run: min(run+1, flood)})
		l.unpack(loopback, sealed)
	}
	sealed, _ := seal.ForManager(secret, 1).Seal(nil, &wire.Hello{Session: wire.Session{Manager: 1}})
	l.unpack(loopback, sealed)
	l.deliverArrivals(0)
	if len(got) != nodesPerTurn+1 || got[nodesPerTurn] != wire.KindHello {
		t.Fatalf("the first turn took %d messages, the last of kind %d", len(got), got[len(got)-1])
	}
	for l.turn(false) {
	}
	if len(got) != flood+1 {
		t.Fatalf("%d of %d messages arrived", len(got), flood+1)
	}
}

// swampedRoot returns the loop of a root that takes no announcements until it is told to, and an agent's sealer.
func swampedRoot(t *testing.T) (l *Loop, got *arrivals, relieve func(), agent *seal.Sealer) {
	swamped := true
	l, err := Listen(Config{Addr: loopback, Sealer: seal.ForRoot(secret), Buffer: LargeBuffer, Swamped: func() bool { return swamped }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	got = new(arrivals)
	l.handler = got
	return l, got, func() { swamped = false }, seal.ForNodes(map[string]seal.Key{"a": secret.Node("a")})
}

func TestAnnouncementsWaitUnopenedForASwampedRootAndARepeatTakesTheOlderOnesPlace(t *testing.T) {
	l, got, relieve, agent := swampedRoot(t)
	for i, echo := range []uint64{0, 0, 7, 0} { // the third answers a probe
		sealed, _ := agent.Seal(nil, &wire.Announce{Node: "a", Echo: echo, Clock: clock.Time(i + 1)})
		l.unpack(loopback, sealed)
	}
	if l.deliverArrivals(0); l.turn(false) || len(*got) != 0 {
		t.Fatalf("the loop does not rest, or has delivered some: %v", *got)
	}
	relieve()
	if l.turn(false); len(*got) != 2 {
		t.Errorf("%d announcements arrived", len(*got))
	}
}

// A full socket loses managers' heartbeats too.
func TestATurnWithABacklogEmptiesTheSocket(t *testing.T) {
	l, _, _, agent := swampedRoot(t)
	sender, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(l.Addr()))
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	const sent = 2*batchSize + 1
	for run := range uint64(sent) {
		sealed, _ := agent.Seal(nil, &wire.Announce{Node: "a", Run: run})
		if _, err := sender.Write(sealed); err != nil {
			t.Fatal(err)
		}
	}
	if l.turn(false); len(l.backlog.waiting) != sent { // a first turn has no time for reading
		t.Errorf("the turn read %d of %d", len(l.backlog.waiting), sent)
	}
}

// overloaded is a manager that notes each node's reports, and when a root was heard among them.
type overloaded struct {
	reports      map[string][]uint64
	heard, ahead int // reports in all, and before the root's message
}

func (o *overloaded) Step(clock.Time) clock.Time { return clock.Never }

func (o *overloaded) Receive(_ clock.Time, _ netip.AddrPort, m wire.Message) {
	if r, ok := m.(*wire.Report); ok {
		o.reports[r.Node], o.heard = append(o.reports[r.Node], r.Acked), o.heard+1
	} else {
		o.ahead = o.heard
	}
}

func TestAnAwaitedReportIsNotSetAside(t *testing.T) {
	l := &Loop{config: Config{Awaited: func(node []byte) bool { return string(node) == "a" }}}
	l.backlog.takesReports, l.backlog.opened = true, nodesPerTurn
	agent := seal.ForNodes(map[string]seal.Key{"a": secret.Node("a"), "b": secret.Node("b")})
	for _, node := range []string{"a", "b"} {
		sealed, _ := agent.Seal(nil, &wire.Report{Node: node})
		if waits := l.postpone(Packet{Sealed: sealed}); waits != (node == "b") {
			t.Errorf("the report of %s waits: %t", node, waits)
		}
	}
}

func TestAManagerThatStaysBehindHearsItsRootFirstAndThenEachNodesNewestReport(t *testing.T) {
	l, err := Listen(Config{Addr: loopback, Sealer: seal.ForManager(secret, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	got := &overloaded{reports: map[string][]uint64{}}
	l.handler = got
	const nodes, tries = 3 * nodesPerTurn, 5
	keys := map[string]seal.Key{}
	for n := range nodes {
		keys[fmt.Sprint(n)] = secret.Node(fmt.Sprint(n))
	}
	agent := seal.ForNodes(keys)
	l.noteUnread(true, time.Now().Add(-2*longestLine))
	for i := range nodes * tries {
		sealed, _ := agent.Seal(nil, &wire.Report{Node: fmt.Sprint(i % nodes), Acked: uint64(1 + i/nodes)})
		l.unpack(loopback, sealed)
	}
	sealed, _ := seal.ForRoot(secret).Seal(nil, &wire.Welcome{Session: wire.Session{Manager: 1}})
	l.unpack(loopback, sealed)
	l.deliverArrivals(0)
	if l.noteUnread(false, time.Now()); got.ahead != nodesPerTurn || !l.Behind() {
		t.Fatalf("the root's message came after %d reports; the loop is behind: %t", got.ahead, l.Behind())
	}
	for l.turn(false) {
	}
	if got.heard != nodes+nodesPerTurn || l.Behind() {
		t.Errorf("%d reports of %d nodes were acted on; the loop is behind: %t", got.heard, nodes, l.Behind())
	}
	for node := range keys {
		if heard := got.reports[node]; len(heard) == 0 || heard[len(heard)-1] != tries {
			t.Fatalf("node %s was heard in its reports %v", node, heard)
		}
	}
}
