package manager

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

var unlisted = netip.MustParseAddrPort("127.0.0.9:9")

// reportFrom has a run ask for a grant, with a lease in its device that ends at until.
func (d *desk) reportFrom(from netip.AddrPort, run uint64, until clock.Time) {
	d.Receive(d.now, from, &wire.Report{Node: "n1", Run: run, Fence: d.tenure.Fence, Clock: d.now, Until: until, Renew: true, Belief: wire.Belief{Want: 3100}})
}

// answerPings has those processes answer the pings of a check in turn, and returns where the pings went.
func (d *desk) answerPings(processes ...wire.Process) (asked []netip.AddrPort) {
	for _, p := range processes {
		if !d.pinged.IsValid() {
			break
		}
		from, pong := d.pinged, wire.Pong(d.ping)
		asked, pong.Process, d.pinged = append(asked, from), p, netip.AddrPort{}
		d.Receive(d.now, from, &pong)
		d.Receive(d.now, from, &pong) // a duplicate answers no later ping
	}
	return asked
}

func TestOnlyTwoAgentsThatRunAtOnceAreAMachineAndItsCopy(t *testing.T) {
	for name, c := range map[string]struct {
		answers []wire.Process
		copied  bool
	}{
		"a copy":                      {[]wire.Process{1, 2, 1}, true},
		"one agent on two networks":   {[]wire.Process{1, 1, 1}, false},
		"a restart during the check":  {[]wire.Process{1, 2, 2}, false},
		"two restarts":                {[]wire.Process{1, 2, 3}, false},
		"a restart at another port":   {[]wire.Process{1, 2}, false},
		"an address that is outdated": {[]wire.Process{1}, false},
	} {
		d := newServingDesk(0)
		d.reportFrom(unlisted, 1, d.now.Add(time.Second))
		asked := d.answerPings(c.answers...)
		want := wire.Copied{}
		if c.copied {
			want = wire.Copied{Tenure: d.tenure, Node: "n1", Listed: somewhere, Addr: unlisted, Floor: 1200}
		}
		if d.copied != want || len(asked) == 0 || asked[0] != unlisted || len(asked) > 1 && asked[1] != somewhere {
			t.Errorf("%s: it pinged %v, and told the leader %+v", name, asked, d.copied)
		}
	}
}

func TestALeaseMovesToTheListedMachineOnlyOnceTheOthersHasRunOut(t *testing.T) {
	d := newServingDesk(0)
	var ends clock.Time // the last lease of run 1
	for range 50 {
		d.reportFrom(unlisted, 1, d.now.Add(time.Second))
		d.answerPings(1, 2, 1)
		d.wait(50 * time.Millisecond)
		d.reportFrom(somewhere, 2, 0)
		d.wait(50 * time.Millisecond)
		g := d.granted()
		if g.Run == 1 {
			ends = g.Until
		} else if d.now < ends {
			t.Fatalf("both have a lease for %v", ends.Sub(d.now))
		}
	}
	if g := d.granted(); g.Run != 2 || ends == 0 {
		t.Errorf("the last grant is %+v", g)
	}
}

func TestASecondMachineIsServedOnceTheListedOneHasStopped(t *testing.T) {
	d := newServingDesk(0)
	d.reportFrom(unlisted, 2, 0)
	d.answerPings(2, 1, 2)
	for range 2 * lease.NodeTerm / minCopyGap {
		d.wait(minCopyGap)
		d.reportFrom(unlisted, 2, 0)
		d.answerPings(2)
	}
	if g := d.granted(); g.Run != 2 {
		t.Errorf("the last grant is %+v", g)
	}
}

func TestAnAgentThatRestartsAtAnotherPortKeepsItsLease(t *testing.T) {
	d := newServingDesk(0)
	until := d.granted().Until
	d.wait(silence + tick)
	d.reportFrom(unlisted, 2, until)
	if d.wait(4 * tick); d.granted().Run != 2 {
		t.Errorf("the last grant is %+v", d.granted())
	}
}
