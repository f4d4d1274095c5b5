package root

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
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

// manage lets time pass with a manager that reports the same for each node.
func (d *desk) manage(length time.Duration, reading wire.Reading) {
	for range length / sweep {
		e := d.leader.enclaves[0]
		summary := wire.Summary{Renewal: wire.Renewal{Number: uint64(d.now)}}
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
	for name, interrupt := range map[string]func(*desk) (node string){
		"an election": func(d *desk) string {
			d.announce("n9")
			d.manageSilent(time.Second)
			d.elect()
			return "n9"
		},
		"a manager's pause": func(d *desk) string {
			d.wait(time.Second)
			return "n1"
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(datasheet.Ideal)
			d.manageSilent(2 * firstAnnouncement)
			node := interrupt(d)
			if got := d.off(node, d.manageSilent); got != "listening" {
				t.Fatalf("at once: %s", got)
			}
			d.manageSilent(firstAnnouncement)
			if got := d.off(node, d.manageSilent); got != "saved" {
				t.Fatalf("after listening: %s", got)
			}
		})
	}
}

func TestANodeWithoutAManagerIsOffOnlyOnceItWouldHaveAnnouncedItself(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.manageSilent(2 * firstAnnouncement)
	if got := d.off("n1", d.wait); got != "listening" {
		t.Fatalf("at once: %s", got)
	}
	d.wait(2 * firstAnnouncement)
	if got := d.off("n1", d.wait); got != "saved" {
		t.Fatalf("after listening: %s", got)
	}
}

func TestALeadersPauseIsNotItsAgentsSilence(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.wait(2 * firstAnnouncement)
	d.announce("n9")
	d.wait(time.Second)
	d.now = d.now.Add(2 * lately)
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
		d.manageSilent(2 * firstAnnouncement)
		d.Submit(state.Request{Kind: state.RemoveNodes, Nodes: "n1"}, func(state.Result, error) {})
		d.commit()
		step := wire.Step{Node: "n1", Released: d.state.Node("n1").Leaving, Answering: answering}
		d.Receive(d.now, agentAddr, &wire.Progress{Tenure: d.leader.enclaves[0].tenure.Tenure, Steps: []wire.Step{step}})
		d.manageSilent(lately + time.Second)
		if got := d.off("n1", d.manageSilent); got != want {
			t.Errorf("answering %v: %s", answering, got)
		}
		d.manageSilent(time.Second)
		if got := d.off("n1", d.manageSilent); answering && got != "saved" {
			t.Errorf("once it would have announced itself: %s", got)
		}
	}
}
