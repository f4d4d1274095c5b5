package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// longWait outlasts every lease and every takeover of a cluster with no holds.
const longWait = 12 * time.Second

// newHoldScript gives each node about 1 kW above its floor, and those in the hostlist a hold.
func newHoldScript(t *testing.T, nodes string, hold datasheet.Hold) *script {
	t.Helper()
	inband, _ := datasheet.Named("inband")
	l, sheet := tinyLayout("n", 3, 3, 2, 2, 4*lowest+4000), datasheet.Sheet{Range: usualRange, Device: inband}
	l.genesis.Device, l.sheets = inband, slices.Repeat([]datasheet.Sheet{sheet}, len(l.nodes))
	sheet.Hold = hold
	l.genesis.Types = []state.NodeType{{Nodes: nodes, Sheet: sheet}}
	return newScriptIn(t, l)
}

func (s *script) killAll(processes []*process) (restart func()) {
	var restarts []func()
	for _, p := range processes {
		restarts = append(restarts, p.down())
	}
	return func() {
		for _, restart := range restarts {
			restart()
		}
	}
}

func (s *script) demandNear(what string, got, want power.Watts) {
	s.t.Helper()
	if max(got-want, want-got) > 80 {
		s.t.Fatalf("%s is %v, not about %v", what, got, want)
	}
}

func (s *script) demandPending(revision uint64) {
	s.t.Helper()
	if s.wait(longWait); s.log.state.Enforced(revision) {
		s.t.Fatal("the change is called enforced while the node is silent")
	}
}

func (s *script) untilEnforced(revision uint64) {
	s.t.Helper()
	s.until("the change is enforced", func() bool { return s.log.state.Enforced(revision) })
}

func holdOf(nodes string, hold datasheet.Hold) state.Request {
	return state.Request{Kind: state.SetHardware, Nodes: nodes, Hold: hold.Spec()}
}

func TestHoldSeeds(t *testing.T) {
	t.Parallel()
	for seed := uint64(FirstHoldSeed); seed < FirstHoldSeed+16; seed++ {
		if failure := Run(seed, Trace{}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
		}
	}
}

func TestAHoldOutlastsManagersAndLeaders(t *testing.T) {
	for name, fault := range map[string]func(s *script){
		"nothing":     func(*script) {},
		"a takeover":  func(s *script) { s.managerFor(s.node(1)).down() },
		"an election": func(s *script) { s.lasting(forGood, s.leader().down()); s.managerFor(s.node(1)).down() },
		"no managers": func(s *script) { s.after(longWait, s.killAll(processesOf(s.managers))) },
		"no roster": func(s *script) {
			s.after(longWait, s.lose(traffic(nil, nil, wire.KindRoster)))
			s.killAll(processesOf(s.managers[1:]))
			s.restart(s.managers[0].self())
		},
		"a new circuit": func(s *script) {
			s.managerFor(s.node(1)).down()
			s.wait(longWait)
			s.after(time.Second/2, s.lose(traffic(nil, nil, wire.KindRoster)))
			s.save(state.Request{Kind: state.AddCircuit, Name: "c", Nodes: "n1,n3", Watts: 2*lowest + 2000})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newHoldScript(t, "n1", datasheet.NeverReclaim)
			s.lasting(forGood, s.node(1).hang(forGood, datasheet.NeverReclaim))
			fault(s)
			s.wait(2 * longWait)
			s.demandNear("the hung node's setting", s.node(1).limit(), lowest+1000)
			if s.node(2).limit() < lowest+600 {
				t.Errorf("its neighbour has only %v", s.node(2).limit())
			}
			s.finish()
		})
	}
}

// The agent goes on, and takes its lease to have run out.
func TestASuccessorHoldsTheWattsOfANodeWhoseGuardAloneHangs(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	n := s.node(1)
	n.flaws.ignore, n.hasHung = 1, true
	if n.device.Hang(s.now, s.now.Add(forGood), datasheet.NeverReclaim) {
		n.landed()
	}
	n.flaws.stuck = true
	reconnect := s.isolate(n.self()) // Its manager's last grant runs out too.
	s.wait(longWait)
	s.managerFor(n).down()
	s.wait(time.Second)
	s.save(capOf(1100))
	reconnect()
	s.wait(longWait)
	s.demandNear("its setting", n.limit(), lowest+1000)
}

