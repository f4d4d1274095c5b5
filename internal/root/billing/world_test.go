package billing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
)

const noon = 1_800_000_000_000

// world is a book, its collector, and nodes that answer exactly. Node n draws n kW in even seconds, and twice that in odd ones. All are throttled by the cap.
type world struct {
	testing.TB
	book      *Book
	collector *Collector
	clock     Clock
	limit     string
	asked     []wire.Question
	silent    ranges.Set
	records   []Record

	chaos *rand.Rand // if set, answers are lost, divided, delayed and repeated
	edit  func(*wire.Answer)
}

func newWorld(tb testing.TB) *world {
	w := &world{TB: tb, book: &Book{Head: Head{Format5: true, Format6: true, Format7: true}}, clock: Clock{Now: noon}, edit: func(*wire.Answer) {}}
	w.elect()
	w.entry(func() { w.book.Open(1, false) })
	return w
}

// copied returns what the log or a snapshot gives back.
func copied[T any](v T) (again T) {
	data, _ := cbor.Marshal(v)
	if err := cbor.Unmarshal(data, &again); err != nil {
		panic(err)
	}
	return again
}

// elect goes on with a leader that has started from a snapshot.
func (w *world) elect() {
	img := copied(w.book.Image())
	w.book = new(Book)
	w.book.Load(img)
	w.collector = NewCollector(w.book, func(q wire.Question) {
		for q.Nodes = range q.Nodes.Chunks(wire.MaxAsked) {
			w.asked = append(w.asked, q)
		}
	})
}

func (w *world) entry(change func()) {
	w.book.Advance(w.clock, 0)
	change()
	w.book.Finish(w.limit)
	w.records = append(w.records, w.book.Saved()...)
	w.collector.Applied()
}

func (w *world) date() int64 { return w.clock.Now + w.clock.Stepped }

func (w *world) place(key Key, priority power.Priority, nodes ranges.Set) Key {
	p := Placement{Label: Label{Key: key, Priority: priority}, Tag: 7, Nodes: nodes, Hostlist: func() string { return "some" }}
	w.entry(func() { w.book.Place(p, w.date()) })
	return key
}

func (w *world) start(id string, first, last uint32) Key {
	return w.place(Key{id, w.date()}, power.Normal, ranges.Set{first, last + 1})
}

func (w *world) end(key Key, ago int64, by Evidence) {
	w.entry(func() { w.book.End(w.book.Find(key), w.date()-ago, by) })
}

func joules(node uint32, p Period) int64 {
	counter := func(at int64) int64 { return at + at/2000*1000 + max(at%2000-1000, 0) }
	return int64(node) * (counter(p.Until) - counter(p.From))
}

func (w *world) answer(q wire.Question) {
	a := wire.Answer{Run: q.Run, Nodes: q.Nodes.Without(w.silent), Tally: wire.Tally{Span: q.Span}}
	for node := range a.Nodes.All {
		a.Millis += a.Until - a.From
		a.Joules += joules(node, Period{a.From, a.Until})
	}
	a.Throttled[wire.ByCap] = a.Millis
	w.edit(&a)
	w.collector.Hear(w.now(), &a, nil)
}

func (w *world) now() clock.Time { return clock.Time(w.clock.Now-noon) * clock.Time(time.Millisecond) }

// pass calls meanwhile, if there is one, between each of the collector's turns and its entry.
func (w *world) pass(millis int64, meanwhile ...func()) {
	for until := w.clock.Now + millis; w.clock.Now < until; {
		w.clock.Now += Tick.Milliseconds()
		w.asked = slices.DeleteFunc(w.asked, func(q wire.Question) bool {
			if w.chaos == nil {
				w.answer(q)
				return true
			}
			switch w.chaos.IntN(5) {
			case 0:
				q.Nodes = q.Nodes.Without(ranges.Of(w.chaos.Uint32N(70), w.chaos.Uint32N(70)))
			case 1:
				q.Until -= (q.Until - q.From) / 2
			case 2, 3:
				return w.chaos.IntN(4) == 0
			}
			w.answer(q)
			return w.chaos.IntN(2) == 0
		})
		w.turn(meanwhile...)
	}
}

func (w *world) turn(meanwhile ...func()) {
	e := copied(w.collector.Turn(w.now(), w.clock.Now))
	for _, f := range meanwhile {
		f()
	}
	if e != nil {
		w.entry(func() { w.book.Apply(e) })
	}
}

// recordsOf returns all that were saved for a run.
func (w *world) recordsOf(key Key) []Record {
	return slices.DeleteFunc(slices.Clone(w.records), func(r Record) bool { return r.Key != key })
}

func (w *world) last(key Key) Record {
	w.Helper()
	records := w.recordsOf(key)
	if len(records) == 0 {
		w.Fatalf("%v has no record", key)
	}
	return records[len(records)-1]
}

func (w *world) wantBill(key Key, joules, had, gap int64) Record {
	w.Helper()
	r := w.last(key)
	if s := r.Sums; s.Joules != joules || s.Had != had || s.Gap != gap {
		w.Errorf("want %d J in %d node-ms with a gap of %d, and the record is %+v", joules, had, gap, r)
	}
	return r
}
