package consensus

import "fmt"

// Seat is a replica's place in its cluster. It is saved with every write, because the Config
// comes from a file that people edit, and a majority of three need not meet a majority of five.
//
// The zero Seat is that of an empty disk, or of one from before seats were saved. Such a disk takes
// the Config's once it is admitted, which only replicas that count as many as it does can do.
type Seat struct {
	ID, Replicas uint8
}

func (c Config) seat() Seat { return Seat{uint8(c.ID), uint8(c.Replicas)} }

// admits returns why a disk with this seat cannot be run with a Config's, or nil.
func (s Seat) admits(wanted Seat) error {
	switch {
	case s == Seat{}:
		return nil
	case s.Replicas != wanted.Replicas:
		return fmt.Errorf("the data directory belongs to a cluster of %d roots, but the cluster file lists %d: "+
			"correct the file; the number of roots changes only by restoring a backup", s.Replicas, wanted.Replicas)
	case s.ID != wanted.ID:
		return fmt.Errorf("the data directory belongs to root %d, not to root %d: check --id and --data", s.ID, wanted.ID)
	}
	return nil
}

// countsOtherwise reports whether the peer's last message was from a cluster of another size.
func (r *Replica) countsOtherwise(p *peer) bool {
	return p.replicas != 0 && p.replicas != r.config.Replicas
}
