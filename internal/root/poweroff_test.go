package root

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/presence"
	"wattlease/internal/root/state"
)

var agentAddr = netip.MustParseAddrPort("127.0.0.1:2")

func (d *desk) announce(node string) {
	d.Receive(d.now, agentAddr, &wire.Announce{Node: node, Floor: 1200, Hardware: datasheet.Hardware{ID: 7, Sheet: *d.state.Node("n2").Sheet}})
}

func (d *desk) elect() {
	d.Follow()
	d.proposed = nil
	d.index++
	d.Lead(d.index)
	d.step()
}

// install gives the root a snapshot, and then elects it.
func (d *desk) install(snapshot []byte) {
	d.Follow()
	if err := d.Restore(snapshot); err != nil {
		panic(err)
	}
	d.elect()
}

// manage lets time pass with a manager that reports the same for each node.
func (d *desk) manage(length time.Duration, reading wire.Reading) {
	for range length / sweep {
		e := d.leader.enclaves[0]
		summary := wire.Summary{Renewal: wire.Renewal{Number: uint64(d.now)}, Roster: e.Roster}
		page := wire.Readings{Tenure: e.tenure.Tenure, Page: wire.Page{Version: e.Roster, Total: uint32(len(e.Members))}}
		for range e.Members {
			page.Nodes = append(page.Nodes, reading)
			summary.Totals.Add(reading)
		}
		d.summarize(summary)
		d.Receive(d.now, agentAddr, &page)
		d.wait(sweep)
	}
}

var silentNode = wire.Reading{Setting: 1200}

// off says that a node is off, and lets time pass in the given way until there is an answer.
func (d *desk) off(node string, pass func(time.Duration)) string {
	outcome := ""
	d.Submit(state.Request{Kind: state.NodesOff, Nodes: node}, func(result state.Result, err error) {
		switch {
		case errors.Is(err, ErrListening):
			outcome = "listening"
		case err != nil:
			outcome = err.Error()
		case result.Refusal != nil:
			outcome = "refused"
		default:
			outcome = "saved"
		}
	})
	for outcome == "" {
		pass(sweep)
	}
	return outcome
}

func (d *desk) manageSilent(length time.Duration) { d.manage(length, silentNode) }

func TestSilenceIsBelievedOnlyOnceTheAgentWouldHaveBeenHeard(t *testing.T) {
	for name, interrupt := range map[string]func(*desk) (node string, least time.Duration){
		"a restart": func(d *desk) (string, time.Duration) {
			d.announce("n9")
			d.manageSilent(time.Second)
			snapshot := d.state.Snapshot()
			d.Root = New(Config{}, d, d)
			d.install(snapshot)
			return "n9", presence.FirstAnnouncement
		},
		"a snapshot from the leader": func(d *desk) (string, time.Duration) {
			d.announce("n9")
			d.manageSilent(time.Second)
			d.install(d.state.Snapshot())
			return "n9", presence.FirstAnnouncement
		},
		"a manager's pause": func(d *desk) (string, time.Duration) {
			d.wait(time.Second)
			return "n1", callsAnswered
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(datasheet.Ideal)
			d.manageSilent(2 * presence.FirstAnnouncement)
			node, least := interrupt(d)
			began, got := d.now, "listening"
			for got == "listening" && d.now.Sub(began) < least+time.Second {
				got = d.off(node, d.manageSilent)
			}
			if took := d.now.Sub(began); got != "saved" || took < least {
				t.Fatalf("%s after %v", got, took)
			}
		})
	}
}

func TestALeaderGoesByWhatItHeardAsAFollower(t *testing.T) {
	for runs, want := range map[bool]string{true: "refused", false: "saved"} {
		d := newDesk(datasheet.Ideal)
		d.announce("n9")
		d.wait(time.Second)
		d.Follow()
		d.proposed = nil
		if d.wait(presence.FirstAnnouncement); runs {
			d.announce("n9")
		}
		d.elect()
		if got := d.off("n9", d.wait); got != want {
			t.Errorf("runs %v: %s", runs, got)
		}
	}
}

func TestANodeWithoutAManagerIsOffOnlyOnceItWouldHaveAnnouncedItself(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.manageSilent(2 * presence.FirstAnnouncement)
	if got := d.off("n1", d.wait); got != "listening" {
		t.Fatalf("at once: %s", got)
	}
	d.wait(2 * presence.FirstAnnouncement)
	if got := d.off("n1", d.wait); got != "saved" {
		t.Fatalf("after listening: %s", got)
	}
}

