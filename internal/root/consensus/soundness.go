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
// random steps for as long as disk and mark agree, which tells an old mark from an old disk.
type Stamps struct {
	Latest uint64

	// Previous is what the mark held during the write. A crash between the two syncs
	// leaves it so, and the disk is then ahead of every promise.
	Previous uint64
}

// soundness judges a disk by its mark, which is zero if there is none.
func (s Stored) soundness(mark uint64) Soundness {
	markIsOld := s.Stamps.Previous-mark < stampRange && s.Stamps.Latest-mark < stampRange // so it was copied back
	if mark == 0 || mark == s.Stamps.Latest || mark == s.Stamps.Previous || markIsOld {
		return s.Soundness
	}
	return Lost
}

// stampRange covers 500 million steps. One in a million unrelated stamps falls within it too.
const stampStep, stampRange = 1 << 16, 1 << 44

// nextStamps returns those of a new write. They are odd, so never zero.
func (r *Replica) nextStamps() Stamps {
	mark, latest := r.write.Stamps.Latest, r.config.Rand.Uint64()|1
	if mark != 0 && mark == r.saved.stamp {
		latest = mark + latest%stampStep + 1
	}
	return Stamps{Latest: latest, Previous: mark}
}
