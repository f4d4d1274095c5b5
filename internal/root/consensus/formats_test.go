package consensus_test

import (
	"strings"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// upgrading is a cluster whose replicas begin with format 3, and whose entries all have the format written.
type upgrading struct {
	*world
	written uint8
}

func beginUpgrade(t *testing.T, seed uint64) *upgrading {
	u := &upgrading{newWorld(t, seed, 3), 3}
	for _, h := range u.hosts {
		h.config.Format, h.config.FormatOf = 3, func([]byte) uint8 { return u.written }
	}
	u.startAll()
	u.settle()
	return u
}

func (u *upgrading) upgrade(hosts ...*host) {
	for _, h := range hosts {
		h.config.Format = 4
		h.restart()
		u.settle()
	}
}

func (u *upgrading) expectCommon(want uint8) {
	u.t.Helper()
	if leader, _ := u.roles(); leader.run.CommonFormat() != want {
		u.failf("the common format is %d, not %d", leader.run.CommonFormat(), want)
	}
}

func TestTheCommonFormatRisesOnceAllReplicasRunWithIt(t *testing.T) {
	for seed := range uint64(10) {
		u := beginUpgrade(t, seed)
		u.upgrade(u.hosts[:2]...)
		u.expectCommon(3)
		last := u.hosts[2]
		last.crash()
		u.run(2 * time.Second)
		u.expectCommon(0)
		last.stored = consensus.Stored{} // it is replaced under its id
		u.upgrade(last)
		u.expectCommon(4)
		if last.stored.Format != 3 {
			u.failf("a disk with no new entry has format %d", last.stored.Format)
		}
	}
}

func TestAnOlderReplicaIsShutOutAfterTheSwitch(t *testing.T) {
	for seed := range uint64(10) {
		u := beginUpgrade(t, seed)
		older := u.hosts[2]
		oldDisk := older.stored
		u.upgrade(u.hosts...)
		u.written = 4
		u.settle()
		if older.stored.Format != 4 {
			u.failf("a disk with new entries has format %d", older.stored.Format)
		}

		older.config.Format = 3
		older.restartWith(oldDisk)
		u.run(3 * time.Second)
		u.progress(time.Second)
		leader, _ := u.roles()
		if shown := leader.run.Status().Replicas[2].Phase; shown != consensus.OtherVersion || older.phase() != consensus.Recovering {
			u.failf("the older replica is %v, and is shown as %v", older.phase(), shown)
		}

		u.powerCut()
		u.startAll()
		u.run(3 * time.Second)
		u.expectWaiting(u.hosts[0], "roots [3] run an older version")
		u.upgrade(older)
	}
}

// The leader never hears the older replica, and learns of its run from a follower that has not had the new entries yet.
func TestNoNewEntryIsSentToARunThatHasNotNamedItsFormat(t *testing.T) {
	u := beginUpgrade(t, 1)
	u.upgrade(u.hosts...)
	leader, followers := u.roles()
	lagging, older := followers[0], followers[1]
	u.written = 4
	u.route = only(func(m consensus.Message) bool { return m.To != lagging.config.ID || !m.Appends() })
	u.await("a new entry", time.Second, func() bool { return leader.stored.Format == 4 })
	older.config.Format = 3
	older.restartWith(consensus.Stored{})
	u.run(time.Second)
	if older.savedIndex() != 0 {
		u.failf("the older replica has been sent %d entries", older.savedIndex())
	}
}

func TestAHelloThatNamesNoFormatHasFormat3(t *testing.T) {
	u := beginUpgrade(t, 1)
	u.upgrade(u.hosts...)
	u.route = func(m consensus.Message) []time.Duration {
		if !strings.Contains(m.String(), "hello") {
			return healthy(m)
		}
		encoded, _ := m.AppendBinary(nil)                                      // Send has checked it
		if err := m.UnmarshalBinary(encoded[:len(encoded)-9-32]); err != nil { // without the fields from Format on
			t.Fatal(err)
		}
		u.after(ms, func() { u.deliver(m) })
		return nil
	}
	u.run(time.Second)
	u.expectCommon(3)
}

func TestAReplicaThatWasGivenUpDoesNotHoldTheFormatBack(t *testing.T) {
	for seed := range uint64(20) {
		u := beginUpgrade(t, seed)
		u.powerCut()
		u.hosts[0].config.Without = []int{3}
		for _, h := range u.hosts[:2] {
			h.config.Format = 4
			h.restart()
		}
		u.run(5 * time.Second)
		u.expectCommon(4)
	}
}

func TestResumedReplicasLeaveBehindOnlyOneThatStaysDead(t *testing.T) {
	for seed := range uint64(20) {
		u := beginUpgrade(t, seed)
		u.upgrade(u.hosts[:2]...)
		u.hosts[2].crash()
		for _, h := range u.hosts[:2] {
			h.config.Without = []int{3}
			h.restartProcess()
		}
		u.run(5 * time.Second)
		u.expectCommon(4)
		u.hosts[2].start() // before any new entry
		u.settle()
		u.expectCommon(3)
	}
}

func TestAnOlderReplicaIsNotSentTheEntryThatSwitches(t *testing.T) {
	u := beginUpgrade(t, 1)
	older := u.hosts[2]
	u.upgrade(u.hosts[:2]...)
	for leader, _ := u.roles(); leader == older; leader, _ = u.roles() {
		older.restart()
		u.settle()
	}
	u.run(time.Second)
	leader, _ := u.roles()
	before := leader.savedIndex()
	u.written = 4
	u.progress(time.Second)
	if u.run(time.Second); older.savedIndex() > before {
		u.failf("it has saved entries up to %d, and the old format ended at %d", older.savedIndex(), before)
	}
}

func TestAReplicaThatIsTooOldIsShutOutBeforeAnySwitch(t *testing.T) {
	u := beginUpgrade(t, 1)
	u.powerCut()
	for _, h := range u.hosts[:2] {
		h.config.Format, h.config.OldestFormat = 4, 4
	}
	u.startAll()
	u.run(3 * time.Second)
	u.expectWaiting(u.hosts[0], "roots [3] run an older version")
}