func TestALeadersPauseIsNotItsAgentsSilence(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.wait(2 * presence.FirstAnnouncement)
	d.announce("n9")
	d.wait(time.Second)
	d.now = d.now.Add(2 * presence.HeardFor)
	if got := d.off("n9", d.wait); got != "refused" {
		t.Fatal(got)
	}
}

func TestANewLeaderRefusesAsSoonAsItHearsTheAgent(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announce("n9")
	if got := d.off("n9", d.wait); got != "refused" {
		t.Fatal(got)
	}
}

func TestARetryGetsItsFirstAnswerWithoutListening(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	var revisions []uint64
	for range 2 {
		d.Submit(state.Request{ID: "r1", Kind: state.NodesOff, Nodes: "n9"}, func(r state.Result, _ error) { revisions = append(revisions, r.Revision) })
		d.wait(time.Second)
		d.announce("n9")
		d.wait(time.Second)
		d.elect()
	}
	if len(revisions) != 2 || revisions[0] != revisions[1] {
		t.Fatalf("answered with revisions %v", revisions)
	}
}

func TestARunningNodeThatWasJustRemovedCountsAsHeard(t *testing.T) {
	for answering, want := range map[bool]string{true: "refused", false: "saved"} {
		d := newDesk(datasheet.Ideal)
		d.announce("n1")
		d.manageSilent(2 * presence.FirstAnnouncement)
		d.Submit(state.Request{Kind: state.RemoveNodes, Nodes: "n1"}, func(state.Result, error) {})
		d.commit()
		step := wire.Step{Node: "n1", Released: d.state.Node("n1").Leaving, Answering: answering}
		d.Receive(d.now, agentAddr, &wire.Progress{Tenure: d.leader.enclaves[0].tenure.Tenure, Steps: []wire.Step{step}})
		d.manageSilent(presence.HeardFor + time.Second)
		if got := d.off("n1", d.manageSilent); got != want {
			t.Errorf("answering %v: %s", answering, got)
		}
		d.manageSilent(time.Second)
		if got := d.off("n1", d.manageSilent); answering && got != "saved" {
			t.Errorf("once it would have announced itself: %s", got)
		}
	}
}

// The stray's announcements are all lost, and so are its answers to all probes but one.
func TestOneAnsweredProbeShowsThatAStrayRuns(t *testing.T) {
	for answered := 1; answered <= presence.ProbeRounds; answered++ {
		d := newDesk(datasheet.Ideal)
		d.announce("n9")
		d.wait(2 * presence.FirstAnnouncement)
		got := d.off("n9", func(length time.Duration) {
			if d.wait(length); len(d.probed) == answered {
				d.announce("n9")
			}
		})
		if got != "refused" {
			t.Errorf("with an answer to probe %d: %s", answered, got)
		}
	}
}

func TestEachDecisionProbesAnew(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announce("n9")
	d.wait(2 * presence.FirstAnnouncement)
	d.Submit(state.Request{Kind: state.NodesOff, Nodes: "n9", IfRevision: 1}, func(state.Result, error) {})
	d.Submit(state.Request{Kind: state.SetCap, Watts: 4000}, func(state.Result, error) {}) // so that the first is refused
	d.wait(offTimeout)
	d.probed = nil
	if got := d.off("n9", d.wait); got != "saved" || len(d.probed) < presence.ProbeRounds {
		t.Fatalf("%s after %d probes", got, len(d.probed))
	}
}

func TestALargeRequestIsProbedAtAPaceAndAcrossItsRetries(t *testing.T) {
	const machines = 5000
	d := newDesk(datasheet.Ideal)
	for i := range machines {
		d.announce(fmt.Sprint("s", i))
	}
	d.wait(2 * presence.FirstAnnouncement)
	pass := func(length time.Duration) {
		before := len(d.probed)
		if d.wait(length); len(d.probed)-before > presence.ProbesPerSweep {
			t.Fatalf("%d probes at once", len(d.probed)-before)
		}
	}
	all := fmt.Sprintf("s[0-%d]", machines-1)
	if first, second := d.off(all, pass), d.off(all, pass); first != "listening" || second != "saved" {
		t.Fatalf("%s, and then %s", first, second)
	}
	if len(d.probed) < presence.ProbeRounds*machines {
		t.Fatalf("%d probes", len(d.probed))
	}
}

