package billing

import (
	"cmp"
	"slices"

	"wattlease/internal/protocol/wire"
)

// Revival describes a run that a recovery has brought back, from a backup or from a root's file. It may have ended in the
// changes that were lost, and other jobs may have had its nodes. So it has only as much of the lost time as a witness vouches for:
// a file that has it as running, or a node's grants (see wire.Span). It pays only where grants do, and the rest is a gap.
// The time afterwards is not charged until a list, a notice or its nodes show that it ran on.
// If its end has to be guessed, the time for which it may have gone on is a gap too, though not node time.
type Revival struct {
	Lost    Period // from the last entry that was kept, until the recovery
	Date    int64  // of the recovery
	Fate    Fate
	Epoch   uint64 `cbor:",omitempty"` // the last that knew it to run
	Cleared int64  `cbor:",omitempty"` // by when it had ended, as its scheduler has since shown, or 0
	Noticed bool   `cbor:",omitempty"` // Cleared is the time of an end notice, which dates the end if the run turns out to have run on

	// Unlisted says that a list has lacked the job. Its end notice may have been lost, and then its witnesses
	// had it for too long. So while its end is guessed, it pays for no time after LastList, if there was one.
	Unlisted bool  `cbor:",omitempty"`
	LastList int64 `cbor:",omitempty"` // as in Head

	Confirmed bool `cbor:",omitempty" format:"5"` // a list or a start notice has named the job since the recovery

	// OnTrust says that only its end notice speaks for the time since the recovery. That may have been sent for a job that was long over, so the time is a gap as well.
	OnTrust bool `cbor:",omitempty" format:"7"`

	// Doubted says that records set the lost time apart where nothing witnessed it. That is so from format 6 on, until a scheduler accounts for the time.
	Doubted bool  `cbor:",omitzero" format:"6"`
	Earlier int64 `cbor:",omitzero" format:"6"` // the node-milliseconds that earlier recoveries left unwitnessed

	Attested Period `cbor:",omitzero" format:"6"` // the part of Lost that a scheduler has dated, if the run has a share; see fronts.go

	wire.Witness // all that has been heard; a file's copy counts in Vouched

	// Taken is where other runs have paid for its nodes, by the records in files that were kept. Grants may have named it there all the same.
	Taken regions `cbor:",omitempty"`
}

// Fate is what is known of whether a revived run outlasted the recovery.
type Fate uint8

// The fates. Their values are stored on disk.
const (
	Unknown Fate = iota
	RanOn
	Over // it may be, since its nodes had turned from it; so an end notice only clears it away
)

// Recover begins a new epoch, at the book's present time. kept is the time of the last entry from before, and listed the date of the last list, or 0.
func (b *Book) Recover(epoch uint64, kept, listed int64) {
	if listed != 0 {
		b.LastList = min(b.timeOf(listed), kept)
	}
	before := b.LastRecord >> 32
	if b.Format7 {
		b.AwaitsFiles, b.PaidElsewhere, b.KnownBefore, b.LastKeptRun = true, nil, b.KnownSince, b.LastRun
		for _, r := range b.bySerial {
			r.Filed, r.Outdated.Recorded, r.Outdated.Dated = Period{}, false, Period{}
			r.Outdated.Held, r.Outdated.Restaked = nil, Period{}
		}
	}
	b.LastRecord, b.KnownSince, b.InDoubt = epoch<<32, b.Now, true
	b.LastLost, b.Paused, b.ForgotRevived = Period{kept, b.Now}, 0, false
	b.closePage() // a file that was kept may have the rest of its hour
	for r := range b.running {
		v := &Revival{Lost: Period{min(max(kept, r.From), b.Now), b.Now}, Date: b.DateOf(b.Now), Epoch: before, LastList: b.LastList, Taken: r.taken()}
		if old := r.Revival; r.InDoubt() {
			v.Lost.From, v.Epoch, v.Vouched, v.Earlier = old.Lost.From, old.Epoch, old.Vouched, old.Earlier
			if b.Format5 { // that time is lost time now, and needs witnesses
				r.recount(Period{old.Lost.Until, Forever})
			}
		} else if old != nil && b.Format5 {
			v.Earlier = r.lostUnwitnessed(r.Period)
			r.outlast()
		}
		r.Revival, v.Doubted = v, b.Format6
	}
}

// InDoubt reports whether a recovery has brought the run back, and nothing has shown that it ran on.
func (r *Run) InDoubt() bool { return r.Revival != nil && r.Revival.Fate != RanOn }