func TestAHoldThatHasAnEndFreesTheWatts(t *testing.T) {
	for _, takeover := range []bool{false, true} {
		t.Run(fmt.Sprint("takeover ", takeover), func(t *testing.T) {
			const hold = datasheet.Hold(20 * time.Second)
			s := newHoldScript(t, "n[1-4]", hold)
			s.node(1).hang(forGood, hold)
			if takeover {
				s.managerFor(s.node(1)).down()
			}
			s.wait(32 * time.Second)
			s.demandNear("a neighbour's setting", s.node(2).limit(), lowest+1333)
		})
	}
}

func TestWithNoManagerOnlyNodesWithHoldsStayReserved(t *testing.T) {
	s := newHoldScript(t, "n1", datasheet.NeverReclaim)
	s.enforce(capOf(7000))
	s.wait(3 * time.Second)
	s.lasting(forGood, s.node(1).hang(forGood, datasheet.NeverReclaim))
	fence := s.log.state.Enclave("e001").Fence
	reconnect := s.lose(s.between(processesOf(s.managers), processesOf(s.roots), false))
	s.wait(longWait)
	s.demandNear("what the ledger holds", s.log.state.Held(), usualRange.Span())
	if s.log.state.Enclave("e001").Fence == fence {
		t.Error("the last manager could return, and renew what the ledger has freed")
	}
	reconnect()
	s.finish()
}

func TestWithNoManagerAHungNodeStaysReservedThroughAChange(t *testing.T) {
	for name, change := range map[string]state.Request{
		"a new circuit":    {Kind: state.AddCircuit, Name: "c", Nodes: "n1,n3", Watts: 2 * highest},
		"a narrower range": {Kind: state.SetHardware, Nodes: "n1", Max: lowest + 200},
	} {
		t.Run(name, func(t *testing.T) {
			s := newHoldScript(t, "n1", datasheet.NeverReclaim)
			s.lasting(forGood, s.node(1).hang(forGood, datasheet.NeverReclaim))
			s.save(change)
			s.wait(time.Second)
			s.lose(s.between(processesOf(s.managers), processesOf(s.roots), false))
			s.wait(longWait)
			s.demandNear("the hung node's setting", s.node(1).limit(), lowest+1000)
			s.finish()
		})
	}
}

func TestNodesThatKeepLoseNothingWithoutControl(t *testing.T) {
	for _, lost := range []string{"roots", "managers"} {
		for _, ramp := range []power.Rate{0, 600} {
			t.Run(fmt.Sprint(lost, " ramp ", ramp), func(t *testing.T) {
				s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
				s.save(state.Request{Kind: state.SetRamp, Ramp: ramp})
				s.wait(3 * time.Second)
				s.after(longWait, s.killAll(map[string][]*process{"roots": processesOf(s.roots), "managers": processesOf(s.managers)}[lost]))
				s.await(2*longWait, func() bool {
					for number := 1; number <= 4; number++ {
						s.demandNear("a setting", s.node(number).limit(), lowest+1000)
					}
					return false
				})
				s.finish()
			})
		}
	}
}

func TestALoweringCutsTheOthersForANodeThatKeeps(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
	reconnect := s.isolate(s.node(1).self())
	fitting := s.save(capOf(1100))
	if s.wait(loweringLimit); !s.log.state.Enforced(fitting) {
		t.Fatal("a cap that has room for the silent node is not enforced in time")
	}
	tooLow := s.save(capOf(500))
	s.wait(loweringLimit)
	s.demandNear("the others' settings", s.node(2).limit()+s.node(3).limit()+s.node(4).limit(), 3*lowest)
	s.demandPending(tooLow)
	if silent := s.leader().root.SilentHolds(s.leader().now()); len(silent.Nodes) != 1 || silent.Nodes[0].Name != "n1" {
		t.Errorf("the leader blames %+v", silent)
	}
	reconnect()
	s.untilEnforced(tooLow)
}

func TestTheKernelsAloneCutTheOthersForASilentNode(t *testing.T) {
	for name, spoil := range map[string]func(s *script){
		"no passes": func(s *script) { s.stopPasses(forGood) },
		"nonsense":  func(s *script) { s.garbleTargets(forGood, s.rng) },
	} {
		for _, silent := range []string{"one of four", "one of two", "both of two"} {
			for _, hold := range []datasheet.Hold{datasheet.NeverReclaim, datasheet.KeepSetting} {
				t.Run(fmt.Sprint(name, " ", silent, " ", hold), func(t *testing.T) {
					s := newHoldScript(t, "n[1-4]", hold)
					if silent != "one of four" {
						s.enforce(moveOf("n[3-4]", "e002"))
						s.wait(longWait)
					}
					s.lasting(forGood, s.node(1).hang(forGood, hold))
					stuck := s.node(1).limit() - lowest
					if silent == "both of two" {
						s.lasting(forGood, s.node(2).hang(forGood, hold))
						stuck += s.node(2).limit() - lowest
					}
					spoil(s)
					lowering := s.save(capOf(stuck + 100))
					if s.wait(loweringLimit); !s.log.state.Enforced(lowering) {
						t.Fatalf("the settings are %v above the floors, of which %v are stuck", s.settings()-4*lowest, stuck)
					}
				})
			}
		}
	}
}

