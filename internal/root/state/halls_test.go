package state

import (
	"bytes"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// level is the state of a site or of a hall, with a log that a test writes.
type level struct {
	*State
	t     *testing.T
	index uint64
}

// apply also demands that a snapshot keeps everything.
func (l *level) apply(c Command) Result {
	l.t.Helper()
	l.index++
	result := l.Apply(l.index, must(DecodeCommand(c.Encode())))
	if copied := must(Restore(l.Snapshot())); copied.floors != l.floors || !bytes.Equal(copied.Snapshot(), l.Snapshot()) {
		l.t.Fatalf("a snapshot has floors of %+v, and the state %+v", copied.floors, l.floors)
	}
	return result
}

func (l *level) ask(r Request, want Code) uint64 {
	l.t.Helper()
	result := l.apply(Command{Request: &r})
	if (result.Refusal == nil) != (want == "") || want != "" && result.Refusal.Code != want {
		l.t.Fatalf("%s got %+v, want %q", r.Kind, result.Refusal, want)
	}
	return result.Revision
}

func (l *level) is(what string, holds bool) {
	l.t.Helper()
	if !holds {
		l.t.Fatal("it is not true that " + what)
	}
}

// newSite returns a site of 10 kW whose hall a has settled under a base of 3 kW.
func newSite(t *testing.T) *level {
	l := &level{State: New(), t: t}
	l.apply(Command{Genesis: &Genesis{IsSite: true, Cap: 10_000}})
	l.ask(Request{Kind: AddHall, Name: "a", Watts: 3000}, "")
	l.hear(l.obeying("a"))
	return l
}

// obeying returns the report of a hall that has settled under its published base.
func (l *level) obeying(name string) HallReport {
	h := l.Enclave(name).Hall
	return HallReport{HallID: wire.HallID{Hall: name, Serial: h.Serial}, Leader: wire.Session{Manager: 7, Run: 5}, Terms: wire.HallTerms{Base: h.Published, Settled: true, Floors: 1000}}
}

func (l *level) hear(r HallReport) { l.apply(Command{Update: &Update{Halls: []HallReport{r}}}) }

// share is the leader's word that a hall is down to its share.
func (l *level) share(name string) {
	r := l.obeying(name)
	r.Terms, r.Shared = l.Enclave(name).Hall.Terms, true
	l.hear(r)
}

func (l *level) lend(name string, watts power.Watts) {
	l.apply(Command{Update: &Update{Leases: []Lease{{Enclave: name, Offer: watts, Held: watts}}}})
}

func TestBasesMustFitTheSitesCap(t *testing.T) {
	l := newSite(t)
	l.ask(Request{Kind: SetCap, Watts: 2999}, UnderFloors)
	l.ask(Request{Kind: AddHall, Name: "b", Watts: 7001}, UnderFloors)
	l.ask(Request{Kind: SetBase, Name: "a", Watts: 999}, UnderFloors)
	l.ask(Request{Kind: SetBase, Name: "b", Watts: 1}, NotFound)
	l.ask(Request{Kind: AddNodes, Nodes: "n[1-64]"}, Invalid)
	l.ask(Request{Kind: AddHall, Name: "b", Watts: 7000}, "")
}

func TestABaseRisesAtTheSiteFirstAndFallsInTheHallFirst(t *testing.T) {
	l := newSite(t)
	l.ask(Request{Kind: AddHall, Name: "b", Watts: 1000}, "")
	l.lend("b", 6000)
	raise := l.ask(Request{Kind: SetBase, Name: "a", Watts: 4000}, "")
	l.is("the raise waits for room", l.Enclave("a").Hall.Published.Watts == 3000 && l.Enclave("b").Offer == 5000)
	l.lend("b", 5000)
	high := l.obeying("a")
	l.is("the raise waits for the hall", high.Terms.Base.Watts == 4000 && !l.Enforced(raise))
	lowering := l.ask(Request{Kind: SetBase, Name: "a", Watts: 2000}, "")
	l.hear(high)
	unsettled := l.obeying("a")
	unsettled.Terms.Settled = false
	l.hear(unsettled)
	l.is("the higher base stays reserved", l.Floors() == 1000+4000 && !l.Enforced(lowering) && l.Outcome(raise).ReplacedBy == lowering)
	l.hear(l.obeying("a"))
	l.share("a")
	l.is("the lowering frees it", l.Floors() == 1000+2000 && l.Enforced(lowering))
}

func TestASiteBelievesOnlyAHallsPresentLeader(t *testing.T) {
	for name, spoil := range map[string]func(*HallReport){
		"a deposed leader": func(r *HallReport) { r.Leader.Run-- },
		"another cluster":  func(r *HallReport) { r.Leader = wire.Session{Manager: 8, Run: 99} },
		"an ended ticket":  func(r *HallReport) { r.Serial-- },
		"an unknown hall":  func(r *HallReport) { r.Hall = "b" },
	} {
		l := newSite(t)
		r := l.obeying("a")
		r.Terms.Floors = 3500
		own := r
		spoil(&r)
		l.hear(r)
		l.is(name+" is ignored", l.Floors() == 3000)
		l.hear(own)
		l.is("floors above the base are reserved", l.Floors() == 3500)
	}
}

func TestOnlyAHallThatHasLeftIsRemoved(t *testing.T) {
	l := newSite(t)
	l.ask(Request{Kind: RemoveHall, Name: "a"}, Conflict)
	left := l.obeying("a")
	left.Terms.Left = true
	l.hear(left)
	l.is("its base is still reserved", l.Floors() == 3000)
	l.ask(Request{Kind: RemoveHall, Name: "a"}, "")
	l.is("its base is free", l.Floors() == 0)
}

func TestASiteHearsAClusterThatLeavesBeforeItHasJoined(t *testing.T) {
	l := newSite(t)
	l.ask(Request{Kind: AddHall, Name: "b", Watts: 1000}, "")
	left := l.obeying("b")
	left.Terms = wire.HallTerms{Left: true}
	l.hear(left)
	l.is("its offers will tell the cluster that it has left", l.Enclave("b").Hall.Terms.Left && l.Enclave("b").Manager == left.Leader)
}

func TestARestoredSiteLendsNothingUntilItHasHeardEveryBase(t *testing.T) {
	old := newSite(t)
	old.ask(Request{Kind: AddHall, Name: "b", Watts: 1000}, "")
	backup := old.Snapshot()
	old.ask(Request{Kind: SetBase, Name: "a", Watts: 5000}, "")
	old.ask(Request{Kind: AddHall, Name: "c", Watts: 2000}, "")

	l := &level{State: New(), t: t}
	l.apply(Command{Genesis: &Genesis{Epoch: 2, Backup: backup, Cap: 10_000}})
	for _, name := range []string{"c", "a", "b"} {
		l.is("it waits for "+name, l.QuietSince() == 0)
		l.hear(old.obeying(name))
		l.is("it waits for "+name+" to give its old loan up", l.QuietSince() == 0)
		l.hear(l.obeying(name))
	}
	l.is("it has the halls' own bases", l.Floors() == 8000 && l.QuietSince() != 0)
}

// newMember returns a hall of two nodes with floors of 1 kW, whose base is 3 kW.
func newMember(t *testing.T) *level {
	l := newJoiner(t, 0)
	joined := l.Tie.Joined
	l.tell(TieUpdate{Base: wire.Base{Watts: 3000, Version: lease.Fence{Epoch: 1, Revision: 9}}})
	l.is("the joining waits for the leases", !l.Enforced(joined))
	l.tell(TieUpdate{Fit: new(l.Spare())})
	l.is("it has joined, and its history has no key", l.Enforced(joined) && l.History[0].Request.Ticket.Key == [32]byte{})
	return l
}

func (l *level) tell(u TieUpdate) {
	u.Joined = l.Tie.Joined
	l.apply(Command{Update: &Update{Tie: &u}})
}

func TestAHallsFloorsRiseOnlyWithinItsBaseAndOnceTheLeasesFit(t *testing.T) {
	l := newMember(t)
	l.ask(Request{Kind: SetFloor, Nodes: "n1", Watts: 2001}, UnderFloors)
	before := l.Spare()
	l.ask(Request{Kind: SetFloor, Nodes: "n1", Watts: 1500}, "")
	l.tell(TieUpdate{Fit: &before})
	l.is("a word from before the request counts for nothing", l.Floors() == 2000)
	l.tell(TieUpdate{Fit: new(l.Spare())})
	l.is("the floor is reserved", l.Floors() == 2500)

	l.ask(Request{Kind: SetFloor, Nodes: "n1", Watts: 2000}, "")
	l.tell(TieUpdate{Base: wire.Base{Watts: 2600, Version: lease.Fence{Epoch: 1, Revision: 11}}})
	l.tell(TieUpdate{Base: wire.Base{Watts: 4000, Version: lease.Fence{Epoch: 1, Revision: 10}}, Fit: new(power.Watts)})
	l.is("a lowering of the base has overtaken the next floor", l.Floors() == 2500)
}

func TestAHallKnowsOnlyWhatItsSiteHasCommittedOfItsHolds(t *testing.T) {
	l, never := newMember(t), wire.Linger{Hold: datasheet.NeverReclaim}
	l.tell(TieUpdate{Linger: &never})
	first := l.Tie.Declared
	l.tell(TieUpdate{Heard: first})
	l.is("the site knows", l.Tie.Known == never)
	l.tell(TieUpdate{Linger: &wire.Linger{}})
	l.tell(TieUpdate{Linger: &never})
	l.tell(TieUpdate{Heard: first})
	l.is("the site may have the lower one in between", l.Tie.Known == wire.Linger{})
}

func TestALeavingHallKeepsToItsBaseAndARestoredOneAsksForIt(t *testing.T) {
	l := newMember(t)
	restored := &level{State: New(), t: t}
	restored.apply(Command{Genesis: &Genesis{Epoch: 2, Backup: l.Snapshot(), Cap: 6000}})
	l.is("the restored hall has no base", restored.Bound() && restored.Tie.Base.Watts == 0)
	leaving := l.ask(Request{Kind: LeaveSite}, "")
	l.is("the cap is the base", l.Cap == 3000 && !l.Enforced(leaving))
	l.tell(TieUpdate{Left: true})
	l.is("it has left", l.Tie == nil && l.Enforced(leaving))
}

func TestARestoredHallDoesNotLeaveWithItsOwnCap(t *testing.T) {
	l := &level{State: New(), t: t}
	l.apply(Command{Genesis: &Genesis{Epoch: 2, Backup: newMember(t).Snapshot(), Cap: 6000}})
	l.ask(Request{Kind: LeaveSite}, Conflict)
	l.ask(Request{Kind: LeaveSite, Force: true}, "")
	l.is("the cap is the backup's base", l.Cap == 3000)
}

func TestASiteThatIsBuiltAnewEndsItsRecoveryThoughHallsJoinMeanwhile(t *testing.T) {
	l := &level{State: New(), t: t}
	l.apply(Command{Genesis: &Genesis{IsSite: true, Again: true, Epoch: 2, Cap: 10_000, NamedCap: 10_000}})
	l.ask(Request{Kind: AddHall, Name: "a", Watts: 3000}, "")
	l.hear(l.obeying("a"))
	l.is("it still listens", l.Recovering)
	l.apply(Command{Update: &Update{Quiet: l.QuietSince()}})
	l.is("it has recovered", !l.Recovering)
}

func TestAHallTakesAListOfOtherHallsJobs(t *testing.T) {
	l := newMember(t)
	l.ask(Request{Kind: StartJob, Name: "1", Nodes: "n1"}, "")
	list := Request{Kind: ReconcileJobs, Jobs: []ListedJob{{Name: "2", Nodes: "west1"}}}
	l.ask(list, Conflict)
	list.Notes.Elsewhere = true
	l.ask(list, "")
	l.is("its own job has ended", l.JobCount() == 0)
}

func TestMinimumsMayFitAHallAndNotItsSite(t *testing.T) {
	l := newMember(t)
	l.ask(Request{Kind: StartJob, Name: "1", Nodes: "n1", Ranges: map[string]power.JobRange{"1": {Min: 2900}}}, "")
	short := l.UnfitBeside(nil, 0, 3000)
	l.is("the site is named", l.UnfitMinimums() == nil && short != nil && short.Limit() == "the site")
}