// A successor would wait a whole root term for the silent node before it released it.
func TestAnEnclaveIsNotMovedForBalanceWhileItsNodeIsSaidToBeOff(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.manageSilent(2 * time.Second)
	movable := func() bool {
		d.summarize(wire.Summary{Renewal: wire.Renewal{Number: uint64(d.now)}, Roster: 1})
		return d.leader.enclaves[0].placed.Movable(d.now)
	}
	if got := d.off("n1", d.manageSilent); got != "listening" || movable() {
		t.Fatalf("%s, and movable is %v", got, movable())
	}
	if d.manageSilent(2 * presence.ProbingLife); !movable() {
		t.Fatal("it stays where it is, though nobody asks any more")
	}
}

func (d *desk) acceptLoss() {
	d.Follow()
	d.proposed = nil
	d.Propose(state.Command{Genesis: &state.Genesis{Epoch: 2, Recover: true}}.Encode())
	d.commit()
	d.elect()
}

// An old manager can serve the node for 4.6 s, and it announces itself 6 s after that.
func TestSilenceJustAfterARecoveryIsNotBelieved(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announce("n9")
	d.wait(presence.AfterRecovery)
	d.acceptLoss()
	d.wait(presence.FirstAnnouncement + time.Second)
	if got := d.off("n9", d.wait); got != "listening" {
		t.Fatalf("at first: %s", got)
	}
	d.wait(presence.AfterRecovery)
	if got := d.off("n9", d.wait); got != "saved" {
		t.Fatalf("after listening: %s", got)
	}
}

func TestTheEndOfARecoveryDoesNotShortenTheListening(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announce("n9")
	d.wait(presence.AfterRecovery)
	d.acceptLoss()
	d.announce("n1")
	d.wait((presence.QuietSeconds + 2) * time.Second)
	if got := d.off("n9", d.wait); got != "listening" || d.state.Recovering {
		t.Fatalf("%s, while recovering is %t", got, d.state.Recovering)
	}
}

func TestRequestsThatWaitTogetherShareTheirProbes(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announce("n9")
	d.wait(2 * presence.FirstAnnouncement)
	decided := 0
	for range maxOffChecks {
		d.Submit(state.Request{Kind: state.NodesOff, Nodes: "n9"}, func(_ state.Result, err error) {
			if err == nil {
				decided++
			}
		})
	}
	if d.wait(offTimeout); decided != maxOffChecks {
		t.Fatalf("%d were decided", decided)
	}
}

func TestNodeOffIsNotProposedPastItsDeadline(t *testing.T) {
	d := newDesk(datasheet.Device{})
	d.manage(20*time.Second, silentNode)
	var outcome error
	errLate := errors.New("late")
	d.SubmitUnless(func() error { return errLate }, state.Request{Kind: state.NodesOff, Nodes: "n1"}, func(_ state.Result, err error) { outcome = err })
	if d.manage(offTimeout, silentNode); !errors.Is(outcome, errLate) {
		t.Errorf("it ended with %v", outcome)
	}
}

// Each answer is overtaken by another change of the roster.
func TestReadingsOfAnOlderRosterShowWhoIsOff(t *testing.T) {
	for want, reading := range map[string]wire.Reading{"saved": silentNode, "refused": {Setting: 1200, Answering: true}} {
		d := newDesk(datasheet.Ideal)
		d.manageSilent(2 * presence.FirstAnnouncement)
		overtaken := func(length time.Duration) {
			e := d.leader.enclaves[0]
			page := wire.Readings{Tenure: e.tenure.Tenure, Page: wire.Page{Version: e.Roster, Total: uint32(len(e.Members))}}
			page.Nodes = slices.Repeat([]wire.Reading{reading}, len(e.Members))
			d.summarize(wire.Summary{Renewal: wire.Renewal{Number: uint64(d.now)}, Roster: e.Roster})
			e.Roster++
			d.Receive(d.now, agentAddr, &page)
			d.wait(length)
		}
		if got := d.off("n1", overtaken); got != want {
			t.Errorf("node off was %s, and not %s", got, want)
		}
	}
}
