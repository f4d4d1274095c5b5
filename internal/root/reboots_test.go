package root

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// restart replaces the root with a new process that has the same state, and makes that the leader.
func (d *desk) restart(rebooted bool, heard ...wire.Message) {
	saved, elected := d.state.Snapshot(), d.index+1
	d.Root = New(Config{
		AfterReboot:  func() bool { return rebooted && d.index <= elected },
		RootsVersion: func() wire.RootsVersion { return wire.RootsVersion{Epoch: d.state.Epoch, Index: 5} },
		SkippedRoots: func(index uint64) bool { return index == 4 },
		ProveRoots:   func(v wire.RootsVersion) uint64 { return 100 + v.Index },
	}, d, d)
	if err := d.Restore(saved); err != nil {
		panic(err)
	}
	for _, m := range heard {
		d.Receive(d.now, agentAddr, m)
	}
	d.index++
	d.Lead(d.index)
	d.step()
}

// takesNewManager reports whether the leader hears a manager that has no cache.
func (d *desk) takesNewManager() bool {
	d.Receive(d.now, netip.MustParseAddrPort("127.0.0.1:1"), &wire.Hello{Session: wire.Session{Manager: 2, Run: 1}})
	d.wait(100 * time.Millisecond)
	return len(d.View(d.now).Managers) > 0
}

func TestRebootedRootsTakeNoManagerUntilACacheOrAnOperatorVouches(t *testing.T) {
	const epoch = 2000
	genesis := state.Genesis{Epoch: epoch, Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1}, Cap: 4400, Nodes: "n[1-2]"}
	manager := &wire.Hello{Session: wire.Session{Manager: 1, Run: 2}, Leader: lease.Fence{Epoch: epoch}}
	agent := &wire.Announce{Node: "unknown", Followed: epoch, Hardware: datasheet.Hardware{ID: 7}}
	for name, vouch := range map[string]func(*desk){
		"a manager":   func(d *desk) { d.Receive(d.now, agentAddr, manager) },
		"an agent":    func(d *desk) { d.Receive(d.now, agentAddr, agent) },
		"an operator": func(d *desk) { d.save(state.Request{Kind: state.ConfirmLimits}) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeskFor(genesis)
			d.restart(true)
			for _, when := range []string{"before", "after"} {
				if d.takesNewManager() {
					t.Fatalf("a manager was taken %s the doubt was saved", when)
				}
			}
			if d.restart(false); d.takesNewManager() {
				t.Fatal("a plain restart ended the doubt")
			}
			if vouch(d); !d.takesNewManager() || d.state.Doubts != 0 {
				t.Errorf("afterwards the doubts are %b", d.state.Doubts)
			}
		})
	}

	d := newDeskFor(genesis)
	if d.restart(true, agent); d.hasNewDoubt() || !d.takesNewManager() {
		t.Error("a plain power cut needs an operator")
	}

	knowsBetter := *agent
	knowsBetter.Roots.Has = wire.RootsVersion{Epoch: epoch, Index: 6}
	d = newDeskFor(genesis)
	if d.restart(true, agent, &knowsBetter); d.takesNewManager() || !d.state.Doubts.Has(state.DoubtDisks) {
		t.Error("the roots went on, although an agent knows of later ones")
	}
}

func TestOldDataIsDoubtedTooSinceALaterReleaseMayHaveRemovedARoot(t *testing.T) {
	d, old := newDesk(datasheet.Device{}), state.New()
	old.Apply(1, state.Command{Format: state.Format3, Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1}, Cap: 4400, Nodes: "n[1-2]"}})
	d.state = old
	if d.restart(true); d.takesNewManager() {
		t.Error("images of 0.3.0 lease their cap")
	}
}

