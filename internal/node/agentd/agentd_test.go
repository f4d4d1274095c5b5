package agentd

import (
	"context"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/seal"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/testutil/memnet"
)

var (
	secret   = seal.Key{1}
	loopback = netip.MustParseAddrPort("127.0.0.1:0")
	fence    = lease.Fence{Epoch: 1, Revision: 1}
)

// party stands in for a root or a manager.
type party struct {
	*datagram.Loop
	receive func(from netip.AddrPort, m wire.Message)
}

func (p *party) Receive(_ clock.Time, from netip.AddrPort, m wire.Message) { p.receive(from, m) }
func (p *party) Step(clock.Time) clock.Time                                { return clock.Never }

// host is what a test runs on. The zero value is the machine itself.
type host struct {
	network datagram.Network
	clock   clock.Clock
}

func onVirtualTime(t *testing.T, test func(*testing.T, host)) {
	synctest.Test(t, func(t *testing.T) { test(t, host{memnet.New(), memnet.NewClock()}) })
}

func (h host) rack(t *testing.T, dir string, nodes ...hardware.Node) *hardware.Rack {
	rack, err := hardware.Open(hardware.Config{Dir: dir, Nodes: nodes, Clock: h.clock})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(rack.Close)
	return rack
}

func (h host) listen(t *testing.T, s *seal.Sealer) *party {
	l, err := datagram.Listen(datagram.Config{Addr: loopback, Sealer: s, Network: h.network, Clock: h.clock})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return &party{Loop: l}
}

func TestAGrantHasLandedWhenItIsAcknowledged(t *testing.T) {
	for _, name := range []string{"ideal", "inband"} {
		sheet := datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 3100}}
		sheet.Device, _ = datasheet.Named(name)
		nodes := []hardware.Node{{Name: "a", Sheet: sheet, Demand: model.Steady(3000)}, {Name: "b", Sheet: sheet, Demand: model.Steady(3000)}}
		t.Run("a rack of "+name, func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T, h host) {
				dir := t.TempDir()
				h.grantAndInspect(t, dir, Config{Rack: h.rack(t, dir, nodes...)})
			})
		})
		// Drivers keep the machine's own time. No outcome depends on how long they take.
		t.Run("drivers of "+name, func(t *testing.T) {
			dir := t.TempDir()
			drivers, release, err := hardware.OpenDrivers(dir, nodes)
			if err != nil {
				t.Fatal(err)
			}
			defer release()
			host{}.grantAndInspect(t, dir, Config{Drivers: drivers})
		})
	}
}

// grantAndInspect runs agents a and b, and reads their devices as they acknowledge a grant.
func (h host) grantAndInspect(t *testing.T, dir string, config Config) {
	headroom, settings := map[string]power.Watts{"a": 300, "b": 700}, map[string]power.Watts{}
	h.manage(t, config, []string{"a", "b"}, func(r *wire.Report) (answer *wire.Grant, done bool) {
		if r.Acked == 0 {
			return grantFor(r, 1, headroom[r.Node]), false
		}
		if _, seen := settings[r.Node]; !seen {
			state, _ := hardware.Inspect(dir, r.Node)
			settings[r.Node] = state.Cap
		}
		return nil, len(settings) == len(headroom)
	})
	if settings["a"] != 1500 || settings["b"] != 1900 {
		t.Errorf("at their acknowledgements the devices held %v", settings)
	}
}

func grantFor(r *wire.Report, seq uint64, headroom power.Watts) *wire.Grant {
	return &wire.Grant{Node: r.Node, Run: r.Run, Fence: fence, Seq: seq, Floor: 1200, Headroom: headroom, Until: r.Clock.Add(lease.NodeTerm), Anchor: r.Clock, Ack: true}
}

