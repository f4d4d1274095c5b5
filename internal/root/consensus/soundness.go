package consensus

// Soundness says how far a disk can be relied on to hold what its root has
// promised: the terms that it left behind, and the entries that it acknowledged.
type Soundness uint8

// The degrees of soundness, from the least.
const (
	Lost      Soundness = iota // empty, an old copy, or part of the way through catching up
	Unvouched                  // it was whole when it was written, but no mark shows that it is the newest copy
	Vouched                    // it holds everything
)

func (s Soundness) String() string {
	switch s {
	case Lost:
		return "lost"
	case Unvouched:
		return "unvouched"
	default:
		return "vouched"
	}
}

// Stamps tie a disk to its mark: one number that is kept outside the disk, so that
// an old copy of the disk does not bring an old mark with it.
//
// Each write has a new random stamp. The disk is synced first, then the mark is set
// to the stamp and synced, and only then is anything promised. A counter would not
// do: after a rollback, two different writes would get the same count.
type Stamps struct {
	Latest uint64

	// Previous is what the mark held during the write. A crash between the two syncs
	// leaves it so, and the disk is then ahead of every promise.
	Previous uint64
}

// soundness judges a disk by its mark, which is zero if there is none.
func (s Stored) soundness(mark uint64) Soundness {
	switch mark {
	case 0:
		return min(s.Soundness, Unvouched)
	case s.Stamps.Latest, s.Stamps.Previous:
		return s.Soundness
	default:
		return Lost
	}
}