func TestChangesThatWaitALeaseOutWaitForAHold(t *testing.T) {
	for _, r := range []state.Request{
		moveOf("n1", "e002"), {Kind: state.RemoveNodes, Nodes: "n1"}, {Kind: state.RevokeKeys, Nodes: "n1"}, holdOf("n1", 0),
	} {
		t.Run(string(r.Kind), func(t *testing.T) {
			s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
			s.isolate(s.node(1).self())
			change := s.save(r)
			s.demandPending(change)
			s.managerFor(s.node(1)).down()
			s.demandPending(change)
			s.powerDown(s.node(1))
			s.enforce(state.Request{Kind: state.NodesOff, Nodes: "n1"})
			s.until("the others have its watts", func() bool { return s.node(3).limit() > lowest+1600 })
		})
	}
}

func TestANodeThatStopsKeepingFallsAgain(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
	s.enforce(capOf(8000)) // so that no setting changes any more
	s.wait(3 * time.Second)
	s.enforce(holdOf("n1", 0))
	s.isolate(s.node(1).self())
	s.wait(cutoffLimit)
	s.demandNear("its setting", s.node(1).limit(), lowest)
}

func TestARebootEndsAHold(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	n := s.node(1)
	s.powerDown(n)
	s.wait(longWait)
	n.id += 100
	s.powerUp(n)
	s.until("the node has a lease again", func() bool { return n.limit() > lowest+900 })
}

// The old machine's word of its new port comes late, and is believed while its replacement is on its way to the log as a second machine.
func TestARebootDuringAMoveEndsAHold(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	n := s.node(1)
	oldID, restart := n.id, n.down()
	announce := s.hold(func(_, _ *process, m wire.Message) bool {
		a, announces := m.(*wire.Announce)
		return announces && a.Hardware.ID == oldID
	})
	n.changePort()
	restart()
	s.wait(time.Second)
	s.powerDown(n)
	s.wait(2 * time.Second)
	s.save(state.Request{Kind: state.MoveNodes, Nodes: "n1", To: "e002"})
	n.id += 100
	announce()
	s.wait(250 * time.Millisecond) // most of the old port's probes
	commit := s.hold(s.between(processesOf(s.roots), processesOf(s.roots), false))
	s.powerUp(n)
	s.wait(150 * time.Millisecond)
	commit()
	s.until("it is a stray at the node's address", func() bool {
		return len(s.log.state.StraysOf("n1")) > 0 && s.log.state.Node("n1").Addr == n.addr
	})
	s.wait(3 * longWait)
	if saved := s.log.state.Node("n1"); saved.Enclave != "e002" || saved.Hardware.ID != n.id {
		t.Fatalf("the node is in %s, and its lease is for %+v", saved.Enclave, saved.Hardware)
	}
}

// A copy's agent does that, as the ID that it was told to take ends with its run.
func TestAnAgentThatRestartsUnderAnotherIDAndHangsEndsNoHold(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	n := s.node(1)
	n.copied, n.id = true, n.id+100
	s.restart(n.self())
	s.wait(2 * time.Second)
	s.lasting(forGood, n.hang(forGood, datasheet.NeverReclaim))
	s.wait(longWait)
	s.demandNear("its setting", n.limit(), lowest+1000)
}

func TestALateAnnouncementFromBeforeARebootEndsNoHold(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
	n := s.node(1)
	announce := s.delayFirst(traffic(n.self(), s.leader().self(), wire.KindAnnounce))
	report := s.delayFirst(traffic(n.self(), nil, wire.KindReport))
	s.restart(n.self())
	s.wait(2 * time.Second)
	s.powerDown(n)
	n.id += 100
	s.powerUp(n)
	s.wait(longWait)
	s.lasting(forGood, n.pause())
	announce()
	s.wait(time.Second)
	report()
	s.wait(longWait)
	s.demandNear("its setting", n.limit(), lowest+1000)
}

