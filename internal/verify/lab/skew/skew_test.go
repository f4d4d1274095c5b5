package skew

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/clock"
)

const second = clock.Time(time.Second)

// probes samples a reference for 90 s over a lopsided, jittery path with a 20 s partition.
func probes(random *rand.Rand, reference func(clock.Time) clock.Time) (samples []Sample) {
	for t := clock.Time(0); t < 90*second; t += second / 10 {
		if t < 30*second || t > 50*second {
			there := t + 700_000 + clock.Time(random.ExpFloat64()*3e6)
			samples = append(samples, Sample{t, reference(there), there + 300_000 + clock.Time(random.ExpFloat64()*1e6)})
		}
	}
	return samples
}

func TestFitIsWithinItsBound(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		rate := (random.Float64() - 0.5) * 200e-6
		reference := func(t clock.Time) clock.Time { return t + 3600*second + clock.Time(rate*float64(t)) }
		m, bound := Fit(probes(random, reference), 0, 90*second)
		if bound > 4*time.Millisecond {
			t.Fatalf("seed %d: a bound of %v is of little use", seed, bound)
		}
		for at := clock.Time(0); at <= 90*second; at += second / 7 {
			if miss := m.Reference(at).Sub(reference(at)).Abs(); miss > bound {
				t.Fatalf("seed %d: off by %v at %d, with a bound of %v", seed, miss, at, bound)
			}
		}
	}
}

func TestAJumpWidensTheBound(t *testing.T) {
	samples := probes(rand.New(rand.NewPCG(1, 0)), func(t clock.Time) clock.Time { return t + t/(61*second)*second })
	if _, bound := Fit(samples, 0, 90*second); bound < 400*time.Millisecond {
		t.Errorf("a jump of 1 s left a bound of %v", bound)
	}
}

func link(t *testing.T, secret string, run byte, life uint64) (*Link, netip.AddrPort) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	l := &Link{Conn: conn, Clock: clock.Uptime{}, Secret: []byte(secret), Run: [8]byte{run}, Life: life}
	l.Recording.Store(true)
	return l, netip.MustParseAddrPort(conn.LocalAddr().String())
}

func TestOnlyTheSameRunIsAnswered(t *testing.T) {
	reference, addr := link(t, "secret", 1, 0)
	heard := make(chan uint64, 3)
	go reference.Serve(42, func(life uint64, _ clock.Time) { heard <- life })

	stranger, _ := link(t, "guess", 1, 1)
	stranger.Probe(addr)
	other, _ := link(t, "secret", 2, 2)
	other.Probe(addr)
	if err := other.Collect(func(Sample, clock.Time) {}); !errors.Is(err, ErrOtherRun) {
		t.Errorf("another run got %v", err)
	}
	friend, _ := link(t, "secret", 1, 3)
	friend.Probe(addr)
	err := friend.Collect(func(s Sample, zero clock.Time) {
		if zero != 42 || s.Sent > s.Reference || s.Reference > s.Received {
			t.Errorf("got %+v and time zero %d", s, zero)
		}
		friend.Conn.Close()
	})
	if life := <-heard; err != nil || life != 3 {
		t.Errorf("first heard life %d (%v)", life, err)
	}
}
