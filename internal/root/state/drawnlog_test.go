package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/bookkeeping"
)

// An entry that panics would stop every root, at each start. One that is applied differently after a snapshot would split them.
func TestDrawnLogsNeitherPanicNorDiverge(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := &drawnLog{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, s: New(), twin: New(), desk: bookkeeping.NewDesk(), now: 1_800_000_000_000}
			d.mode = pick(d, mostlyJobs, mostlyJobs, mostlyJobs, plainCluster, plainCluster, hallCluster, siteCluster)
			d.run(pick(d, 15, 60, 200))
		})
	}
}

const (
	mostlyJobs = iota
	plainCluster
	hallCluster
	siteCluster
)

// drawnLog applies random entries to two states, of which the twin often starts again from a snapshot, and keeps its book at a slow desk.
type drawnLog struct {
	*rand.Rand
	t            *testing.T
	mode         int
	s, twin      *State
	desk         *bookkeeping.Desk // the twin's
	now, stepped int64
	index        uint64
	backup       []byte

	collector *billing.Collector
	asked     []wire.Question
	late      *billing.Entry        // others overtake it
	copies    []billing.Inheritance // of running jobs, as in a root's file
	records   []billing.Record
}

func (d *drawnLog) run(steps int) {
	g := &Genesis{Epoch: uint64(d.now / 1000), Limits: Limits{Min: 10, Max: 30, MinEnclave: 1, MaxEnclave: 8}, Cap: 400, Feed: 500, Nodes: "n[1-12]"}
	if d.mode == siteCluster {
		g.Nodes, g.IsSite = "", true
	}
	d.apply(Command{Genesis: g})
	stepsClock, recovers := d.IntN(3) == 0, d.IntN(2) == 0
	for range steps {
		d.now += pick[int64](d, 0, 1, 50, 100, 1000, 1000, 3000, 3000, 20000)
		if d.IntN(150) == 0 {
			d.now += 3_600_000
		}
		if stepsClock && d.IntN(30) == 0 {
			d.stepped += pick[int64](d, -3_600_000, 3_600_000, 5000, -5000)
		}
		switch k := d.IntN(40); {
		case k == 0:
			d.backup = d.s.Snapshot()
		case k == 1 && recovers:
			d.recover()
		case k < 12:
			d.collect()
		case k < 15 || d.mode != mostlyJobs && k < 20:
			d.apply(Command{Update: d.update()})
		case d.mode >= hallCluster && k < 30:
			d.apply(d.halls())
		case d.mode == siteCluster || d.mode != mostlyJobs && k%4 == 0:
			d.apply(Command{Request: d.limits()})
		case k == 15 || d.mode != mostlyJobs && k%4 != 1:
			d.apply(Command{Request: d.members()})
		default:
			d.apply(Command{Request: d.jobs()})
		}
	}
}

func (d *drawnLog) recover() {
	g := &Genesis{Epoch: uint64((d.now + d.stepped) / 1000), Recover: true, Cap: pick[power.Watts](d, 0, 400)}
	if d.backup != nil && d.IntN(3) > 0 {
		d.now += 5000
		g = &Genesis{Epoch: g.Epoch + 5, Backup: d.backup}
		d.s, d.twin, d.index = New(), New(), 0
	}
	d.apply(Command{Genesis: g})
}

// collect is one turn of the leader's collector. Each node draws 1 kW, and a quarter of the answers are lost.
func (d *drawnLog) collect() {
	if late := d.late; late != nil {
		d.late = nil
		d.apply(Command{Bills: late})
	}
	if d.s.Book().Inheriting() && d.IntN(2) == 0 {
		d.collector.Inherit(d.copies, d.s.NumbersOf)
		for _, r := range d.records {
			if r.Number>>32 < d.s.Epoch {
				d.collector.Yield(&r, d.s.NumbersOf(r.Members))
			}
		}
	}
	at := clock.Time((d.now - 1_790_000_000_000) * 1e6)
	for _, q := range d.asked {
		if d.IntN(4) > 0 {
			d.collector.Hear(at, d.answer(q), nil)
		}
	}
	d.asked = nil
	if e := d.collector.Turn(at, d.now); e != nil && d.IntN(3) == 0 {
		d.late = must(DecodeCommand(Command{Bills: e}.Encode())).Bills
	} else if e != nil {
		d.apply(Command{Bills: e})
	}
}

