package consensus_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// resizer is an operator who adds and removes replicas throughout a storm. Every host runs, whether it is a member or not.
type resizer struct {
	*storm
	committed consensus.Membership
	proposed  []consensus.Membership // those of the operator that may yet be committed
	voters    int                    // how many times their number has changed
}

func count(m consensus.Membership, roles ...consensus.Role) (n int) {
	for _, role := range m.Roles {
		if slices.Contains(roles, role) {
			n++
		}
	}
	return n
}

// tolerance is how many disks may be lost under a Membership, and under those that the leader will make of it.
func tolerance(m consensus.Membership) int { return (count(m, consensus.Voter) - 1) / 2 }

// addHosts adds machines with empty disks, whose files list every host so far.
func (w *world) addHosts(upTo int) {
	for id := len(w.hosts) + 1; id <= upTo; id++ {
		config := w.hosts[0].config
		config.ID, config.Replicas, config.Create = id, id, 0
		w.hosts = append(w.hosts, &host{world: w, syncTakes: ms, config: config})
	}
}

// committedMembership returns the latest that a running replica has applied, if it is later than known.
func (w *world) committedMembership(known consensus.Membership) consensus.Membership {
	for _, h := range w.hosts {
		if h.run != nil && h.stored.Lineage != 0 {
			if m := h.run.Status().Committed; m.Index > known.Index || known.Founders == 0 {
				known = m
			}
		}
	}
	return known
}

// follow keeps the storm to a minority of the disks of every Membership that may hold.
func (o *resizer) follow() {
	m := o.committedMembership(o.committed)
	if count(m, consensus.Voter, consensus.Retiring) != count(o.committed, consensus.Voter, consensus.Retiring) {
		o.voters++
	}
	o.committed, o.mayLose = m, tolerance(m)
	o.proposed = slices.DeleteFunc(o.proposed, func(p consensus.Membership) bool { return p.Index <= m.Index })
	for _, p := range o.proposed {
		o.mayLose = min(o.mayLose, tolerance(p))
	}
}

// ask goes to any replica that believes that it leads.
func (o *resizer) ask() {
	h := o.hosts[o.rand.IntN(len(o.hosts))]
	r := h.run
	if r == nil || r.leadership == 0 || o.now < h.pausedUntil {
		return
	}
	r.input(func() {
		m, _, err := r.WithAdded(fmt.Sprint("host-", o.rand.Uint32()))
		if count(m, consensus.Outside) < consensus.MaxReplicas-len(o.hosts) || o.chance(0.4) {
			m, err = r.WithRemoved(1 + o.rand.IntN(len(o.hosts)))
		}
		if err == nil && len(o.lost) <= tolerance(m) && r.Change(m) == nil {
			o.proposed = append(o.proposed, r.Membership())
			o.follow()
		}
	})
}

// editFile has a host's file list the members of the moment, from its next start.
func (o *resizer) editFile(h *host) {
	h.config.Replicas, h.config.Vacant = len(o.hosts), nil
	for _, other := range o.hosts {
		if other != h && o.committed.Role(other.config.ID) == consensus.Outside {
			h.config.Vacant = append(h.config.Vacant, other.config.ID)
		}
	}
}

// settleMembers waits until every change of the members has ended, and stops the hosts that are none.
func (w *world) settleMembers() (m consensus.Membership) {
	w.t.Helper()
	w.progress(10 * time.Second)
	w.await("end of the changes", 10*time.Second, func() bool {
		leader, _ := w.roles()
		if leader == nil {
			return false
		}
		m = leader.run.Status().Committed
		isNeeded := count(m, consensus.Voter, consensus.Retiring) <= 3 // one that was down when it was removed has come back
		return m == leader.run.Membership() && count(m, consensus.Invited, consensus.Joining, consensus.Leaving) == 0 && (count(m, consensus.Retiring) == 0 || isNeeded)
	})
	w.stopOutsiders(m)
	w.progress(10 * time.Second)
	newest, retiring := w.newest, count(m, consensus.Retiring) > 0
	w.await("catching up", 5*time.Second, func() bool {
		// The removal of a root that seemed to be needed may still end, and that root then gets no more entries.
		if leader, _ := w.roles(); leader != nil && retiring {
			m = leader.run.Status().Committed
			w.stopOutsiders(m)
		}
		return w.allHave(newest)
	})
	return m
}

func (w *world) stopOutsiders(m consensus.Membership) {
	for _, h := range w.hosts {
		if m.Role(h.config.ID) == consensus.Outside {
			h.crash()
		}
	}
}

func TestSeedsWithRootsAddedAndRemoved(t *testing.T) {
	var changes atomic.Uint64
	t.Cleanup(func() {
		if t.Logf("%d changes of the voters", changes.Load()); *seeds >= 80 && changes.Load() < 2**seeds {
			t.Error("too few to prove anything")
		}
	})
	runSeeds(t, func(t *testing.T, seed uint64) *world {
		o := newStorm(t, seed).resize(5)
		changes.Add(uint64(o.voters))
		return o.world
	})
}

// turns runs the storm at a pace.
func (o *resizer) turns(turns int, pace float64) {
	usual := o.pace
	o.pace = pace
	for range turns {
		if o.follow(); o.chance(0.5) {
			o.ask()
		}
		if o.chance(0.02) {
			o.editFile(o.hosts[o.rand.IntN(len(o.hosts))])
		}
		o.rage(1)
	}
	o.pace = usual
}

// resize runs the storm while replicas come and go on a number of hosts.
func (s *storm) resize(hosts int) *resizer {
	o := &resizer{storm: s}
	o.resumes, o.marks, o.rollsBack, o.awaitsAll = o.oneOf(0, 0.5, 0.9), allMarks, s.seed%3 != 0, true
	o.startAll()
	o.settle()
	o.addHosts(hosts)
	o.startAll()
	for range 20 {
		if o.chance(0.5) { // a lull, since most changes need every replica
			clear(o.cut[:])
			o.turns(40, 0)
		} else {
			o.turns(15, o.pace)
		}
	}
	o.over, o.idle, o.world.route = true, false, healthy
	o.startAll()
	o.settleMembers()
	return o
}

// An operator's second change does not wait for the first, so a deposed leader may hold two that were never committed.
func TestTwoUncommittedChangesMakeNobodyForeign(t *testing.T) {
	eachOfThree(t, func(w *world, leader, b, c *host) {
		w.appendOnlyAmong(b, c)
		w.invite().crash()
		w.invite().crash()
		w.commitAmong(b, c)
		w.route = healthy
		leader.restart()
		w.settle()
	})
}