// manage runs the agents of some nodes, under a manager that calls each and passes its reports to hear.
func (h host) manage(t *testing.T, config Config, names []string, hear func(*wire.Report) (answer *wire.Grant, done bool)) {
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	defer stop()
	root, manager := h.listen(t, seal.ForRoot(secret)), h.listen(t, seal.ForManager(secret, 1))
	root.receive = func(from netip.AddrPort, m wire.Message) {
		call := &wire.Call{Node: m.Route().Node, Fence: fence, Root: root.Addr()}
		_ = manager.Post(ctx, func() { manager.Send(from, call) })
	}
	manager.receive = func(from netip.AddrPort, m wire.Message) {
		if answer, done := hear(m.(*wire.Report)); done {
			stop()
		} else if answer != nil {
			manager.Send(from, answer)
		}
	}
	for _, p := range []*party{root, manager} {
		go func() { _ = p.Run(ctx, p) }()
	}
	for _, name := range names {
		config.Nodes = append(config.Nodes, Node{Name: name, Key: secret.Node(name)})
	}
	config.Addr, config.Network = loopback, h.network
	config.Roots = []string{root.Addr().String()}
	err := Run(ctx, config)
	stop()
	<-root.Stopped()
	<-manager.Stopped()
	if err != nil {
		t.Error(err)
	}
}

func inbandNode(name string) hardware.Node {
	sheet := datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 3100}}
	sheet.Device, _ = datasheet.Named("inband")
	return hardware.Node{Name: name, Sheet: sheet, Demand: model.Steady(3000)}
}

func TestAFailedWriteIsLoggedButNotEveryTime(t *testing.T) {
	onVirtualTime(t, func(t *testing.T, h host) {
		var log strings.Builder
		config, seq := Config{Rack: h.rack(t, t.TempDir(), inbandNode("n7")), Log: slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelWarn}))}, uint64(0)
		h.manage(t, config, []string{"n7"}, func(r *wire.Report) (*wire.Grant, bool) {
			seq++
			return grantFor(r, seq, 5000+power.Watts(seq)), seq > 4
		})
		if text := log.String(); strings.Count(text, "\n") != 1 || !strings.Contains(text, `node=n7 error="a cap of`) {
			t.Errorf("logged %q", text)
		}
	})
}

// Root 2 is not among the agent's roots, so only its probe can bring it an announcement.
func TestARootsProbeIsAnswered(t *testing.T) { onVirtualTime(t, answerAProbe) }

func answerAProbe(t *testing.T, h host) {
	ctx, done := context.WithTimeout(t.Context(), 20*time.Second)
	defer done()
	sheet := datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 3100}, Device: datasheet.Ideal}
	rack := h.rack(t, t.TempDir(), hardware.Node{Name: "a", Sheet: sheet, Demand: model.Steady(3000)})
	first, second := h.listen(t, seal.ForRoot(secret)), h.listen(t, seal.ForRoot(secret))
	first.receive = func(from netip.AddrPort, _ wire.Message) {
		_ = second.Post(ctx, func() { second.Send(from, &wire.Probe{Node: "a"}) })
	}
	answered := false
	second.receive = func(_ netip.AddrPort, m wire.Message) {
		_, answered = m.(*wire.Announce)
		done()
	}
	for _, p := range []*party{first, second} {
		go func() { _ = p.Run(ctx, p) }()
	}
	err := Run(ctx, Config{Network: h.network, Rack: rack, Nodes: []Node{{Name: "a", Key: secret.Node("a")}}, Addr: loopback, Roots: []string{first.Addr().String()}})
	<-first.Stopped()
	<-second.Stopped()
	if err != nil || !answered {
		t.Errorf("answered is %v; %v", answered, err)
	}
}

func TestEverySampleIsReportedThoughMostAreSleptThrough(t *testing.T) {
	onVirtualTime(t, func(t *testing.T, h host) {
		node := inbandNode("a")
		node.Sheet.Device = datasheet.Ideal
		node.Demand = hardware.Trace{{Demand: 3000}, {At: 1330 * time.Millisecond, Demand: 1500}}.From(0)
		var seq uint64
		var sampled clock.Time
		h.manage(t, Config{Rack: h.rack(t, t.TempDir(), node)}, []string{"a"}, func(r *wire.Report) (*wire.Grant, bool) {
			newest := r.Clock.Add(-r.Sensed.Age)
			if seq++; seq > 5 && newest.Sub(sampled) != time.Duration(r.Sensed.Count)*node.Sheet.Sample {
				t.Errorf("report %d has %d samples for %v", seq, r.Sensed.Count, newest.Sub(sampled))
			}
			if sampled = newest; !r.Renew {
				return nil, false
			}
			return grantFor(r, seq, 1000), seq > 50
		})
		if seq <= 50 {
			t.Errorf("only %d reports came", seq)
		}
	})
}
