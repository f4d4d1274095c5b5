package datagram

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/testutil/poll"
)

// patience only keeps a broken loop from hanging a test.
const patience = poll.Patience

var (
	secret   = seal.Key{1}
	loopback = netip.MustParseAddrPort("127.0.0.1:0")
)

// echo is a manager that answers a report with a grant of its Acked.
type echo struct {
	*Loop
	step func(now clock.Time) clock.Time
	done chan error
}

func (e *echo) Receive(_ clock.Time, from netip.AddrPort, m wire.Message) {
	if r, ok := m.(*wire.Report); ok {
		e.Send(from, &wire.Grant{Node: r.Node, Seq: r.Acked})
	}
}

func (e *echo) Step(now clock.Time) clock.Time {
	if e.step == nil {
		return clock.Never
	}
	return e.step(now)
}

func start(t *testing.T, config Config, step func(clock.Time) clock.Time) *echo {
	t.Helper()
	if config.Sealer = seal.ForManager(secret, 1); !config.Addr.IsValid() {
		config.Addr = loopback
	}
	return run(t, config, step)
}

func run(t *testing.T, config Config, step func(clock.Time) clock.Time) *echo {
	t.Helper()
	l, err := Listen(config)
	if err != nil {
		t.Fatal(err)
	}
	e := &echo{l, step, make(chan error, 1)}
	go func() { e.done <- l.Run(t.Context(), e) }()
	t.Cleanup(func() { <-l.Stopped(); l.Close() })
	return e
}

// peer is a node on an ordinary socket.
type peer struct {
	t      *testing.T
	conn   *net.UDPConn
	sealer *seal.Sealer
	unread []byte // of the last datagram
	from   netip.AddrPort
}

func newPeer(t *testing.T, addr netip.AddrPort) *peer {
	t.Helper()
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil && addr.Addr().Is6() {
		t.Skip("this machine has no IPv6 loopback")
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return &peer{t: t, conn: conn, sealer: seal.ForNodes(map[string]seal.Key{"a": secret.Node("a")})}
}

func (p *peer) addr() netip.AddrPort { return netip.MustParseAddrPort(p.conn.LocalAddr().String()) }

func (p *peer) report(n uint64) []byte {
	data, _ := p.sealer.Seal(nil, &wire.Report{Node: "a", Acked: n})
	return data
}

func (p *peer) send(to netip.AddrPort, datagrams ...[]byte) {
	for _, data := range datagrams {
		if _, err := p.conn.WriteToUDPAddrPort(data, to); err != nil {
			p.t.Error(err)
		}
	}
}

func (p *peer) grant() (seq uint64, from netip.AddrPort) {
	p.t.Helper()
	for {
		if len(p.unread) == 0 {
			buf := make([]byte, slotSize)
			_ = p.conn.SetReadDeadline(time.Now().Add(patience))
			n, from, err := p.conn.ReadFromUDPAddrPort(buf)
			if err != nil {
				p.t.Fatal(err)
			}
			p.unread, p.from = buf[:n], from
		}
		var sealed []byte
		sealed, p.unread = seal.Split(p.unread)
		m, _ := p.sealer.Open(sealed)
		if g, ok := m.(*wire.Grant); ok {
			return g.Seq, p.from
		}
	}
}

func await[T any](t *testing.T, c <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-c:
	case <-time.After(patience):
		t.Fatal("timed out")
	}
	return v
}

func TestMessagesForOneAddressShareDatagramsAndKeepTheirOrder(t *testing.T) {
	const each = 1000 // more than a batch takes
	e, peers := start(t, Config{}, nil), []*peer{newPeer(t, loopback), newPeer(t, loopback)}
	_ = e.Post(t.Context(), func() {
		for seq := range uint64(each) {
			for _, p := range peers {
				e.Send(p.addr(), &wire.Grant{Node: "a", Seq: seq, Enclave: strings.Repeat("e", int(seq%30))})
			}
		}
	})
	for _, p := range peers {
		for want := range uint64(each) {
			if seq, _ := p.grant(); seq != want {
				t.Fatalf("got %d, want %d", seq, want)
			}
		}
	}
	if sent := e.Stats().Sent; sent > 2*each/15 {
		t.Errorf("%d datagrams", sent)
	}
}