func (d *drawnLog) answer(q wire.Question) *wire.Answer {
	a := &wire.Answer{Run: q.Run, Nodes: q.Nodes}
	a.Span, a.Millis = q.Span, int64(q.Nodes.Size())*(q.Until-q.From)
	a.Joules = a.Millis
	if mid := (q.From + q.Until) / 2; q.Job != 0 {
		a.Witness = pick(d, wire.Witness{}, wire.Witness{Kept: 1, Vouched: q.Until}, wire.Witness{Left: 1, Vouched: mid, Turned: mid, Freed: mid})
	}
	return a
}

func (d *drawnLog) apply(c Command) {
	c.Clock = billing.Clock{Now: d.now, Stepped: d.stepped}
	if r := c.Request; r != nil {
		if r.At = d.now + d.stepped; r.NeedsTime() {
			r.Now = d.period()
		}
	}
	d.index++
	d.s.Apply(d.index, must(DecodeCommand(c.Encode())))
	d.twin.Apply(d.index, must(DecodeCommand(c.Encode())))
	d.twin.KeepBookAt(d.desk)
	d.desk.Post(func() { time.Sleep(100 * time.Microsecond) })
	if c.Genesis != nil {
		d.late, d.collector = nil, billing.NewCollector(d.s.Book(), func(q wire.Question) { d.asked = append(d.asked, q) })
	}
	d.collector.Applied()
	if err := d.s.Recount(); err != nil {
		d.t.Fatalf("after entry %d %v", d.index, err)
	}
	d.checkBook()
	d.keepFile()
	if d.IntN(25) == 0 {
		if digest(d.s) != digest(d.twin) {
			d.t.Fatalf("the states differ at entry %d", d.index)
		}
		d.twin = must(Restore(d.twin.Snapshot()))
	}
}

func (d *drawnLog) checkBook() {
	const nodes = 13
	book := d.s.Book()
	for _, r := range book.Saved() {
		if r.Sums.Had < 0 || r.Sums.Gap < 0 || r.Sums.Had > nodes*(r.Lasted+1) || r.Sums.Joules > r.Sums.Had+30 {
			d.t.Fatalf("entry %d saved %+v", d.index, r)
		}
	}
	var running [3]int
	for _, r := range book.AllRuns() {
		if r.Ended == 0 {
			running[r.Priority]++
		}
	}
	if running != d.s.JobsByPriority() || running[0]+running[1]+running[2] != d.s.JobCount() {
		d.t.Fatalf("after entry %d the book has %v running jobs of %d", d.index, running, d.s.JobCount())
	}
	if headOf(book) != d.s.head {
		d.t.Fatalf("after entry %d the book has %+v, and the state takes it to have %+v", d.index, headOf(book), d.s.head)
	}
	for j := range d.s.Jobs() {
		if r := book.Find(j.Label().Key); r == nil || r.Ended != 0 {
			d.t.Fatalf("after entry %d job %s has the run %+v", d.index, j.Name, r)
		}
	}
}

// keepFile follows the book as a root's file does.
func (d *drawnLog) keepFile() {
	book := d.s.Book()
	d.records = append(d.records, book.Saved()...)
	for _, r := range book.Changed() {
		same := func(i billing.Inheritance) bool { return i.Key == r.Key }
		switch old := slices.IndexFunc(d.copies, same); {
		case r.InDoubt(), r.Ended != 0 && old >= 0 && d.copies[old].Epoch != book.LastRecord>>32:
		case r.Ended != 0 && r.Saved != nil:
			d.copies = slices.DeleteFunc(d.copies, same)
		default:
			d.copies = append(slices.DeleteFunc(d.copies, same), book.Bequest(r))
		}
	}
}
