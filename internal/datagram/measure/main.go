// Command measure compares the event loop with one made of net.UDPConn and Go's
// timers, under the traffic of agents and a manager.
//
//	measure epoll|plain PROCESSES NODES REPORTS_A_SECOND
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"wattlease/internal/clock"
	"wattlease/internal/datagram"
	"wattlease/internal/device"
	"wattlease/internal/seal"
	"wattlease/internal/wire"
)

const span = 8 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type loop interface {
	Addr(socket int) netip.AddrPort
	Outbox(socket int) wire.Outbox
	Run(ctx context.Context, h datagram.Handler) error
}

// plain has a goroutine for each socket, and a mutex around the handler. The
// first socket's read deadline is its timer.
type plain struct {
	mu     sync.Mutex
	conns  []*net.UDPConn
	sealer *seal.Sealer
	out    []byte
}

type plainOutbox struct {
	*plain
	socket int
}

func (p *plain) Addr(socket int) netip.AddrPort {
	return netip.MustParseAddrPort(p.conns[socket].LocalAddr().String())
}

func (p *plain) Outbox(socket int) wire.Outbox { return plainOutbox{p, socket} }

func (o plainOutbox) Send(to netip.AddrPort, m wire.Message) {
	o.out = must(o.sealer.Seal(o.out[:0], m))
	must(o.conns[o.socket].WriteToUDPAddrPort(o.out, to))
}

func (p *plain) Run(ctx context.Context, h datagram.Handler) error {
	var armed clock.Time
	for i, conn := range p.conns {
		go func() {
			buf := make([]byte, seal.MaxDatagram+1)
			for {
				n, from, err := conn.ReadFromUDPAddrPort(buf)
				p.mu.Lock()
				now := clock.Steady{}.Now()
				if err != nil {
					armed = 0
				} else if m, err := p.sealer.Open(buf[:n]); err == nil {
					h.Receive(now, i, from, m)
				}
				if next := h.Step(now); next != armed {
					armed = next
					_ = p.conns[0].SetReadDeadline(time.Now().Add(min(time.Hour, next.Sub(now))))
				}
				p.mu.Unlock()
			}
		}()
	}
	_ = p.conns[0].SetReadDeadline(time.Now())
	<-ctx.Done()
	p.mu.Lock()
	return nil
}

func listen(design string, sockets, buffer int, s *seal.Sealer) loop {
	addr := netip.MustParseAddrPort("127.0.0.1:0")
	if design == "epoll" {
		return must(datagram.Listen(datagram.Config{Addrs: slices.Repeat([]netip.AddrPort{addr}, sockets), Sealer: s, Buffer: buffer}))
	}
	p := &plain{sealer: s}
	for range sockets {
		p.conns = append(p.conns, must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))))
	}
	if buffer > 0 {
		_ = p.conns[0].SetReadBuffer(buffer)
	}
	return p
}

type manager struct {
	out   wire.Outbox
	grant wire.Grant
	count int
}

func (m *manager) Step(clock.Time) clock.Time { return clock.Never }

func (m *manager) Receive(_ clock.Time, _ int, from netip.AddrPort, message wire.Message) {
	if r, ok := message.(*wire.Report); ok {
		m.grant = wire.Grant{Node: r.Node, Anchor: r.Clock, Enclave: "e001", Run: r.Run, Until: r.Clock}
		m.out.Send(from, &m.grant)
		m.count++
	}
}

type agents struct {
	out         []wire.Outbox
	names       []string
	manager     netip.AddrPort
	chance      float64
	due         clock.Time
	report      wire.Report
	late, trips []time.Duration
}

func (a *agents) Receive(now clock.Time, _ int, _ netip.AddrPort, m wire.Message) {
	if g, ok := m.(*wire.Grant); ok && len(a.trips) < cap(a.trips) {
		a.trips = append(a.trips, now.Sub(g.Anchor))
	}
}

func (a *agents) Step(now clock.Time) clock.Time {
	if now >= a.due {
		a.late = append(a.late, now.Sub(a.due))
		a.due = a.due.Add(device.SensorPeriod)
		for i, name := range a.names {
			if rand.Float64() < a.chance {
				a.report = wire.Report{Node: name, Clock: now, Run: 1 << 63}
				a.out[i].Send(a.manager, &a.report)
			}
		}
	}
	return a.due
}

func cpu() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func median(d []time.Duration) time.Duration { slices.Sort(d); return d[len(d)/2] }

func runAgents(design, process string, nodes int, rate float64, to netip.AddrPort) {
	a := &agents{manager: to, chance: rate * device.SensorPeriod.Seconds(), trips: make([]time.Duration, 0, 1<<16)}
	keys := map[string]seal.Key{}
	for i := range nodes {
		a.names = append(a.names, fmt.Sprint("n", process, "-", i))
		keys[a.names[i]] = seal.Key{}.Node(a.names[i])
	}
	l := listen(design, nodes, 0, seal.ForNodes(keys))
	for i := range nodes {
		a.out = append(a.out, l.Outbox(i))
	}
	a.due = clock.Steady{}.Now().Add(rand.N(device.SensorPeriod))
	ctx, cancel := context.WithTimeout(context.Background(), span)
	defer cancel()
	before := cpu()
	must(0, l.Run(ctx, a))
	fmt.Println(int64(cpu()-before), int64(median(a.late)), int64(median(a.trips)))
}

func main() {
	runtime.GOMAXPROCS(1)
	design, nodes, rate := os.Args[1], must(strconv.Atoi(os.Args[3])), must(strconv.ParseFloat(os.Args[4], 64))
	if len(os.Args) > 5 {
		runAgents(design, os.Args[2], nodes, rate, netip.MustParseAddrPort(os.Args[5]))
		return
	}
	l := listen(design, 1, datagram.LargeBuffer, seal.ForManager(seal.Key{}, 1))
	processes := must(strconv.Atoi(os.Args[2]))
	used, late, trips := make([]time.Duration, processes), make([]time.Duration, processes), make([]time.Duration, processes)
	ctx, cancel := context.WithCancel(context.Background())
	var children sync.WaitGroup
	for i := range processes {
		children.Go(func() {
			child := exec.Command(os.Args[0], design, strconv.Itoa(i), os.Args[3], os.Args[4], l.Addr(0).String())
			child.Env = []string{"GOMAXPROCS=1"}
			must(fmt.Sscan(string(must(child.Output())), &used[i], &late[i], &trips[i]))
		})
	}
	go func() { children.Wait(); cancel() }()
	m := &manager{out: l.Outbox(0)}
	must(0, l.Run(ctx, m))
	fmt.Printf("%s: agent %.3f%% of a core, timer late %v, round trip %v; manager %.0f exchanges/s, %.1f%% of a core\n",
		design, 100*median(used).Seconds()/span.Seconds(), median(late), median(trips),
		float64(m.count)/span.Seconds(), 100*cpu().Seconds()/span.Seconds())
}