func TestEachMessageOfADatagramIsJudgedAlone(t *testing.T) {
	e := start(t, Config{Filter: func(p Packet) Verdict { return Verdict{Drop: string(seal.Node(p.Sealed)) == "cut"} }}, nil)
	p := newPeer(t, loopback)
	others := seal.ForNodes(map[string]seal.Key{"b": secret.Node("a"), "cut": secret.Node("cut")})
	forged, _ := others.Seal(nil, &wire.Report{Node: "b"})
	cut, _ := others.Seal(nil, &wire.Report{Node: "cut"})
	first := p.report(1)
	p.send(e.Addr(), slices.Concat(first, forged, cut, first, p.report(2), []byte("garbage")), p.report(3))
	for _, want := range []uint64{1, 2, 3} {
		if seq, _ := p.grant(); seq != want {
			t.Fatalf("got %d, want %d", seq, want)
		}
	}
	want := map[string]uint64{"replayed": 1, "bad signature": 1, "malformed": 1}
	if s := e.Stats(); s.Received != 2 || !maps.Equal(s.Dropped, want) {
		t.Errorf("%+v", s)
	}
}

func TestAWildcardSocketServesBothFamilies(t *testing.T) {
	e := run(t, Config{Sealer: seal.ForManager(secret, 1)}, nil)
	for _, ip := range []string{"127.0.0.1", "::1"} {
		t.Run(ip, func(t *testing.T) {
			p := newPeer(t, netip.AddrPortFrom(netip.MustParseAddr(ip), 0))
			p.send(netip.AddrPortFrom(netip.MustParseAddr(ip), e.Addr().Port()), p.report(5))
			if seq, _ := p.grant(); seq != 5 {
				t.Errorf("got %d", seq)
			}
		})
	}
}

func TestBadDatagramsAreDroppedAndCounted(t *testing.T) {
	e, p := start(t, Config{}, nil), newPeer(t, loopback)
	good, forged := p.report(1), p.report(2)
	forged[len(forged)-1]++
	p.send(e.Addr(), good, good, forged, nil, []byte("garbage"), make([]byte, 5000), p.report(3))
	for _, want := range []uint64{1, 3} {
		if seq, _ := p.grant(); seq != want {
			t.Fatalf("got %d, want %d", seq, want)
		}
	}
	want := map[string]uint64{"replayed": 1, "bad signature": 1, "malformed": 2, "oversized": 1}
	if s := e.Stats(); s.Received != 2 || !maps.Equal(s.Dropped, want) {
		t.Errorf("%+v", s)
	}
}

func TestARefusedDatagramDoesNotHoldUpItsBatch(t *testing.T) {
	e, p, q := start(t, Config{}, nil), newPeer(t, loopback), newPeer(t, loopback)
	_ = e.Post(t.Context(), func() {
		for seq, addr := range []netip.AddrPort{p.addr(), loopback /* port 0 is refused */, q.addr()} {
			e.Send(addr, &wire.Grant{Node: "a", Seq: uint64(seq)})
		}
	})
	first, _ := p.grant()
	if second, _ := q.grant(); first != 0 || second != 2 || e.Stats().Dropped[unsent] != 1 {
		t.Errorf("got %d and %d; %+v", first, second, e.Stats())
	}
}

// udp(7) says that a later call may fail for an earlier datagram's ICMP error. On
// these sockets none does, or each dead node would cost a live one a grant.
func TestADeadPeerCostsOthersNothing(t *testing.T) {
	e, live, dead := start(t, Config{}, nil), newPeer(t, loopback), newPeer(t, loopback)
	dead.conn.Close()
	_ = e.Post(t.Context(), func() {
		for _, p := range []*peer{dead, live} {
			e.Send(p.addr(), &wire.Grant{Node: "a", Seq: 1})
		}
	})
	live.grant()
	if dropped := e.Stats().Dropped; len(dropped) != 0 {
		t.Error(dropped)
	}
}

