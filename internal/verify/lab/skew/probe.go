// Package skew relates the monotonic clocks of a lab's machines to that of one
// of them, the reference. Its probes are the only traffic between labs: they
// carry clock readings, and never a command.
package skew

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"wattlease/internal/base/clock"
)

// ErrOtherRun says that the reference was not started for the same run.
var ErrOtherRun = errors.New("the last machine was given another scenario, list of machines or start time")

// Sample is one probe and its answer.
type Sample struct {
	Sent      clock.Time // on the prober's clock
	Reference clock.Time
	Received  clock.Time // on the prober's clock
}

func (s Sample) middle() clock.Time { return s.Sent + (s.Received-s.Sent)/2 }

// offset is what to add to the prober's clock, give or take doubt.
func (s Sample) offset() time.Duration { return s.Reference.Sub(s.middle()) }
func (s Sample) doubt() time.Duration  { return s.Received.Sub(s.Sent)/2 + 1 }

// Local returns the prober's reading for one of the reference, taken at about the same time.
func (s Sample) Local(reference clock.Time) clock.Time { return reference.Add(-s.offset()) }

// packet is a probe, or with Reference set its answer.
type packet struct {
	Run             [8]byte
	Life            uint64
	Recording       bool
	Sent            clock.Time
	Reference, Zero clock.Time
}

// Link is one lab's end of the probes.
type Link struct {
	Conn   *net.UDPConn
	Clock  clock.Clock
	Secret []byte  // shared by all machines
	Run    [8]byte // a digest of what they must agree on
	Life   uint64  // names this start of this lab

	Recording atomic.Bool // this life has a part in the record
}

// Serve answers probes until Conn is closed, and tells heard which lives are recording.
func (l *Link) Serve(zero clock.Time, heard func(life uint64, at clock.Time)) {
	for {
		p, from, now, err := l.read()
		if err != nil {
			return
		}
		if p.Reference != 0 {
			continue
		}
		sameRun := p.Run == l.Run
		p.Run, p.Reference, p.Zero = l.Run, now, zero
		l.write(p, from)
		if sameRun && p.Recording {
			heard(p.Life, now)
		}
	}
}

// Probe asks the reference for its reading. Collect gets the answer, if one comes.
func (l *Link) Probe(reference netip.AddrPort) {
	l.write(packet{Run: l.Run, Life: l.Life, Recording: l.Recording.Load(), Sent: l.Clock.Now()}, reference)
}

// Collect passes on each answer, with the reference's time zero, until Conn is closed.
func (l *Link) Collect(answered func(s Sample, zero clock.Time)) error {
	for {
		p, _, now, err := l.read()
		switch {
		case errors.Is(err, net.ErrClosed):
			return nil
		case err != nil:
			return err
		case p.Reference == 0 || p.Life != l.Life:
		case p.Run != l.Run:
			return ErrOtherRun
		default:
			answered(Sample{p.Sent, p.Reference, now}, p.Zero)
		}
	}
}

func (l *Link) sign(body []byte) []byte {
	mac := hmac.New(sha256.New, l.Secret)
	mac.Write(body)
	return mac.Sum(nil)
}

func (l *Link) write(p packet, to netip.AddrPort) {
	body, _ := binary.Append(nil, binary.BigEndian, p)                  // a packet has a fixed size
	_, _ = l.Conn.WriteToUDPAddrPort(append(body, l.sign(body)...), to) // a partition is no error
}

// read returns the next authentic packet.
func (l *Link) read() (p packet, from netip.AddrPort, now clock.Time, err error) {
	size := binary.Size(p)
	data := make([]byte, size+sha256.Size+1)
	for {
		n, from, err := l.Conn.ReadFromUDPAddrPort(data)
		now := l.Clock.Now()
		if err != nil {
			return p, from, now, err
		}
		if n > size && hmac.Equal(data[size:n], l.sign(data[:size])) {
			_, err := binary.Decode(data, binary.BigEndian, &p)
			return p, from, now, err
		}
	}
}