func TestASettingThatIsKeptThroughAWrongNodeOffIsReservedOnceHeard(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
	reconnect := s.isolate(s.node(1).self())
	s.wait(longWait)
	s.enforce(state.Request{Kind: state.NodesOff, Nodes: "n1"})
	reconnect()
	reserve := func() power.Watts { return reservedUnder(s.log.state, "n1") }
	s.await(longWait, func() bool { return reserve() > lowest })
	s.demandNear("its reserve", reserve(), lowest+1000)
	if s.await(longWait, func() bool { return reserve() < s.node(1).limit() }) {
		t.Fatalf("%v is reserved for a setting of %v", reserve(), s.node(1).limit())
	}
	s.demandNear("its reserve once it has fallen", reserve(), lowest)
	s.enforce(state.Request{Kind: state.NodesOn, Nodes: "n1"})
	s.finish()
}

func TestASettingThatIsKeptThroughARestoreStaysReserved(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
	reconnect := s.isolate(s.node(1).self())
	s.restore(s.log.state.Snapshot(), s.log.state.Cap)
	for _, kind := range confirmations {
		s.save(state.Request{Kind: kind})
	}
	s.wait(3 * longWait)
	s.demandNear("its setting", s.node(1).limit(), lowest+1000)
	s.demandNear("its neighbour's", s.node(2).limit(), lowest+700)

	// Its claim must not come out of the reserve, which is all that neighbour's.
	s.isolate(s.node(2).self())
	s.managerFor(s.node(2)).down()
	reconnect()
	s.finish()
}

// The kept setting is reserved as the node's floor, so that much of a higher floor can be granted at once.
func TestAFloorThatIsRaisedDuringARecoveryLiftsNoKeptSetting(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
	n := s.node(1)
	s.powerDown(n)
	s.wait(longWait)
	s.enforce(state.Request{Kind: state.NodesOff, Nodes: "n1"})
	s.enforce(state.Request{Kind: state.NodesOn, Nodes: "n1"})
	backup := s.log.state.Snapshot() // which lacks the machine
	n.id += 100
	s.powerUp(n)
	s.wait(longWait)
	kept, reconnect := n.limit(), s.isolate(n.self())
	s.demandNear("its setting", kept, lowest+1000)
	s.restore(backup, s.log.state.Cap)
	s.save(state.Request{Kind: state.SetFloor, Nodes: "n1", Watts: kept + 500})
	reconnect()
	if s.wait(longWait); n.limit() != kept || n.setting.Floor != kept {
		t.Errorf("it kept %v, and now has %+v", kept, n.setting)
	}
}

func TestScenariosWithHangsPassTheirAudit(t *testing.T) {
	t.Parallel()
	report, _ := play(t, parse(t, `
duration: 24s
machine:
  {nodes: 128, cap: 280kW, enclave_size: 64, device: inband, reclaim_after: never,
   types: [{nodes: "n[0065-0096]", when_cut_off: keep}, {nodes: "n[0097-0128]", reclaim_after: 2s}]}
jobs: [{id: a, nodes: "n[0001-0128]", power: 3kW}]
events:
  - {at: 2s, do: hang, target: "n[0001-0010,0090-0100]", for: 16s}
  - {at: 3s, do: set_cap, cap: 200kW, expect: ok}
  - {at: 9s, do: set_cap, cap: 160kW, expect: ok}
  - {at: 10s, do: kill, target: "manager:e001"}
`))
	if slowest := report.Scores.LowerMS.Max; slowest < 8000 {
		t.Errorf("the slower lowering took %v ms, so the hung nodes did not keep their settings", slowest)
	}
}

// Neither way lets the enclave that granted the setting take it back.
func TestAKeptSettingEndsBeforeAnotherEnclaveRaisesTheNode(t *testing.T) {
	for name, leave := range map[string]func(s *script, n *node){
		"a restart under another ID": func(s *script, n *node) {
			start := n.down()
			s.demandPending(s.save(moveOf("n1", "e002")))
			n.copied, n.id = true, n.id+100
			start()
		},
		"a wrong node off": func(s *script, n *node) {
			reconnect := s.isolate(n.self())
			s.wait(longWait)
			s.enforce(state.Request{Kind: state.NodesOff, Nodes: "n1"})
			s.enforce(state.Request{Kind: state.NodesOn, Nodes: "n1"})
			s.enforce(moveOf("n1", "e002"))
			reconnect()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
			s.enforce(capOf(12000)) // so that the next enclave has room at once
			s.wait(3 * time.Second)
			n := s.node(1)
			mend := s.lose(traffic(nil, n.self(), wire.KindGrant))
			leave(s, n)
			s.wait(longWait)
			s.managerFor(n).down() // Its successor cannot tell from the roster that the node is new.
			mend()
			s.wait(longWait)
			if s.demandNear("its setting", n.limit(), usualRange.Max); n.setting.Enclave != "e002" {
				t.Errorf("its setting is from %s", n.setting.Enclave)
			}
		})
	}
}

