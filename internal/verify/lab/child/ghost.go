package child

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"time"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/base/version"
	"wattlease/internal/manager"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/layout"
)

const summaryGap = 50 * time.Millisecond

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// standIn loads real roots as a large machine would. No node is modelled, and cuts are acknowledged at once.
func (c *child) standIn(ctx context.Context) error {
	var role layout.Role
	role, c.n = c.Layout.Role(c.First)
	c.cluster, c.id = c.Layout.ClusterOf(c.First)
	switch role {
	case layout.Root:
		go func() {
			pprof.StartCPUProfile(must(os.Create(c.Profile + ".join")))
			for fault.True.Now() < c.board.Zero().Add(-250*time.Millisecond) {
				time.Sleep(10 * time.Millisecond)
			}
			println("SLOW", time.Now().UnixMilli()%1000000+250, "ZERO 0")
			pprof.StopCPUProfile()
			pprof.StartCPUProfile(must(os.Create(c.Profile)))
			time.Sleep(33 * time.Second)
			_ = runtime.GC
			pprof.Lookup("heap").WriteTo(must(os.Create(c.Profile+".heap")), 0)
		}()
		defer pprof.StopCPUProfile()
		return c.root(ctx)
	case layout.Manager:
		loop := must(datagram.Listen(datagram.Config{Addr: c.Layout.Addr(c.First), Sealer: seal.ForManager(c.Keys[0], uint32(c.n)), Buffer: 4 << 20, Roots: c.Layout.RootAddrs(0), TurnGap: 2 * time.Millisecond}))
		session := wire.Session{Manager: uint32(c.n), Run: rand.Uint64() | 1}
		return loop.Run(ctx, &ghost{loop: loop, session: session, real: manager.New(manager.Config{Session: session, Roots: loop.Roots()}, loop), enclaves: map[string]*enclave{}})
	}
	os.MkdirAll(c.Devices, 0o700)
	m, keys := &c.Share.Machine, map[string]seal.Key{}
	for i, key := range c.Keys {
		keys[m.NodeName(c.n+i)] = key
	}
	sealer, conn := seal.ForNodes(keys), must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(c.Layout.Addr(c.First))))
	for time.Sleep(rand.N(2 * time.Second)); c.board.Zero() > fault.True.Now().Add(time.Minute) && ctx.Err() == nil; time.Sleep(4 * time.Second) {
		var data []byte
		for i := range c.Keys {
			id := uint64(c.n+i)*0x9e3779b97f4a7c15 | 1
			data = must(sealer.Seal(data, &wire.Announce{Node: m.NodeName(c.n + i), Hardware: datasheet.Hardware{ID: id, Sheet: m.Sheet(c.n + i)}, Floor: 1200, Version: version.String(), Run: id + 2}))
			if len(data) > 1000 || i == len(c.Keys)-1 {
				for _, root := range c.Layout.RootAddrs(0) {
					conn.WriteToUDPAddrPort(data, netip.MustParseAddrPort(root))
				}
				data = data[:0]
			}
		}
	}
	<-ctx.Done()
	return nil
}

type member struct {
	job    uint64
	since  clock.Time
	number uint32
	heard  bool
}

type enclave struct {
	offer   wire.Offer
	roster  uint64
	coming  uint64
	pages   map[uint32]int
	runs    []wire.JobRun
	members []member
	busy    int
	heard   int
	due     clock.Time
	tallied clock.Time
}

// ghost leaves heartbeats to a real manager that has no enclaves.
type ghost struct {
	loop              *datagram.Loop
	session           wire.Session
	real              *manager.Manager
	root              netip.AddrPort
	enclaves          map[string]*enclave
	renewals          uint64
	relayDue, drawDue clock.Time
}

func (g *ghost) setJob(_ clock.Time, n *member, job uint64) { n.job = job }
func (e *enclave) page(p wire.Page, items int) (complete bool) {
	if p.Version > e.coming {
		e.coming, e.pages = p.Version, map[uint32]int{}
	}
	e.pages[p.First] = items
	have := 0
	for _, n := range e.pages {
		have += n
	}
	return have == int(p.Total)
}

func (e *enclave) count(now clock.Time, version uint64) {
	e.roster, e.busy, e.heard, e.due = version, 0, 0, now
	for _, n := range e.members {
		if n.job != 0 {
			e.busy++
		}
		if n.heard {
			e.heard++
		}
	}
}