// mustGuessEnd reports whether a run may have ended in the time that a recovery lost, and not when the evidence came.
func (b *Book) mustGuessEnd(r *Run, by Evidence) bool {
	switch by {
	case Unlisted: // whatever its nodes say, since they keep a job that ends while no root leads
		return r.Revival != nil && b.InDoubt || r.InDoubt()
	case Cleared: // the same
		return r.Revival != nil && !r.Revival.Confirmed && b.InDoubt || r.InDoubt()
	case Noticed:
		return r.InDoubt() && r.Revival.Fate == Over
	default:
		return r.InDoubt() && by != Dated
	}
}

// Confirm takes a scheduler's word that the run goes on.
func (b *Book) Confirm(r *Run) {
	if r.ranOn(); r.Revival != nil {
		r.Revival.Confirmed = b.Format5
		b.attestUnended(r)
	}
}

func (r *Run) ranOn() {
	if r.Revival != nil {
		r.Revival.Fate = RanOn
	}
}

// ConfirmAll follows a scheduler's list, which has ended every job that it lacks.
func (b *Book) ConfirmAll() {
	if b.Format5 {
		b.Listed = b.Now
	}
	defer b.Review()
	if !b.InDoubt {
		return
	}
	b.InDoubt = false
	for _, r := range sortedOnce(slices.Collect(b.running)) {
		b.Confirm(r)
	}
	b.Clear(b.ended, Unlisted)
}

// Clear takes a scheduler's word that some ended runs are over by now. That is news for one that only a file had.
func (b *Book) Clear(runs []*Run, by Evidence) {
	for _, r := range runs {
		if r.EndGuessed && r.Revival.Cleared == 0 {
			next := b.beforeNextRun(r, Forever)
			r.Revival.Cleared, r.Revival.Unlisted = min(next, b.Now), by == Unlisted && next == Forever
			if b.Format6 {
				b.redated = append(b.redated, r.ID)
			}
			b.note(r)
		}
	}
}

// hear takes in what some nodes' grants had shown by some time. A node that has turned to another
// job says nothing against the run, if the run was vouched for afterwards: that job was its guest.
func (b *Book) hear(r *Run, w wire.Witness, by int64) {
	v := r.Revival
	if by != v.Lost.Until {
		w.Kept = 0
	}
	switch v.Raise(w); {
	case v.Kept > v.Left && v.Vouched > v.Turned:
		v.Fate, v.OnTrust = RanOn, false
	case v.Turned != 0 && v.Fate == Unknown:
		v.Fate = Over
	}
	if b.vouch(r, w.Vouched); r.EndGuessed && v.Noticed && v.Fate == RanOn {
		b.End(r, b.DateOf(v.Cleared), Noticed)
	}
}

// takenOnTrust returns the measured node-milliseconds of a period for which only an end notice speaks.
func (r *Run) takenOnTrust(p Period) int64 {
	if r.Revival == nil || !r.Revival.OnTrust {
		return 0
	}
	p.From = max(p.From, r.Revival.Lost.Until)
	return r.measured(p, Forever).Millis
}

// afterGuessedEnd returns the node-milliseconds for which a run may have outlasted its guessed end.
func (r *Run) afterGuessedEnd() int64 {
	v, nodes := r.Revival, int64(cmp.Or(r.lastNodes().Size(), r.MostNodes))
	over, left := cmp.Or(v.Cleared, v.Lost.Until), min(int64(v.Left), nodes)
	return left*Period{r.Until, min(v.Freed, over)}.Length() + (nodes-left)*Period{r.Until, over}.Length()
}

// beforeNextRun returns a time, or the start of the job's next run if that is earlier.
func (b *Book) beforeNextRun(r *Run, at int64) int64 {
	for _, next := range b.byID[r.ID] {
		if next.From > r.From {
			at = min(at, next.From)
		} else if b.Format7 && next.Revival == nil && next != r && next.Until > r.From && r.EndGuessed { // dates have added it over the copy of a run that had just begun
			at = min(at, r.From)
		}
	}
	return at
}

// vouch takes a witness's word that a revived run still ran at some time. An end that was guessed moves there, but not into the job's next run.
func (b *Book) vouch(r *Run, at int64) {
	at = min(at, r.Revival.Lost.Until)
	r.Revival.Vouched = max(r.Revival.Vouched, at)
	if at = b.beforeNextRun(r, at); r.EndGuessed && at > r.Until {
		b.moveEnd(r, at, b.DateOf(at), true)
	}
}

// seekWitnesses has a run's nodes asked about the lost time after its guessed end. Their answers can only move that end.
func (b *Book) seekWitnesses(r *Run) {
	if r.Tag != 0 || !b.Format7 {
		r.Owed = r.Owed.with(Region{r.lastNodes(), Period{r.Until, r.Revival.Lost.Until}})
	}
}