func TestALateCacheBringsTheDoubtBackForAWhile(t *testing.T) {
	const epoch = 2000
	genesis := state.Genesis{Epoch: epoch, Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1}, Cap: 4400, Nodes: "n[1-2]"}
	stale := wire.Announce{Node: "unknown", Followed: epoch, Hardware: datasheet.Hardware{ID: 7}}
	later, cleared, rehearsed := stale, stale, stale
	later.Roots.Has, cleared.Cleared = wire.RootsVersion{Epoch: epoch, Index: 6}, wire.RootsVersion{Epoch: epoch, Index: 6}
	rehearsed.Roots.Has = wire.RootsVersion{Epoch: epoch + 1}
	for name, c := range map[string]struct {
		cache  *wire.Announce
		after  time.Duration
		doubts bool
	}{
		"a later list":           {&later, 3 * time.Second, true},
		"a list that is cleared": {&cleared, 3 * time.Second, true},
		"a rehearsal's list":     {&rehearsed, 3 * time.Second, false},
		"long after the reboot":  {&later, lateCaches + time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeskFor(genesis)
			d.restart(true)
			d.Receive(d.now, agentAddr, &stale)
			d.wait(time.Second)
			d.now = d.now.Add(c.after)
			d.step()
			d.Receive(d.now, agentAddr, c.cache)
			if takes := d.takesNewManager(); takes == c.doubts || d.state.Doubts.Has(state.DoubtDisks) != c.doubts {
				t.Fatalf("a manager is taken: %v, and the doubts are %b", takes, d.state.Doubts)
			}
			d.save(state.Request{Kind: state.ConfirmLimits})
			if d.Receive(d.now, agentAddr, c.cache); !d.takesNewManager() {
				t.Error("the cache outweighs an operator")
			}
		})
	}
}

func TestAProvenCacheRaisesTheDoubtAtAnyTimeWhicheverRootHearsIt(t *testing.T) {
	const epoch = 2000
	genesis := state.Genesis{Epoch: epoch, Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1}, Cap: 4400, Nodes: "n[1-2]"}
	later := wire.RootsVersion{Epoch: epoch, Index: 6}
	stale := &wire.Announce{Node: "unknown", Followed: epoch, Hardware: datasheet.Hardware{ID: 7}}
	show := func(proof uint64) func(*desk) {
		m := *stale
		m.Roots.Has, m.Proof = later, proof
		return func(d *desk) { d.Receive(d.now, agentAddr, &m) }
	}
	showEach := func(indexes ...uint64) func(*desk) {
		return func(d *desk) {
			for _, index := range indexes {
				m := *stale
				m.Roots.Has, m.Proof = wire.RootsVersion{Epoch: epoch, Index: index}, 100+index
				d.Receive(d.now, agentAddr, &m)
			}
		}
	}
	passOn := func(c consensus.Caches) func(*desk) { return func(d *desk) { d.elsewhere[0] = c } }
	for name, c := range map[string]struct {
		hear             func(*desk)
		rebooted, doubts bool
	}{
		"a proof":                            {show(106), false, true},
		"another list's proof":               {show(105), false, false},
		"lists that the log has had":         {showEach(3, 5), false, false},
		"a list that the log has skipped":    {showEach(5, 4, 5), false, true},
		"a follower's proof":                 {passOn(consensus.Caches{Claimed: later, Proven: later}), false, true},
		"a follower's claim":                 {passOn(consensus.Caches{Claimed: later}), false, false},
		"a follower's claim, after a reboot": {passOn(consensus.Caches{Claimed: later}), true, true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeskFor(genesis)
			d.restart(c.rebooted, stale)
			if c.hear(d); d.takesNewManager() == c.doubts || d.state.Doubts.Has(state.DoubtDisks) != c.doubts {
				t.Fatalf("the doubts are %b", d.state.Doubts)
			}
			if !c.doubts || c.rebooted {
				return
			}
			d.elsewhere[0] = consensus.Caches{}
			if d.state.Check(&state.Request{Kind: state.AddRoot, To: "r4:7400"}) == nil {
				t.Error("a change of the roots could make their list look later")
			}
			if d.restart(false, stale); d.takesNewManager() {
				t.Fatal("a restart and an old cache have ended the doubt")
			}
			d.save(state.Request{Kind: state.ConfirmLimits})
			d.restart(false)
			if c.hear(d); !d.takesNewManager() {
				t.Error("the cache outweighs an operator")
			}
			d.elsewhere[0] = consensus.Caches{}
			if d.restart(true, stale); !d.takesNewManager() {
				t.Error("a plain power cut still needs an operator")
			}
		})
	}
}