func TestNothingLeavesAfterCommitFails(t *testing.T) {
	var fail bool
	full := errors.New("disk full")
	e := start(t, Config{Commit: func() error {
		if fail {
			return full
		}
		return nil
	}}, nil)
	to := newPeer(t, loopback).addr()
	_ = e.Post(t.Context(), func() {
		fail = true
		for range 3 * batchSize {
			e.Send(to, &wire.Grant{Node: "a"})
		}
	})
	if err := await(t, e.done); !errors.Is(err, full) || e.Stats().Sent != 0 {
		t.Errorf("%v; %+v", err, e.Stats())
	}
	if err := e.Post(t.Context(), func() {}); !errors.Is(err, ErrStopped) {
		t.Errorf("Post after the end: %v", err)
	}
}

func TestFilterDropsDelaysAndDuplicates(t *testing.T) {
	const delay = 30 * time.Millisecond
	inbound := []Verdict{{Drop: true}, {Delay: delay}, {Duplicate: true}}
	e := start(t, Config{Filter: func(p Packet) (v Verdict) {
		if p.Outbound {
			return Verdict{Delay: delay}
		}
		v, inbound = inbound[0], inbound[1:]
		return v
	}}, nil)
	p, began := newPeer(t, loopback), clock.Steady{}.Now()
	p.send(e.Addr(), p.report(1), p.report(2), p.report(3))
	first, _ := p.grant()
	second, _ := p.grant()
	if took := (clock.Steady{}).Now().Sub(began); first+second != 5 || took < 2*delay || e.Stats().Dropped["replayed"] != 1 {
		t.Errorf("got %d and %d after %v; %+v", first, second, took, e.Stats())
	}
}

// ticker returns a Step that asks to run every 200 µs, and closes done at the nth time.
func ticker(n int) (step func(clock.Time) clock.Time, done chan struct{}) {
	var due clock.Time
	done = make(chan struct{})
	return func(now clock.Time) clock.Time {
		if now >= due {
			due = now.Add(200 * time.Microsecond)
			if n--; n == 0 {
				close(done)
			}
		}
		return due
	}, done
}

func TestTimersRunUnderAnEndlessFlood(t *testing.T) {
	var flooded atomic.Pointer[echo]
	p := newPeer(t, loopback)
	tick, ticked := ticker(50)
	var seen int
	e := start(t, Config{Buffer: LargeBuffer, Filter: func(Packet) Verdict { // each datagram begets the next
		seen++
		p.send(flooded.Load().Addr(), []byte{0})
		return Verdict{}
	}}, func(now clock.Time) clock.Time {
		if seen < 4*batchSize {
			return clock.Never
		}
		return tick(now)
	})
	flooded.Store(e)
	p.send(e.Addr(), slices.Repeat([][]byte{{0}}, 2*batchSize)...)
	await(t, ticked)
}

func TestEveryPostRunsBeforeAStep(t *testing.T) {
	const posters, each = 8, 2000
	var ran int
	finished := make(chan struct{})
	finish := sync.OnceFunc(func() { close(finished) })
	e := start(t, Config{}, func(clock.Time) clock.Time {
		if ran == posters*each {
			finish()
		}
		return clock.Never
	})
	for range posters {
		go func() {
			for range each {
				_ = e.Post(context.Background(), func() { ran++ })
			}
		}()
	}
	await(t, finished)
}

type handClock struct{ atomic.Int64 }

func (c *handClock) Now() clock.Time { return clock.Time(c.Load()) }

func TestAStoppedClockNeitherSpinsNorSticks(t *testing.T) {
	var c handClock
	var steps atomic.Int64
	due := make(chan struct{})
	began := time.Now()
	c.Store(1)
	start(t, Config{Clock: &c}, func(now clock.Time) clock.Time {
		if steps.Add(1); now < 2 {
			return 2
		}
		select {
		case due <- struct{}{}:
			return clock.Never
		default:
			return now + 1
		}
	})
	time.Sleep(50 * time.Millisecond)
	if n := steps.Load(); n > 5+int64(time.Since(began)/stoppedNap) {
		t.Errorf("%d steps in %v", n, time.Since(began))
	}
	c.Store(2)
	await(t, due)
}

