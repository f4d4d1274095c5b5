package limit

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestABudgetAdmitsAnySizeAndIsThenPaidOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(Rate{PerSecond: 10, Burst: 10, Together: 2})
		want := func(caller string, work float64, taken bool) {
			t.Helper()
			if _, got := b.Take(caller, work, 0); got != taken {
				t.Fatalf("%s took %v: %v, want %v", caller, work, got, taken)
			}
		}
		want("large", 15, true)
		want("large", 1, false)
		want("other", 10, true)
		want("third", 1, false) // the two have spent what all have
		time.Sleep(500 * time.Millisecond)
		want("large", 1, true)
		want("large", 1, false)
	})
}

func TestABudgetForgetsIdleCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(Rate{PerSecond: 10, Burst: 10})
		for i := range 10_000 {
			b.Take(fmt.Sprint(i), 1, 0)
			time.Sleep(time.Second)
		}
		if len(b.full) > 100 {
			t.Errorf("it remembers %d callers", len(b.full))
		}
	})
}

func TestAFullQuotaStillLetsACallerHoldALittle(t *testing.T) {
	q := NewQuota(100, 5)
	first, second, third := q.Hold("first"), q.Hold("second"), q.Hold("third")
	got := fmt.Sprint(first.Grow(60), q.Hold("first").Grow(1), second.Grow(40), third.Grow(6), third.Grow(5), third.Grow(1))
	if want := "true false true false true false"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	first.Release()
	if !third.Grow(30) {
		t.Error("a release made no room")
	}
}

func TestOneCallersBacklogDelaysNoOtherAndRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, began := NewTurns(2), time.Now()
		second := func() error { time.Sleep(time.Second); return nil }
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error, 10)
		for range cap(done) {
			go func() { done <- turns.Run(ctx, "greedy", second) }()
		}
		synctest.Wait()
		if err := turns.Run(ctx, "other", second); err != nil || time.Since(began) != time.Second {
			t.Errorf("the other caller was done after %v, with %v", time.Since(began), err)
		}
		time.Sleep(4500 * time.Millisecond)
		if len(done) != 3 {
			t.Errorf("%d turns of a second fit in 5.5 s", len(done))
		}
		cancel()
		time.Sleep(time.Minute)
	})
}

// pipes is a listener whose next connection comes from the address that is set.
type pipes struct {
	net.Listener
	from   string
	client net.Conn
}

type pipeFrom struct {
	net.Conn
	address string
}

func (p pipeFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(p.address)} }

func (p *pipes) Accept() (net.Conn, error) {
	server, client := net.Pipe()
	p.client = client
	return pipeFrom{server, p.from}, nil
}

func newDialer() func(from string) (server *Conn, client net.Conn) {
	inner := &pipes{}
	limited := Connections(&http.Server{TLSConfig: &tls.Config{}}, inner, nil)
	return func(from string) (*Conn, net.Conn) {
		inner.from = from
		conn, _ := limited.Accept()
		return conn.(*Conn), inner.client
	}
}

func isOpen(client net.Conn) bool { return client.SetDeadline(time.Time{}) == nil }

func TestACrowdOfConnectionsClosesOnlyItsOwnOldest(t *testing.T) {
	synctest.Test(t, crowdOfConnections)
}

func crowdOfConnections(t *testing.T) {
	dial := newDialer()
	root, ofRoot := dial("127.0.0.9")
	root.Exempt()
	user, ofUser := dial("127.0.0.9")
	user.Claim("ana")
	_, neighbour := dial("127.0.0.8")
	var anonymous, claimed []net.Conn
	for range 2 * MaxClaimed {
		server, client := dial("127.0.0.9")
		server.Claim("greedy")
		claimed = append(claimed, client)
		_, client = dial("127.0.0.9")
		anonymous = append(anonymous, client)
	}
	synctest.Wait()
	for most, clients := range map[int][]net.Conn{MaxAnonymous: anonymous, MaxClaimed: claimed} {
		if last := len(clients) - 1; isOpen(clients[last-most]) || !isOpen(clients[last-most+2]) {
			t.Errorf("the open connections are not the newest %d", most)
		}
	}
	if !isOpen(ofRoot) || !isOpen(ofUser) || !isOpen(neighbour) {
		t.Error("another's connection was closed")
	}
}

func TestAnonymousConnectionsArePaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := newDialer()
		send := func(server *Conn, client net.Conn, size int) (time.Duration, error) {
			began := time.Now()
			go func() {
				_, _ = client.Write(make([]byte, size))
				client.Close()
			}()
			_, err := io.Copy(io.Discard, server)
			return time.Since(began), errors.Join(err, server.Close())
		}
		server, client := dial("127.0.0.9")
		if took, err := send(server, client, 10*bytesPerSecond); took < 8*time.Second || err != nil {
			t.Errorf("ten seconds' bytes took %v: %v", took, err)
		}
		server, client = dial("127.0.0.9")
		server.Claim("ana")
		if took, err := send(server, client, 10*bytesPerSecond); took != 0 || err != nil {
			t.Errorf("with a token they took %v: %v", took, err)
		}
	})
}

func TestHandshakesArePacedButAPassGoesAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := newDialer()
		h := newHandshakes(func(protocols []string) (string, bool) { return "ana", slices.Contains(protocols, "pass") })
		expect := func(from, protocol string, wantTook time.Duration, want error) {
			t.Helper()
			server, _ := dial(from)
			began := time.Now()
			err := h.admit(&tls.ClientHelloInfo{Conn: server, SupportedProtos: []string{protocol}})
			if took := time.Since(began); took != wantTook || !errors.Is(err, want) {
				t.Errorf("%s from %s: %v after %v, want %v after %v", protocol, from, err, took, want, wantTook)
			}
		}
		flood := func(b *Budget, caller string) { b.Take(caller, b.rate.Burst+b.rate.PerSecond/5, time.Hour) }
		flood(h.byAddress, "127.0.0.9")
		expect("127.0.0.9", "pass", 0, nil)
		expect("127.0.0.8", "h2", 0, nil)
		expect("127.0.0.9", "h2", refusalWait, errTooFast)

		flood(h.byAddress, "127.0.0.9")
		flood(h.byAccount, "ana")
		expect("127.0.0.8", "pass", 0, nil)
		expect("127.0.0.9", "pass", refusalWait, errTooFast)
	})
}

func TestOrdinaryWorkPausesForUrgentWorkAndKeepsHalfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPrecedence(200 * time.Millisecond)
		want := func(wait time.Duration, why string) {
			began := time.Now()
			p.Yield(t.Context())
			if got := time.Since(began); got != wait {
				t.Errorf("%s: waited %v, want %v", why, got, wait)
			}
		}
		want(0, "no claim")
		time.AfterFunc(30*time.Millisecond, p.Claim())
		time.AfterFunc(50*time.Millisecond, p.Claim())
		want(50*time.Millisecond, "two claims")
		time.Sleep(49 * time.Millisecond)
		p.Claim()
		want(0, "a claim during the rest")
		time.Sleep(time.Millisecond)
		late := p.Claim()
		want(200*time.Millisecond, "a claim that is not released")
		time.Sleep(200 * time.Millisecond)
		time.AfterFunc(10*time.Millisecond, p.Claim())
		late()
		want(10*time.Millisecond, "the release of an earlier pause")

		time.Sleep(10 * time.Millisecond)
		time.AfterFunc(10*time.Millisecond, p.Claim())
		for range 4 * resumedAtOnce {
			go p.Yield(t.Context())
		}
		synctest.Wait()
		want(10*time.Millisecond+4*resumeGap, "behind a crowd")
		time.Sleep(resumeGap) // for the goroutine that woke it
	})
}

func TestOneCallersOverdraftShutsOutOnlyOtherOverdrafts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(Rate{PerSecond: 10, Burst: 10, Together: 1.25})
		for _, c := range []struct {
			caller string
			work   float64
			taken  bool
		}{{"ana", 1000, true}, {"ana", 1, false}, {"ben", 1, true}, {"ben", 1000, false}} {
			if _, taken := b.Take(c.caller, c.work, 0); taken != c.taken {
				t.Errorf("want %+v", c)
			}
		}
	})
}
