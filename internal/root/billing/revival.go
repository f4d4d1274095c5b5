package billing

// Revival describes a run that a recovery has brought back. It may have ended in the changes that were lost, and
// other jobs may have had its nodes. So in the lost time a node counts for it only while its grants named the
// run, and the time afterwards is not counted until a list, a notice or its nodes show that it ran on.
type Revival struct {
	Lost Period // from the last entry that was kept, until the recovery
	Date int64  // of the recovery
	Fate Fate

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
	b.LastRecord, b.KnownSince, b.InDoubt = epoch<<32, b.Now, true
	b.LastLost = Period{kept, b.Now}
	b.closePage() // a file that was kept may have the rest of its hour
	for r := range b.running {
		lost := Period{min(max(kept, r.From), b.Now), b.Now}
		if r.inDoubt() {
			lost.From = r.Revival.Lost.From
		}
		r.Revival = &Revival{Lost: lost, Date: b.DateOf(b.Now), Taken: r.taken()}
	}
}

func (r *Run) inDoubt() bool { return r.Revival != nil && r.Revival.Fate != RanOn }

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

// lastKnown returns until when a run in doubt is known to have run.
func (r *Run) lastKnown() int64 {
	lost := r.Revival.Lost
	counted := r.record(Period{r.From, lost.Until})
	// A slice may begin before the lost time, so go by the whole run's time measured. An earlier gap makes the guess early.
	return min(max(lost.From, r.From+counted.Measured/int64(counted.Nodes)), lost.Until)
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
