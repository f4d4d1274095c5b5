// Package billing works out what each run of a job has drawn. It does no I/O, and no lease depends on it.
//
// The Book is part of the roots' replicated state. It knows which nodes each run had at which times, and which of
// that time is still owed a measurement. The leader's Collector asks managers for those, by nodes and period. Agents
// cut their counters at the period's ends, a manager adds up its nodes, and the leader puts the sum into an Entry of the log.
//
// An answer is a fact about some nodes in some period, so it does not matter who gives it, when it comes or how often:
// the book takes it once. When a run has ended, an entry saves its Record, which package joblog keeps.
package billing

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/ranges"
	"wattlease/internal/root/drawlog"
)

const (
	// Memory is for how long a run stays in the book after its end, and so can be corrected.
	Memory = time.Hour

	maxMembers  = 4000 // bytes
	maxBindings = 64
)

// Head holds the book's single values.
type Head struct {
	Clock
	LastStep step `cbor:",omitzero"`

	// Format5 says that the log has reached that format. Older entries are replayed by the rules that they were written for.
	Format5 bool `cbor:",omitempty"`
	Format6 bool `cbor:",omitempty"` // likewise
	Format7 bool `cbor:",omitempty"`

	LastNode   uint32 // the highest number that a node has been given
	LastRun    uint64 // the highest Run.Serial
	LastRecord uint64 // the last Record.Number, or the epoch alone; 0 until the book is opened

	KnownSince     int64  // it has every run that ended after this time
	ForgottenUntil int64  // the latest end of any run that it no longer has
	Forgotten      uint64 // the highest Number of any record whose run it no longer has

	// Converted is when the book took over a state of format 3, or 0. What the running jobs had drawn by then comes as Entry.Inherited.
	Converted int64 `cbor:",omitempty"`

	LastLost Period `cbor:",omitzero"`  // the time whose entries the last recovery may have lost
	InDoubt  bool   `cbor:",omitempty"` // there has been a recovery, and no list since
	LastList int64  `cbor:",omitempty"` // the time of the last list that the last recovery kept, or 0
	Listed   int64  `cbor:",omitempty"` // the time of the scheduler's last list, from format 5 on
	Paused   int64  `cbor:",omitempty"` // for how long no root has led while the book took inheritances

	MonthCut int64 `cbor:",omitempty" format:"6"` // the date of the last month's end at which the running runs were cut
	CutAgain int64 `cbor:",omitempty" format:"7"` // when to look for running runs that could not be cut then, or 0

	Shortfall     Shortfall `cbor:",omitzero" format:"7"`  // the last
	Unsettled     int64     `cbor:",omitempty" format:"7"` // the latest end of a run that was forgotten before its neighbours had heard of it
	ForgotRevived bool      `cbor:",omitempty" format:"7"` // a run that the last recovery took from a file is gone again

	SpellsSince int64 `cbor:",omitempty" format:"7"` // it has every spell that ended after this time

	// PaidElsewhere is where kept records may have paid for nodes that their runs in the book lack, as after a growth that the recovery lost.
	PaidElsewhere regions `cbor:",omitempty" format:"7"`

	AwaitsFiles bool `cbor:",omitempty" format:"7"` // the book has yet to take in all that the roots' files have kept

	// These are KnownSince and LastRun as the last recovery found them.
	KnownBefore int64  `cbor:",omitempty" format:"7"`
	LastKeptRun uint64 `cbor:",omitempty" format:"7"`

	Bindings []binding `cbor:",omitempty"`           // the oldest first
	Spells   []Spell   `cbor:",omitzero" format:"6"` // likewise

	Draw drawlog.Log `cbor:",omitzero"` // the machine's; its pages are numbered along with the records
}

// binding says which named limit has set the machine's ceiling from some time on. An empty name is the cap.
type binding struct {
	From  int64
	Limit string
}

// Book has the running jobs, and those that have lately ended. Its zero value is empty. Only entries of the log change it.
type Book struct {
	Head

	room room // only tests set it

	ended     []*Run // in the order of Run.Closed
	weight    int    // theirs
	cutWeight int    // of those that a month's end has cut off
	bySerial  map[uint64]*Run
	byID      map[string][]*Run
	index     index

	// These are what the last entry did.
	changed   []*Run
	saved     []Record
	forgotten []*Run
	redated   []string // the ids of jobs whose runs have begun, ended or moved

	firstAdded uint64 // the Serial of the first run that it has placed, from format 7 on, or 0
}

