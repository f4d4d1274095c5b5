package joblog

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// restored returns a new root's desk at 40 s. Its backup was taken at 6 s, while job 7 ran.
func restored() *desk {
	backup := newDesk().state.Snapshot()
	d := &desk{Book: NewBook(), state: state.New(), now: 40_000}
	d.Interrupt(6000)
	d.state.Apply(1, state.Command{Genesis: &state.Genesis{Epoch: 40, Backup: backup, Cap: 200_000}})
	d.follow()
	return d
}

func (d *desk) list(at int64, jobs ...state.ListedJob) {
	d.now = at
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: jobs})
}

// closeBoth has job 7's nodes close their tallies at a time. They have drawn 2 kW since its start.
func (d *desk) closeBoth(tag uint32, at int64) {
	d.tell(closed(counted(tag, "n1", 1000, at, 2000)), closed(counted(tag, "n2", 1000, at, 2000)))
}

func (d *desk) wantEnd(t *testing.T, ended int64, guessed bool) {
	t.Helper()
	got := d.record()
	if got.Ended != ended || got.EndGuessed != guessed || got.Sums != (Sums{Jobs: 1, Had: 2 * (ended - 1000), Joules: 4 * (ended - 1000)}) {
		t.Errorf("%+v", got)
	}
}

func TestARestoredJobEndsWhenItsNodesWereToldThatItDid(t *testing.T) {
	for name, end := range map[string]func(*desk){"by a notice": func(d *desk) { d.end(60_000) }, "by a list": func(d *desk) { d.list(60_000) }} {
		t.Run(name, func(t *testing.T) {
			d := restored()
			tag := d.tag()
			end(d)
			d.closeBoth(tag, 11_000)
			d.wantEnd(t, 11_000, false)
		})
	}
}

func TestARestoredJobThatNoListHasEndsWhenItWasLastKnownToRun(t *testing.T) {
	d := restored()
	tag := d.tag()
	d.list(60_000)
	d.closeBoth(tag, 60_000) // it ended while no root ran, so its nodes were never told
	d.wantEnd(t, 6000, true)
}

func TestARestoredJobThatStillRunsIsBilledInFull(t *testing.T) {
	d := restored()
	tag := d.tag()
	d.list(50_000, state.ListedJob{Name: "7", Nodes: "n[1-2]"})
	d.list(80_000)
	d.closeBoth(tag, 80_000)
	d.wantEnd(t, 80_000, false)

	d = restored()
	d.end(60_000)
	d.closeBoth(tag, 60_000)
	d.wantEnd(t, 60_000, false)
}

func TestAJobWhoseEndWasLostInALongOutageIsNotBilledForThat(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.tellAt(6000, counted(tag, "n1", 1000, 6000, 2000), counted(tag, "n2", 1000, 6000, 2000))
	k, _ := newKeeper(t)
	k.book, k.Now = d.Book, func() time.Time { return time.UnixMilli(6000) }
	d.Book = reopen(t, k, time.Now()).book
	d.list(3_600_000)
	for _, node := range []string{"n1", "n2"} {
		atFloor := closed(counted(tag, node, 1000, 3_600_000, 1200))
		atFloor.Peak = 2000
		d.tell(atFloor)
	}
	d.wantEnd(t, 6000, true)
}

func TestNodesAreToldOfCoresThatAListBringsLate(t *testing.T) {
	d := newDesk()
	tag := d.tag()
	d.tellAt(9000, counted(tag, "n1", 1000, 9000, 2000), counted(tag, "n2", 1000, 9000, 2000))
	d.wantStays(t, 9000)
	d.now = 10_000
	d.ask(state.Request{Kind: state.ReconcileJobs, Jobs: []state.ListedJob{{Name: "7", Nodes: "n[1-2]"}}, Cores: []uint32{6}})
	stay := wire.Stay{Job: tag, From: 1000, Weight: 16 * 3}
	d.wantStays(t, 11_000, wire.NodeStay{Node: "n1", Stay: stay}, wire.NodeStay{Node: "n2", Stay: stay})
}