func TestATakenPortIsNamed(t *testing.T) {
	taken := start(t, Config{}, nil).Addr()
	if _, err := Listen(Config{Addr: taken}); err == nil || !strings.Contains(err.Error(), taken.String()) {
		t.Errorf("got %v", err)
	}
}

func TestSmallBuffersAddUpAndKeepThePortTaken(t *testing.T) {
	const senders, each = 100, 3 // a 16 KiB buffer holds about 40
	l, err := Listen(Config{Addr: loopback, Buffer: 16 << 10, Sealer: seal.ForManager(secret, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if err := l.medium.(*udp).widen(widest); err != nil {
		t.Fatal(err)
	}
	if _, err := Listen(Config{Addr: l.Addr()}); err == nil {
		t.Error("a second loop could take the address")
	}
	for range senders {
		p := newPeer(t, loopback)
		for range each {
			p.send(l.Addr(), p.report(1))
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	err = l.Run(ctx, &echo{Loop: l, step: func(clock.Time) clock.Time {
		if l.Stats().Received == senders*each {
			cancel()
		}
		return clock.Never
	}})
	if s := l.Stats(); err != nil || s.Received != senders*each {
		t.Errorf("%v; %+v", err, s)
	}
}

// A context ends its children one by one. With many, a loop that was woken through one
// child and then looked at another would find it still live, and sleep for ever.
func TestAnIdleLoopEndsWithItsContext(t *testing.T) {
	for range 20 {
		l, err := Listen(Config{Addr: loopback, Sealer: seal.ForManager(secret, 1)})
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		for range 10_000 {
			_, cancelSibling := context.WithCancel(ctx)
			t.Cleanup(cancelSibling)
		}
		e := &echo{Loop: l}
		go func() { _ = l.Run(ctx, e) }()
		socketsOf(t, e) // returns once the loop runs
		cancel()
		await(t, l.Stopped())
		l.Close()
	}
}

// A slow machine only makes the exchanges longer. Signals and pauses for other goroutines cut some gaps short.
func TestTurnsKeepTheirGapWhileDatagramsKeepComing(t *testing.T) {
	const gap, exchanges = 2 * time.Millisecond, 100
	e, p := start(t, Config{TurnGap: gap}, nil), newPeer(t, loopback)
	began := time.Now()
	for n := range uint64(exchanges) {
		p.send(e.Addr(), p.report(n))
		if seq, _ := p.grant(); seq != n {
			t.Fatalf("report %d got grant %d", n, seq)
		}
	}
	if took := time.Since(began); took < exchanges*gap/4 {
		t.Errorf("%d turns took only %v", exchanges, took)
	}
}

func TestAHandlerCanSpaceItsTurns(t *testing.T) {
	const spacing, exchanges = 5 * time.Millisecond, 10
	e, p, done := start(t, Config{}, nil), newPeer(t, loopback), make(chan bool)
	for _, gap := range []time.Duration{time.Hour, time.Hour, time.Hour, spacing} { // posted functions do not wait
		_ = e.Post(t.Context(), func() { e.Space(gap); done <- true })
		await(t, done)
	}
	began := time.Now()
	for n := range uint64(exchanges + 2) { // the first turn may have begun already
		p.send(e.Addr(), p.report(n))
		p.grant()
	}
	if took := time.Since(began); took < exchanges*spacing {
		t.Errorf("%d turns took only %v", exchanges, took)
	}
}

func TestAHallsRootReachesASiteOfTheOtherFamily(t *testing.T) {
	six := netip.AddrPortFrom(netip.IPv6Loopback(), 0)
	for own, site := range map[netip.AddrPort]netip.AddrPort{loopback: six, six: loopback} {
		newPeer(t, six) // skips the test on a machine without IPv6
		p, e := newPeer(t, site), start(t, Config{Addr: own}, nil)
		_ = e.Post(t.Context(), func() {
			roots := e.UseSite(t.Context(), seal.Key{}, []string{p.conn.LocalAddr().String()})
			e.Send(roots[0], &wire.Grant{Node: "a", Seq: 1})
		})
		first, _ := p.grant()
		p.send(p.from, p.report(2))
		if second, _ := p.grant(); first != 1 || second != 2 {
			t.Errorf("from %v it got %d and %d", own, first, second)
		}
	}
}
