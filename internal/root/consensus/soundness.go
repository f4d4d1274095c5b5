package consensus

// Soundness says whether a disk is known to lack something that its root has promised: the
// terms that it left behind, and the entries that it acknowledged.
type Soundness uint8

// The degrees of soundness, from the least.
const (
	Lost Soundness = iota // empty, an old copy, or part of the way through catching up

	// Whole means that the disk was complete when it was written, and that no mark shows a later
	// write. It may still be old, since an image of a whole machine brings back the mark too.
	Whole
)

func (s Soundness) String() string {
	if s == Lost {
		return "lost"
	}
	return "whole"
}

// Stamps tie a disk to its mark: one number that is kept outside the disk, so that
// an old copy of the disk does not bring an old mark with it.
//
// Each write has a new stamp. The disk is synced first, then the mark is set
// to the stamp and synced, and only then is anything promised. A counter would not
// do: after a rollback, two different writes would get the same count. But stamps rise by
// random steps unless the mark is absent or shows a loss, which tells an old mark from an old disk.
type Stamps struct {
	Latest uint64

	// Previous is what the mark held during the write. A crash between the two syncs
	// leaves it so, and the disk is then ahead of every promise.
	Previous uint64
}

// soundness judges a disk by its mark, which is zero if there is none.
func (s Stored) soundness(mark uint64) Soundness {
	if mark == 0 || s.hasReached(mark) {
		return s.Soundness
	}
	return Lost
}

// hasReached reports whether a mark is that of the disk's last write, or of an earlier one, as when it was copied back.
func (s Stored) hasReached(mark uint64) bool {
	earlier := s.Stamps.Previous-mark < stampRange && s.Stamps.Latest-mark < stampRange
	ofOlderProgram := mark%2 == 1 && s.Stamps.Latest%2 == 0 && s.Format >= evenStampsFormat
	return mark == s.Stamps.Latest || mark == s.Stamps.Previous || earlier || ofOlderProgram
}

const (
	// stampRange covers 500 million steps. One in a million unrelated stamps falls within it too.
	stampStep, stampRange = 1 << 16, 1 << 44

	// Programs from before evenStampsFormat drew odd stamps in no order. None of them can have written to a disk since it got that format.
	evenStampsFormat = 5
)

// nextStamps returns those of a new write. They are even, and never zero.
func (r *Replica) nextStamps() Stamps {
	latest := r.config.Rand.Uint64()
	if r.saved.stamped || r.reachedMark {
		latest = r.saved.stamp + latest%stampStep + 2
	}
	return Stamps{Latest: max(latest&^1, 2), Previous: r.write.Stamps.Latest}
}