func TestRootsInDoubtTakeAManagerToCutNodesThatKeepTheirSettings(t *testing.T) {
	const epoch = 2000
	fresh := &wire.Announce{Node: "unknown", Hardware: datasheet.Hardware{ID: 7}}
	for _, keeps := range []bool{false, true} {
		d := newDeskFor(state.Genesis{Epoch: epoch, Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1}, Cap: 4400, Nodes: "n[1-2]"})
		d.announceFrom(agentAddr, 7, 1)
		if d.wait(time.Second); keeps {
			d.save(state.Request{Kind: state.SetHardware, Nodes: "n[1-2]", Hold: datasheet.HoldSpec{WhenCutOff: "keep"}})
		}
		d.restart(true, fresh)
		if d.wait(2 * patience); d.takesNewManager() {
			t.Fatal("a manager was taken at once, though another may be about to show its cache")
		}
		if d.wait(8 * time.Second); d.takesNewManager() {
			t.Fatal("a manager was taken before a running agent had two chances to be heard")
		}
		if d.wait(time.Second); d.takesNewManager() != keeps {
			t.Fatalf("with nodes that keep their settings (%v), the managers are %v", keeps, d.View(d.now).Managers)
		}
		followed := *fresh
		followed.Followed = epoch
		if d.restart(false, &followed); d.doubtsDisks() != keeps {
			t.Errorf("with nodes that keep their settings (%v), a cache leaves the doubts %b", keeps, d.state.Doubts)
		}
		if d.save(state.Request{Kind: state.ConfirmLimits}); d.doubtsDisks() || d.state.CachesSpent {
			t.Error("an operator's word has not ended the doubt")
		}
	}
}

// busyManager returns a function that plays one for a moment, and returns its offer.
func (d *desk) busyManager() func() power.Watts {
	var wants water.Curve
	for knot := range wants {
		wants[knot] = 2000
	}
	renewal := uint64(0)
	return func() power.Watts {
		for range 5 {
			renewal++
			d.summarize(wire.Summary{Renewal: wire.Renewal{Number: renewal}, Roster: d.state.Revision, Uses: []wire.Use{{Wants: &wants}}, Drawn: 2000})
			d.wait(2 * sweep)
		}
		return d.offer.Headroom
	}
}

func TestAPassingDoubtTakesNothingOffARamp(t *testing.T) {
	const epoch = 2000
	d := newDeskFor(state.Genesis{Epoch: epoch, Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1}, Cap: 4400, Nodes: "n[1-2]"})
	d.restart(false)
	offered := d.busyManager()
	before := offered()
	d.index++
	d.state.Apply(d.index, state.Command{Format: state.Newest, Request: &state.Request{Kind: state.SetRamp, Ramp: 600, Now: calendar.Period{From: epoch, Until: epoch}}})
	d.restart(true)
	d.wait(5 * sweep)
	d.Receive(d.now, agentAddr, &wire.Announce{Node: "unknown", Followed: epoch, Hardware: datasheet.Hardware{ID: 7}})
	if after := offered(); before == 0 || d.state.Schedule.Ramp == 0 || after < before {
		t.Errorf("it was offered %v, and then %v", before, after)
	}
}

func TestADoubtCutsAManagerThatWasTakenBeforeIt(t *testing.T) {
	const epoch = 2000
	d := newDeskFor(state.Genesis{Epoch: epoch, Limits: state.Limits{Min: 1200, Max: 3100, MinEnclave: 1}, Cap: 4400, Nodes: "n[1-2]"})
	d.restart(false)
	offered := d.busyManager()
	before := offered()
	d.elsewhere[0].Proven = wire.RootsVersion{Epoch: epoch, Index: 6}
	if after := offered(); before == 0 || after != 0 {
		t.Errorf("it was offered %v, and then %v", before, after)
	}
}