// Image is a Book as it is stored.
type Image struct {
	Head Head
	Runs []*Run

	Packed [][]byte `cbor:",omitempty" format:"7"` // in a snapshot, the runs of a flooded book
}

// Image shares the book's runs.
func (b *Book) Image() Image { return Image{Head: b.Head, Runs: b.runs()} }

// RoomNeeded returns a little more than the image usually takes when it is encoded.
func (img *Image) RoomNeeded() (bytes int) {
	const runSize, partSize = 300, 60 // without their texts and nodes
	for _, r := range img.Runs {
		texts := len(r.ID) + len(r.Title) + len(r.Members) + len(r.Visited) + r.Owner.TextSize()
		bytes += runSize + 2*texts + partSize*(len(r.Slices)+len(r.Owed))
		for _, s := range r.Stays {
			bytes += partSize + 12*len(s.Nodes)
		}
	}
	return bytes
}

// Load fills an empty book.
func (b *Book) Load(img Image) {
	b.Head = img.Head
	for _, r := range img.Runs {
		b.insert(r)
	}
	for _, runs := range b.byID { // as in a book that was never stored
		sortedOnce(runs)
	}
}

// running yields the runs that have not ended, in no fixed order.
func (b *Book) running(yield func(*Run) bool) {
	for _, r := range b.bySerial {
		if r.Ended == 0 && !yield(r) {
			return
		}
	}
}

func (b *Book) runs() []*Run { return append(sortedOnce(slices.Collect(b.running)), b.ended...) }

func (b *Book) insert(r *Run) {
	b.enter(r)
	b.list(r)
}

// enter files a run by its serial and its id.
func (b *Book) enter(r *Run) {
	if b.bySerial == nil {
		b.bySerial, b.byID, b.index = map[uint64]*Run{}, map[string][]*Run{}, index{}
	}
	b.bySerial[r.Serial], b.byID[r.ID] = r, append(b.byID[r.ID], r)
}

func (b *Book) remove(r *Run) {
	b.unlist(r)
	delete(b.bySerial, r.Serial)
	if others := withoutRun(b.byID[r.ID], r); len(others) > 0 {
		b.byID[r.ID] = others
	} else {
		delete(b.byID, r.ID)
	}
}

// list files a run by its nodes and its end. Call unlist before any of those changes.
func (b *Book) list(r *Run) {
	b.index.add(r)
	if r.Ended != 0 {
		b.ended = append(b.ended, r)
		b.weigh(r, r.weight())
	}
}

func (b *Book) unlist(r *Run) {
	b.index.remove(r)
	if r.Ended != 0 {
		b.ended = withoutRun(b.ended, r)
		b.weigh(r, -r.weight())
	}
}

// Find returns the run with that key, or nil.
func (b *Book) Find(key Key) *Run {
	for _, r := range slices.Backward(b.byID[key.ID]) {
		if r.Key == key {
			return r
		}
	}
	return nil
}

// RunsOf returns a job's runs, the oldest first.
func (b *Book) RunsOf(id string) []*Run {
	return slices.SortedFunc(slices.Values(b.byID[id]), func(a, b *Run) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Serial, b.Serial)) })
}

// CountRuns returns how many runs of a job the book has.
func (b *Book) CountRuns(id string) int { return len(b.byID[id]) }

// Placement says where a run is.
type Placement struct {
	Label    // without Members
	Tag      uint32
	Order    int
	Nodes    ranges.Set    // not empty
	Hostlist func() string // names them
	Stakes   []Stake

	Unannounced bool // a list has begun it, at the list's own date
}

// Placement returns the run's last. It must have a stay.
func (r *Run) Placement() Placement {
	return Placement{Label: r.Label, Tag: r.Tag, Order: r.Order, Nodes: r.lastNodes(), Hostlist: func() string { return r.Members }, Stakes: r.Stakes()}
}

