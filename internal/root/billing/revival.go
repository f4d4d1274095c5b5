package billing

// Revival describes a run that a recovery has brought back, from a backup or from a root's file. It may have ended in the
// changes that were lost, and other jobs may have had its nodes. So it has only as much of the lost time as a witness vouches for:
// a file that has it as running, or a node's grants (see wire.Span). It pays only where grants do, and the rest is a gap.
// The time afterwards is not counted until a list, a notice or its nodes show that it ran on.
type Revival struct {
	Lost    Period // from the last entry that was kept, until the recovery
	Date    int64  // of the recovery
	Fate    Fate
	Epoch   uint64 `cbor:",omitempty"` // the last that knew it to run
	Vouched int64  `cbor:",omitempty"` // the last time for which a witness has done so

	// Taken is where other runs have paid for its nodes, by the records in files that were kept. Grants may have named it there all the same.
	Taken regions `cbor:",omitempty"`
}

// Fate is what is known of whether a revived run outlasted the recovery.
type Fate uint8

// The fates. Their values are stored on disk.
const (
	Unknown Fate = iota
	RanOn
	Over // a node had left it, so an end notice only clears it away
)

// Recover begins a new epoch, at the book's present time. kept is the time of the last entry from before.
func (b *Book) Recover(epoch uint64, kept int64) {
	before := b.LastRecord >> 32
	b.LastRecord, b.KnownSince, b.InDoubt = epoch<<32, b.Now, true
	b.LastLost = Period{kept, b.Now}
	b.closePage() // a file that was kept may have the rest of its hour
	for r := range b.running {
		v := &Revival{Lost: Period{min(max(kept, r.From), b.Now), b.Now}, Date: b.DateOf(b.Now), Epoch: before, Taken: r.taken()}
		if old := r.Revival; r.InDoubt() {
			v.Lost.From, v.Epoch, v.Vouched = old.Lost.From, old.Epoch, old.Vouched
		}
		r.Revival = v
	}
}

// InDoubt reports whether a recovery has brought the run back, and nothing has shown that it ran on.
func (r *Run) InDoubt() bool { return r.Revival != nil && r.Revival.Fate != RanOn }

// Confirm takes a scheduler's word that the run goes on.
func (r *Run) Confirm() {
	if r.Revival != nil {
		r.Revival.Fate = RanOn
	}
}

// ConfirmAll follows a scheduler's list, which has ended every job that it lacks.
func (b *Book) ConfirmAll() {
	if !b.InDoubt {
		return
	}
	b.InDoubt = false
	for r := range b.running {
		r.Confirm()
	}
}

// vouch takes a witness's word that a revived run still ran at some time. An end that was guessed moves there, but not into the job's next run.
func (b *Book) vouch(r *Run, at int64) {
	at = min(at, r.Revival.Lost.Until)
	r.Revival.Vouched = max(r.Revival.Vouched, at)
	for _, next := range b.byID[r.ID] {
		if next.From > r.From {
			at = min(at, next.From)
		}
	}
	if r.EndGuessed && at > r.Until {
		b.moveEnd(r, at, b.DateOf(at), true)
	}
}

// seekWitnesses has a run's nodes asked about the lost time after its guessed end. Their answers can only move that end.
func (r *Run) seekWitnesses() {
	r.Owed = r.Owed.with(Region{r.lastNodes(), Period{r.Until, r.Revival.Lost.Until}})
}

// afterwards returns Record.Afterwards.
func (r *Run) afterwards() *Record {
	if r.Revival == nil {
		return nil
	}
	hadOne := r.Saved != nil && r.Saved.Afterwards != nil // which must be corrected too
	if r.Until <= r.Revival.Lost.Until && !hadOne {
		return nil
	}
	part := r.record(Period{r.Revival.Lost.Until, r.Until})
	part.Started, part.Repeat = r.Revival.Date, true
	if part.Lasted == 0 {
		part.Ended = part.Started
	}
	return &part
}
