package billing

// The book has a time of its own: Unix milliseconds, less all the steps that the roots' wall clocks have made. So a step
// shows in a job's dates, and changes neither its length nor its energy. Agents date their readings by this time too.

// ClockSlack is by how many milliseconds two leaders' clocks may differ with no step between them.
const ClockSlack = 2000

// Clock is what the leader puts on each entry.
type Clock struct {
	Now     int64 `cbor:"1,keyasint,omitempty"` // the book's time
	Stepped int64 `cbor:"2,keyasint,omitempty"` // the date less that time
}

// step is the last change of Clock.Stepped.
type step struct {
	Period       // it was made at some time in this
	Before int64 // Clock.Stepped until then
}

// Advance comes before anything else that an entry does to the book. An entry whose leader had not heard the time has only its date, or 0.
func (b *Book) Advance(c Clock, date int64) {
	b.changed, b.saved, b.forgotten = nil, nil, nil
	if c = b.orDated(c, date); c.Stepped != b.Stepped {
		b.LastStep = step{Period{b.Now, c.Now}, b.Stepped}
	}
	b.notePause(c.Now - b.Now)
	b.Clock = b.After(c, date)
}

// After returns the clock that Advance would leave.
func (c Clock) After(entry Clock, date int64) Clock {
	entry = c.orDated(entry, date)
	return Clock{max(c.Now, entry.Now, 1), entry.Stepped}
}

func (c Clock) orDated(entry Clock, date int64) Clock {
	if entry.Now == 0 {
		return Clock{date - c.Stepped, c.Stepped}
	}
	return entry
}

// DateOf returns the date of one of the book's times, as the clocks stand now.
func (c Clock) DateOf(at int64) int64 { return at + c.Stepped }

// timeOf returns the book's time at a date, which may have been read before the last step. No date, or one to come, means the present.
func (b *Book) timeOf(date int64) int64 {
	if date == 0 {
		return b.Now
	}
	at, unstepped := date-b.Stepped, date-b.LastStep.Before
	sinceStep := b.LastStep.From-ClockSlack <= at && at <= b.Now+ClockSlack
	if !sinceStep && unstepped <= b.LastStep.Until {
		at = unstepped
	}
	return max(min(at, b.Now), 1)
}