// Place begins a run at the date in its key. If that runs already, it is changed from another date on.
func (b *Book) Place(p Placement, date int64) *Run {
	r, at := b.Find(p.Key), b.timeOf(date)
	if r == nil {
		b.LastRun, at = b.LastRun+1, b.timeOf(p.Started)
		r = &Run{Label: Label{Key: p.Key}, Serial: b.LastRun, Tag: p.Tag, Resumed: p.Repeat, Order: p.Order, Period: Period{at, Forever}}
		r.Repeat = slices.ContainsFunc(b.byID[p.ID], func(other *Run) bool { return other.Owner.MayBe(p.Owner) })
		goesOnFrom := func(other *Run) bool { return other.Until == at && (other.CopiedAt != 0 || other.Unfinished) } // a file's last moment, or that of some dates
		if r.LateStart = b.Format7 && (p.Unannounced || at == b.KnownSince || slices.ContainsFunc(b.byID[p.ID], goesOnFrom)); at < b.KnownSince {
			r.UnknownBefore = b.unknownBefore(p, at)
		}
		if b.insert(r); b.Format7 {
			b.firstAdded = cmp.Or(b.firstAdded, r.Serial)
		}
	}
	b.redated = append(b.redated, r.ID)
	b.placeEarlierPiece(r, p, at)
	if r.Ended == 0 && r.Priority == p.Priority && r.staysOn(p.Nodes, p.Priority) { // it is listed as it should be
		b.relabel(r, p)
		b.restake(r, p.Stakes, at)
		b.note(r)
		return r
	}
	defer b.spare(r, nil, Period{at, Forever})()
	b.unlist(r)
	if r.Ended != 0 { // a start with the very date of an ended run, which therefore goes on
		r.endAt(Forever)
		r.Ended, r.EndGuessed, r.Closed, r.Stale = 0, false, 0, 0
		if b.Format5 && !b.InDoubt { // the list that confirmed its job has passed it over
			b.Confirm(r)
		}
	}
	b.relabel(r, p)
	if r.stay(at, p.Nodes, p.Priority) {
		b.boundStays(r)
	}
	b.list(r)
	b.restake(r, p.Stakes, at)
	b.note(r)
	return r
}

// relabel comes before a run gets a placement's nodes.
func (b *Book) relabel(r *Run, p Placement) {
	ranked := b.Format5 && r.Stays != nil // by markRepeatsOf, which knows better than the job
	p.Members, p.Repeat, p.LateStart = r.Members, p.Repeat && !ranked || r.Repeat, r.LateStart
	if r.Stays != nil { // or it may be cut from another run, whose nodes it has had
		p.Visited = r.Visited
	}
	if most := p.Nodes.Size() >= r.MostNodes; r.Stays == nil || !slices.Equal(p.Nodes, r.lastNodes()) && (most || len(p.Nodes.Without(r.lastNodes())) > 0) {
		b.nameNodes(&p.Label, p.Hostlist(), most)
	}
	r.Label = p.Label
}

// unknownBefore is for a run that begins before KnownSince. If the book had another run of its job alone on its nodes until then, no forgotten run was charged for them.
func (b *Book) unknownBefore(p Placement, at int64) int64 {
	for _, other := range b.byID[p.ID] {
		lacksNodes := func(s Stay) bool { return s.Folded != 0 || len(p.Nodes.Without(s.Nodes)) > 0 }
		if other.HeldUntil >= b.KnownSince && other.From <= at && !other.Outranked && other.Revival == nil && !slices.ContainsFunc(other.Stays, lacksNodes) {
			return max(other.UnknownBefore, b.Converted)
		}
	}
	return b.KnownSince
}

// Or fills in what o leaves empty.
func (o Owner) Or(other Owner) Owner {
	return Owner{
		User: cmp.Or(o.User, other.User), Account: cmp.Or(o.Account, other.Account),
		QOS: cmp.Or(o.QOS, other.QOS), Partition: cmp.Or(o.Partition, other.Partition),
	}
}

// TextSize returns how many bytes its names have.
func (o Owner) TextSize() int { return len(o.User) + len(o.Account) + len(o.QOS) + len(o.Partition) }

// MayBe reports whether neither the user nor the account is known to differ.
func (o Owner) MayBe(other Owner) bool {
	agree := func(a, b string) bool { return a == b || a == "" || b == "" }
	return agree(o.User, other.User) && agree(o.Account, other.Account)
}

// Cut ends a hostlist that has been shortened.
const Cut = "..."

// Shorten returns a hostlist as a record has it.
func Shorten(list string) string {
	if len(list) > maxMembers {
		return strings.Clone(list[:maxMembers]) + Cut
	}
	return list
}

// WholePart returns as much of a hostlist as can be read, if it has been cut short.
func WholePart(members string) string {
	if !strings.HasSuffix(members, Cut) {
		return members
	}
	members = members[:max(strings.LastIndex(members, ","), 0)]
	if strings.LastIndex(members, "[") > strings.LastIndex(members, "]") {
		return members + "]"
	}
	return members
}