func (g *ghost) Receive(now clock.Time, from netip.AddrPort, m wire.Message) {
	switch m := m.(type) {
	case *wire.Welcome:
		g.real.Receive(now, from, m)
		if !m.Follower {
			g.root = from
		}
	case *wire.Survey:
		for _, t := range m.Targets {
			g.loop.Send(from, &wire.Reached{Session: g.session, Pong: wire.Pong{Node: t.Node, Serial: t.Serial, Survey: m.Number}})
		}
	case *wire.Questions:
		var list []wire.Answer
		for _, q := range m.List {
			ms := int64(q.Nodes.Size()) * (q.Until - q.From)
			list = append(list, wire.Answer{Run: q.Run, Nodes: q.Nodes, Tally: wire.Tally{Span: q.Span, Counts: wire.Counts{Millis: ms, Joules: ms * 2}}})
		}
		for _, page := range wire.Pages(list) {
			g.loop.Send(from, &wire.Answers{Session: g.session, Enclave: m.Enclave, List: page})
		}
	case *wire.Revoke:
		if e := g.enclaves[m.Enclave]; e != nil && e.offer.Tenure == m.Tenure {
			delete(g.enclaves, m.Enclave)
		}
	case *wire.Offer:
		e := g.enclaves[m.Enclave]
		if e == nil || e.offer.Fence.Less(m.Fence) {
			e = &enclave{tallied: now.Add(rand.N(5 * time.Second))}
			g.enclaves[m.Enclave] = e
		} else if m.Leader.Less(e.offer.Leader) || m.Leader == e.offer.Leader && m.Seq <= e.offer.Seq {
			return
		}
		if m.Headroom < e.offer.Headroom || m.Leader != e.offer.Leader {
			e.due = min(e.due, now.Add(5*time.Millisecond))
		}
		e.offer = *m
		if m.Inspect {
			readings := make([]wire.Reading, len(e.members))
			for i, n := range e.members {
				readings[i] = wire.Reading{Setting: 1200, Draw: 1200, Want: 1200, Answering: n.heard}
				if each := min(1200+m.Headroom/power.Watts(max(e.busy, 1)), 3100); n.job != 0 {
					readings[i] = wire.Reading{Setting: each, Draw: each - power.Watts(rand.N(20)), Want: 2900, Answering: n.heard, Throttled: each < 2850}
				}
			}
			for first, page := range wire.Pages(readings) {
				g.loop.Send(from, &wire.Readings{Tenure: m.Tenure, Page: wire.Page{Version: e.roster, First: first, Total: uint32(len(readings))}, Nodes: page})
			}
		}
	case *wire.Roster:
		e := g.enclaves[m.Enclave]
		if e == nil || m.Version <= e.roster || m.Version < e.coming {
			return
		}
		if e.members == nil {
			e.members = make([]member, m.Total)
		}
		var steps []wire.Step
		for i, listed := range m.Members {
			n := &e.members[int(m.First)+i]
			n.number, n.heard = 0, listed.Addr.IsValid()
			g.setJob(now, n, listed.Job)
			if listed.FloorPending && n.heard {
				steps = append(steps, wire.Step{Node: listed.Node, Floor: listed.FloorVersion})
			}
		}
		for _, page := range wire.Pages(steps) {
			if len(page) > 0 {
				g.loop.Send(from, &wire.Progress{Tenure: m.Tenure, Steps: page})
			}
		}
		if e.page(m.Page, len(m.Members)) {
			if e.roster == 0 {

			}
			e.count(now, m.Version)
		}
	case *wire.Jobs:
		e := g.enclaves[m.Enclave]
		if e == nil || m.Version <= e.roster || m.Version < e.coming || e.roster < m.Since {
			return
		}
		e.runs = slices.Grow(e.runs[:0], int(m.Total))[:m.Total]
		copy(e.runs[m.First:], m.Runs)
		if e.page(m.Page, len(m.Runs)) {
			i := 0
			for _, run := range e.runs {
				for range run.Members {
					g.setJob(now, &e.members[i], run.Job)
					i++
				}
			}
			e.count(now, m.Version)
		}
	}
}

func (g *ghost) toAll(m wire.Message) {
	for _, root := range g.loop.Roots() {
		g.loop.Send(root, m)
	}
}

func (g *ghost) Step(now clock.Time) clock.Time {
	next := g.real.Step(now)
	for _, e := range g.enclaves {
		if now >= e.due {
			g.summarize(now, e)
		}
		next = min(next, e.due)
	}
	if now >= g.drawDue {
		g.drawDue = now.Add(time.Second)
		g.toAll(&wire.Draws{Session: g.session})
	}
	return next
}

// summarize has 15% of the busy nodes high, 65% normal and 20% low. Their wants wander by 3%, and have 0.5% of noise.
func (g *ghost) summarize(now clock.Time, e *enclave) {
	want := 1700 * (1 + 0.03*math.Sin(now.Sub(0).Seconds()+float64(g.session.Manager)) + 0.005*rand.Float64())
	var curve water.Curve
	var below float64
	for tier, part := range []float64{0.15, 0.65, 0.2, 0, 0} {
		for k := range water.KnotsPerTier {
			curve[tier*water.KnotsPerTier+k] = int64(below + part*float64(e.busy)*min(1900*float64(k+1)/water.KnotsPerTier, want))
			if tier == water.TierSpare {
				curve[tier*water.KnotsPerTier+k] = int64(below + max(1900*float64(e.heard)-below, 0)*float64(k+1)/water.KnotsPerTier)
			}
		}
		below += part * float64(e.busy) * want
	}
	for k := 1; k < len(curve); k++ {
		curve[k] = max(curve[k], curve[k-1])
	}
	floors, o := power.Watts(1200*len(e.members)), &e.offer
	g.renewals++
	e.due = now.Add(summaryGap)
	g.loop.Send(g.root, &wire.Summary{
		Tenure: o.Tenure, Renewal: wire.Renewal{Number: g.renewals, Sent: now}, Leader: o.Leader, Seen: o.Seq, Roster: e.roster,
		Totals: wire.Totals{Setting: floors + o.Headroom, Draw: floors + min(o.Headroom, power.Watts(below)), Want: floors + power.Watts(below), Answering: uint32(e.heard), Floors: floors},
		Uses:   []wire.Use{{Holding: o.Headroom, Wants: &curve, Level: o.Level}},
	})
}
