package consensus_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// aftermath judges what is applied once any number of disks have been lost. Which log goes on is then open, and an acceptance
// may come to nothing. But all changes from then on must form one history, which begins with those that the operator was promised.
type aftermath struct {
	proposed uint64             // the last proposal before the loss
	kept     uint64             // the index up to which no change may be lost
	latest   uint64             // the last proposal since then that was applied
	pasts    map[uint64]history // by state
}

// history is what a state holds.
type history struct {
	shared uint64 // the last index that it has in common with the time before the loss
	latest uint64 // its last proposal since the loss
}

func (w *world) beginAftermath() {
	w.aftermath, w.newest = &aftermath{proposed: w.proposed, pasts: map[uint64]history{}}, 0
	for index, state := range w.states {
		w.aftermath.pasts[state] = history{shared: index}
	}
	for _, h := range w.hosts {
		h.unjudged = true
	}
	clear(w.leaders)
}

// apply takes a proposal that has brought a run from one state to its present one.
func (a *aftermath) apply(r *run, from, proposal uint64) {
	if _, known := a.pasts[r.state]; known {
		return
	}
	w, past := r.host.world, a.pasts[from]
	if proposal > a.proposed {
		if past.latest != a.latest {
			w.failf("replica %d applied %d without proposal %d, which was saved after the loss", r.host.config.ID, r.index, a.latest)
		}
		if past.shared < a.kept {
			w.failf("replica %d went on from %d, though a voter's disk has %d", r.host.config.ID, past.shared, a.kept)
		}
		past.latest, a.latest, w.committed, w.newest = proposal, proposal, proposal, r.index
	}
	a.pasts[r.state] = past
}

// wreck cuts the power, and empties some disks or puts old copies in their place. Every log knows the steady
// hosts, so what is left on theirs must survive.
func (o *resizer) wreck(steady map[*host]bool) {
	var kept uint64
	emptied, aged := o.oneOf(0.3, 0.6, 0.9), o.oneOf(0, 0.5, 0.9)
	for _, h := range o.hosts {
		var has uint64
		if h.run != nil && h.run.write == nil && h.run.index <= h.savedIndex() {
			has = h.run.index
		}
		if h.crash(); o.chance(0.5) {
			o.editFile(h)
		}
		role := o.committed.Role(h.config.ID)
		switch {
		case role == consensus.Outside || role.Votes() && o.chance(emptied):
			h.stored = consensus.Stored{}
		case o.chance(aged):
			h.stored = o.copies[h][o.rand.IntN(1+o.rand.IntN(len(o.copies[h])))].stored
		case steady[h]:
			kept = max(kept, has)
		}
	}
	// Founders that are all removed and emptied, and told to create a cluster, rightly make a second one.
	if founders := o.hosts[:o.hosts[0].config.Replicas]; !slices.ContainsFunc(founders, o.isMember) {
		founders[0].config.Create = 0
	}
	o.over = true
	o.run(3 * time.Second) // for the messages under way
	o.beginAftermath()
	o.over, o.sent, o.aftermath.kept = false, nil, kept
}

func (o *resizer) isMember(h *host) bool { return o.committed.Role(h.config.ID) != consensus.Outside }

// recoverBlindly gives the word to any host, again and again, while invitations are lost.
func (o *resizer) recoverBlindly() {
	o.keepsDisks, o.betrayal = true, o.oneOf(0, 0, o.betrayal)
	o.snubs = o.rand.Uint64()
	o.oneWayCuts()
	o.startAll()
	for range 12 {
		if o.chance(0.1) {
			o.partition()
		} else if o.chance(0.3) {
			o.oneWayCuts()
		}
		if o.chance(0.3) {
			o.snubs = o.rand.Uint64()
		}
		for _, h := range o.hosts {
			if o.chance(0.2) {
				h.acceptLoss()
			}
		}
		o.pace = o.oneOf(0, 0, 0, 0.05)
		o.rage(10 + o.rand.IntN(60))
	}
}

// oneWayCuts leaves only a few links cut, since an acceptance needs most of them.
func (s *storm) oneWayCuts() {
	clear(s.cut[:])
	for range 1 + s.rand.IntN(8) {
		s.cut[1+s.rand.IntN(len(s.hosts))][1+s.rand.IntN(len(s.hosts))] = true
	}
}

func TestSeedsThatLoseMostDisksWhileRootsComeAndGo(t *testing.T) {
	var recovered atomic.Uint64
	t.Cleanup(func() {
		if t.Logf("%d went on", recovered.Load()); *seeds >= 80 && recovered.Load() < *seeds/3 {
			t.Error("too few to prove anything")
		}
	})
	runSeeds(t, func(t *testing.T, seed uint64) *world {
		o := &resizer{storm: newStorm(t, seed)}
		defer func() {
			if p := recover(); p != nil {
				o.failf("panic: %v", p)
			}
		}()
		o.resumes, o.marks, o.awaitsAll = o.oneOf(0, 0.5, 0.9), allMarks, true
		o.startAll()
		o.settle()
		steady := map[*host]bool{}
		for _, h := range o.hosts {
			steady[h] = true
		}
		o.addHosts(5 + o.rand.IntN(2))
		o.startAll()
		for range 2 + o.rand.IntN(8) {
			clear(o.cut[:])
			if h := o.hosts[o.rand.IntN(len(o.hosts))]; h.run != nil {
				h.run.Hold(o.chance(0.3)) // which keeps new roots from voting
			}
			for range 30 {
				o.turns(1, o.oneOf(0, 0, o.pace))
				for _, h := range o.hosts {
					for _, other := range o.hosts {
						steady[h] = steady[h] && (other.run == nil || other.stored.Lineage == 0 || other.run.Membership().Roles[h.config.ID-1] != consensus.Outside)
					}
				}
			}
		}
		o.follow()
		o.wreck(steady)
		o.recoverBlindly()
		if o.aftermath.latest != 0 {
			recovered.Add(1)
		}
		return o.world
	})
}
