package consensus

import "fmt"

// Seat is a replica's place in its cluster. It is saved with every write, and then outranks the Config. That
// comes from a file that people edit, and a majority of three need not meet a majority of five.
//
// The zero Seat is that of an empty disk, or of one from before seats were saved. Such a disk takes a seat once it
// is admitted. Only replicas with the Config's founders can do that, or those whose Membership has changed since.
type Seat struct {
	ID       uint8
	Replicas uint8 // the founders, as replicaSet.code gives them
}

func (r *Replica) seat() Seat { return Seat{uint8(r.config.ID), r.founders.code()} }

// listed returns the ids that the Config names.
func (c Config) listed() replicaSet { return firstIDs(c.Replicas) &^ setOf(c.Vacant) }

// takeSeat returns why the disk cannot be run with the Config, or nil.
func (r *Replica) takeSeat(s Seat) error {
	switch {
	case s == Seat{}:
		r.founders = r.config.listed()
	case int(s.ID) != r.config.ID:
		return fmt.Errorf("the data directory belongs to root %d, not to root %d: check --id and --data", s.ID, r.config.ID)
	default:
		r.founders = setOfCode(s.Replicas)
	}
	return nil
}

// foundersFor returns the founders under which this replica talks to a peer. The file of one that knows no
// cluster yet may list today's members, so it takes the word of a cluster whose Membership has changed.
func (r *Replica) foundersFor(p *peer) replicaSet {
	switch {
	case r.lineage != 0 || r.stage != Recovering:
		return r.founders
	case p.resized:
		return p.founders
	case p.founders == r.founders:
		return r.founders
	default:
		return r.view.Founders
	}
}

// countsOtherwise reports whether the peer's last message was from a cluster with other founders.
func (r *Replica) countsOtherwise(p *peer) bool {
	return p.founders != 0 && p.founders != r.foundersFor(p)
}