// Open follows the first entry of format 4, once the jobs that run have been placed. If there were entries before, their time is not owed.
func (b *Book) Open(epoch uint64, converted bool) {
	b.LastRecord = epoch << 32
	if !converted {
		return
	}
	b.Converted, b.KnownSince = b.Now, b.Now
	for r := range b.running {
		r.Owed, r.Disturbed = r.Owed.during(Period{b.Now, Forever}), Region{}
	}
}

// Evidence says how the end of a run became known.
type Evidence uint8

// The kinds of evidence.
const (
	Missing  Evidence = iota // it has lost its nodes, or its id
	Unlisted                 // a list lacks it, and gives no date
	Noticed                  // its end notice has come
	ByHand                   // in format 5: a person has ended it, perhaps only to clear it away
	Cleared                  // it is said to be long over
	Dated                    // its scheduler says when it ended
)

// End ends a run at a date, or moves the end that it has.
func (b *Book) End(r *Run, date int64, by Evidence) {
	at, guessed := b.timeOf(date), b.mustGuessEnd(r, by)
	b.endEarlierPiece(r, date, by)
	if r.Crowded = nil; guessed {
		r.Revival.Cleared, r.Revival.Noticed, r.Revival.Unlisted = at, by == Noticed || by == ByHand, by == Unlisted
		at = min(at, max(r.Revival.Lost.From, r.Revival.Vouched))
	} else if v := r.Revival; v != nil {
		v.Fate, v.OnTrust = RanOn, b.Format7 && by == Noticed && (r.InDoubt() || v.OnTrust)
	}
	if at = max(at, r.From); at == r.Until && guessed == r.EndGuessed {
		return
	}
	if date == 0 || at != b.timeOf(date) {
		date = b.DateOf(at)
	}
	b.moveEnd(r, at, date, guessed)
}

func (b *Book) moveEnd(r *Run, at, date int64, guessed bool) {
	if r.Ended == 0 {
		r.LastListed = b.Listed
	}
	if b.Format7 && r.EndGuessed && !guessed && len(r.Stakings) > 0 { // its neighbours have doubted it
		r.disturb(b.unseenTime(r)...)
	}
	if !guessed {
		defer b.spare(r, nil, Period{at, r.Until})()
	}
	if b.unlist(r); r.Ended == 0 && b.Format5 && len(r.Slices) > 0 { // unlike a run that is added with its end
		r.HeldUntil = b.Now
	}
	if b.Format5 && !guessed && (at < r.CopiedAt || at == r.CopiedAt && b.Format6) { // or it would no longer name any node
		b.unfold(r)
	}
	if b.Format5 && guessed {
		r.setAside(at)
	}
	if r.endAt(at); guessed {
		b.seekWitnesses(r)
	}
	r.Ended, r.EndGuessed, r.Closed = date, guessed, b.Now
	b.redated = append(b.redated, r.ID)
	b.list(r)
	b.note(r)
}

// SetUndated replaces Run.Undated with the time between two dates. If those are equal, there is none.
func (b *Book) SetUndated(r *Run, from, until int64) {
	var undated Period
	if from < until {
		undated = Period{b.timeOf(max(from, 1)), b.timeOf(until)}
	}
	old := r.Undated
	if undated == old {
		return
	}
	defer b.spare(r, nil, old.covering(undated))()
	if old.Overlaps(undated) {
		r.recount(Period{min(old.From, undated.From), max(old.From, undated.From)})
		r.recount(Period{min(old.Until, undated.Until), max(old.Until, undated.Until)})
	} else {
		r.recount(old)
		r.recount(undated)
	}
	if b.disturbSuccessors(r); len(r.Stakings) > 0 {
		r.disturb(r.stayed(old.covering(undated))...)
	}
	r.Undated, b.redated = undated, append(b.redated, r.ID)
	b.disturbSuccessors(r)
	r.Edits++
	b.note(r)
}

func (b *Book) note(r *Run) {
	b.changed = append(b.changed, r)
	if r.Ended != 0 {
		r.Stale = cmp.Or(r.Stale, b.Now)
	}
}

// Finish comes after everything else that an entry does to the book. It takes the named limit that now sets the ceiling, or "".
func (b *Book) Finish(limit string) {
	b.cutEnded()
	b.followDates()
	if limit != b.limitAt(Forever) {
		b.Bindings = append(slices.Clip(b.bindingsWithRoom()), binding{b.Now, limit})
	}
	b.forgetOldest()
}

func (b *Book) limitAt(at int64) string {
	for _, binding := range slices.Backward(b.Bindings) {
		if binding.From <= at {
			return binding.Limit
		}
	}
	return ""
}