// With the same ID it is no news to the roots, and with no node left there are no grants, so nothing else has the checker look.
func TestTheCheckerCountsARemovedMachineThatIsPoweredUpAgain(t *testing.T) {
	s := newHoldScript(t, "n[1-4]", datasheet.NeverReclaim)
	s.enforce(state.Request{Kind: state.RemoveNodes, Nodes: "n[1-4]"})
	n := s.node(1)
	for id := uint64(0); id != n.id; { // until a boot leaves it its ID
		id = n.id
		s.wait(longWait)
		s.powerDown(n)
		s.wait(longWait)
		s.powerUp(n)
	}
	if s.wait(time.Second); !s.watched(n.self()).counted {
		t.Errorf("its floor is not counted, though %v is reserved", reservedUnder(s.log.state, "n1"))
	}
}

// lowerBesideADeafManager leaves 100 W beside what e001 has. Its summaries arrive, so it is not silent.
func lowerBesideADeafManager(t *testing.T) (s *script, headroom power.Watts) {
	s = newHoldScript(t, "n[1-4]", datasheet.KeepSetting)
	s.enforce(moveOf("n[3-4]", "e002"))
	s.wait(longWait)
	s.lose(func(_, _ *process, m wire.Message) bool {
		o, isOffer := m.(*wire.Offer)
		return isOffer && o.Enclave == "e001"
	})
	headroom = s.node(1).limit() + s.node(2).limit() - 2*lowest + 100
	s.save(capOf(headroom))
	return s, headroom
}

// Once the roots are dead, nobody can cut them.
func TestALoweringCutsTheOthersForAManagerThatHearsNoOffer(t *testing.T) {
	s, headroom := lowerBesideADeafManager(t)
	s.wait(400 * time.Millisecond)
	s.killAll(processesOf(s.roots))
	if s.wait(loweringLimit); s.settings() > 4*lowest+headroom {
		t.Fatalf("the settings are %v above the floors, where %v is allowed", s.settings()-4*lowest, headroom)
	}
}

// highestDraws makes every entry take a slow helper 3 s.
type highestDraws struct{}

func (highestDraws) Uint64() uint64 { return math.MaxUint64 }

func TestALeaderThatIsBehindItsLogCutsTheOthersForAManagerThatHearsNoOffer(t *testing.T) {
	s, headroom := lowerBesideADeafManager(t)
	s.starving.rng, s.starving.share = rand.New(highestDraws{}), 1
	if s.wait(time.Second); s.settings() > 4*lowest+headroom {
		t.Fatalf("the settings are %v above the floors, where %v is allowed", s.settings()-4*lowest, headroom)
	}
}

func TestSeedsOfHoldsThatWereMended(t *testing.T) {
	t.Parallel()
	for seed, bug := range map[uint64]string{
		450000000313: "the roots died while a manager heard no offer",
		400020100885: "a manager granted watts again that had come unstuck",
		400900150689: "the checker overlooked a forgotten machine's floor beside a twin",
	} {
		if failure := Run(seed, Trace{}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d (%s): %v", seed, bug, failure)
		}
	}
}

// Its old setting is stuck until a later one has settled, while it wants watts again.
func TestOffersRestWhileANodeThatHasWokenSettles(t *testing.T) {
	bmc, _ := datasheet.Named("bmc")
	s := newScriptOn(t, bmc, 3, 4000)
	s.enforce(holdOf("n[1-4]", datasheet.NeverReclaim))
	wake := s.node(1).hang(longWait, datasheet.NeverReclaim)
	s.wait(longWait / 2)
	s.save(capOf(1600))
	s.wait(longWait / 2)
	before := s.log.state.Revision
	wake()
	if s.wait(3 * time.Second); s.log.state.Revision-before > 30 {
		t.Errorf("the log gained %d entries", s.log.state.Revision-before)
	}
	s.settle()
}
