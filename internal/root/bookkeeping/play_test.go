package bookkeeping_test

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/ranges"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

// play is a story under way, on one root with a real state, collector and file. Its nodes are models, so it is about ten times as quick as the simulator.
type play struct {
	story
	dir    string
	now    int64 // the story's time
	agents [storyNodes + 1]agent

	state     *state.State // nil during an outage
	index     uint64
	collector *billing.Collector
	asked     []wire.Question
	keeper    *joblog.Keeper
	filesRead int64

	kept   map[string][]billing.Record // what the file had at the first restore, if that was written whole and is never lost
	keptAt int64

	snapshot, records []byte // the backup
	trace             func(*play, state.Command)
}

type event struct {
	at int64
	do func()
}

func must[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

// run returns each job's records, the oldest first.
func (p *play) run() map[string][]billing.Record {
	p.dir = must(os.MkdirTemp("", "story"))
	defer os.RemoveAll(p.dir)
	p.start(&state.Genesis{Cap: 100_000, Nodes: fmt.Sprintf("n[1-%d]", storyNodes), Limits: state.Limits{Min: 1000, Max: mostDraw}})
	for _, e := range p.events() {
		p.now = e.at
		e.do()
	}
	defer p.keeper.Close()
	return p.bills()
}

func (p *play) bills() map[string][]billing.Record {
	must(0, p.keeper.Save(true))
	records := map[string][]billing.Record{}
	for _, id := range p.ids() {
		records[id] = must(p.keeper.Runs(id))
		slices.Reverse(records[id])
	}
	return records
}

func (p *play) events() (all []event) {
	whileUp := func(at int64, do func()) {
		all = append(all, event{at, func() {
			if p.state != nil {
				do()
			}
		}})
	}
	for _, st := range p.stints {
		if !st.startLost {
			whileUp(st.from, func() { p.announce(st) })
		}
		if !st.endLost && p.endsJob(st) {
			whileUp(st.until, func() { p.send(state.Request{Kind: state.EndJob, Name: st.id}) })
		}
	}
	for _, at := range p.lists {
		if whileUp(at, p.list); !p.datesLate || at > storyDay {
			whileUp(at+at%1000, p.date)
		}
	}
	whileUp(p.backup, p.backUp)
	for _, r := range p.restores {
		all = append(all, event{r.crash, func() { p.crash(r) }}, event{r.at, func() { p.restore(r) }})
	}
	for at := int64(0); at < storyEnd; at += billing.Tick.Milliseconds() {
		if whileUp(at, p.turn); at%500 == 0 {
			whileUp(at, p.offer)
		}
	}
	slices.SortStableFunc(all, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	return all
}

func (p *play) today() int64 { return p.dateOf(p.now) }

func (p *play) start(g *state.Genesis) {
	p.keeper = joblog.Open(p.dir, slog.New(slog.DiscardHandler), g.Backup == nil)
	if p.keeper.Clock = func() time.Time { return time.UnixMilli(p.today()) }; g.Backup != nil {
		must(0, p.keeper.Import(bytes.NewReader(p.records)))
	}
	p.state, p.index, p.collector, p.asked, g.Epoch = state.New(), 0, nil, nil, uint64(p.today()/1000)
	p.apply(state.Command{Genesis: g})
	p.collector = billing.NewCollector(p.state.Book(), func(q wire.Question) { p.asked = append(p.asked, q) })
	p.collector.MostDraw = mostDraw
}

func (p *play) apply(c state.Command) {
	p.index, c.Clock = p.index+1, billing.Clock{Now: p.today()}
	p.state.Apply(p.index, must(state.DecodeCommand(c.Encode())))
	if p.keeper.Applied(p.state); p.collector != nil {
		p.collector.Applied()
	}
	if p.trace != nil {
		p.trace(p, c)
	}
}

func (p *play) send(r state.Request) {
	r.At, r.Actor = p.today(), "scheduler"
	p.apply(state.Command{Request: &r})
}

func (st stint) line() state.ListedJob { return state.ListedJob{Name: st.id, Nodes: st.hostlist()} }

func (st stint) shares() []state.Share {
	if st.gpus == 0 {
		return nil
	}
	return []state.Share{{GPUs: 1000 * st.gpus}}
}

func (p *play) announce(st stint) {
	r := state.Request{Kind: state.StartJob, Name: st.id, Nodes: st.hostlist(), Resize: st.goesOn}
	if !p.bareNotices {
		r.AddShares(st.id, st.shares())
	}
	p.send(r)
}

func (p *play) list() {
	r := state.Request{Kind: state.ReconcileJobs, AsOf: p.state.Revision, Notes: state.ListNotes{Ended: map[string]int64{}, Began: map[string]int64{}}}
	for _, id := range p.ids() {
		var last stint
		var began int64
		for _, st := range p.stintsOf(id) {
			if st.from > p.now {
				break
			}
			if last = st; !st.goesOn {
				began = st.from
			}
		}
		switch {
		case last.runsAt(p.now):
			r.Jobs = append(r.Jobs, last.line())
			if r.AddShares(id, last.shares()); p.datedLists && p.state.Job(id) == nil && !last.goesOn {
				r.Notes.Began[id] = p.dateOf(began)
			}
		case last.id != "" && p.datedLists && p.state.Job(id) != nil:
			r.Notes.Ended[id] = p.dateOf(last.until)
		}
	}
	p.send(r)
}

// rounded returns the scheduler's date of one of the story's times.
func (p *play) rounded(at int64) int64 {
	if p.wholeSeconds {
		return p.dateOf(at) / 1000 * 1000
	}
	return p.dateOf(at)
}

func (p *play) date() {
	dates := &state.Dates{Period: state.Interval{From: p.rounded(0), Until: p.rounded(p.now)}, Shares: map[int][]state.Share{}}
	if p.datesOnce {
		read, _ := strconv.ParseInt(p.state.Runs.Bookmark, 10, 64) // there may be none
		dates.Period.From, dates.Bookmark = max(dates.Period.From, read), fmt.Sprint(dates.Period.Until)
	}
	r := state.Request{Kind: state.DateRuns, Notes: state.ListNotes{Dates: dates}}
	for _, id := range p.ids() {
		for _, st := range p.stintsOf(id) {
			run := state.DatedRun{Started: p.rounded(st.from)}
			if st.until <= p.now {
				run.Ended = p.rounded(st.until)
			}
			if st.from <= p.now && p.dateOf(st.until) >= dates.Period.From {
				dates.Shares[len(dates.Runs)] = st.shares()
				r.Jobs, dates.Runs = append(r.Jobs, st.line()), append(dates.Runs, run)
			}
		}
	}
	p.send(r)
}

// turn grants leases, answers the collector's questions, and applies its next entry.
func (p *play) turn() {
	now := clock.Time(0).Add(time.Duration(p.now) * time.Millisecond)
	for n := range uint32(storyNodes) {
		var tag uint32
		if j := p.state.Node(fmt.Sprint("n", n+1)).Job(); j != nil {
			tag = wire.JobTag(j.Key())
		}
		p.agents[n+1].hear(p.today(), tag, uint32(p.state.Epoch))
	}
	for _, q := range p.asked {
		said := wire.Answer{Run: q.Run, Nodes: q.Nodes, Tally: wire.Tally{Span: q.Span}}
		for n := range q.Nodes.All {
			said.Join(new(p.agents[n].tally(n, q.Span)))
		}
		if q.Until <= p.today() {
			p.collector.Hear(now, &said, nil)
		}
	}
	p.asked = nil
	if entry := p.collector.Turn(now, p.today()); entry != nil || p.now%1000 == 0 {
		p.apply(state.Command{Bills: entry})
	}
}

// offer does what a root's daemon does with its file.
func (p *play) offer() {
	if p.now%3000 == 0 {
		must(0, p.keeper.Save(p.now%30_000 == 0))
	}
	since := p.state.Book().LostSince()
	if since == 0 || p.now < p.filesRead {
		return
	}
	copies := p.keeper.Inheritances()
	p.collector.Inherit(copies, func(list string) ranges.Set { return p.state.NumbersOf(list) })
	if p.now%1000 != 0 {
		return
	}
	must(0, p.keeper.Whole())
	for _, lost := range must(p.keeper.Extent()).Lost {
		p.collector.Unrecorded(lost.From, lost.Until)
	}
	kept := must(p.keeper.FromEarlierEpochs(since))
	for i, r := range kept {
		named := r.AllNodes()
		if r.EndGuessed {
			named = r.Members
		}
		p.collector.Yield(&kept[i], p.state.NumbersOf(named))
	}
	p.collector.UnrecordedAfter(kept)
}

func (p *play) backUp() {
	must(0, p.keeper.Whole())
	p.snapshot = p.state.Snapshot()
	for cursor, more := (joblog.Cursor{}), true; more; {
		batch, rest, err := p.keeper.Export(&cursor)
		p.records, more = append(p.records, must(batch, err)()...), rest
	}
}

func (p *play) crash(r restore) {
	path := filepath.Join(p.dir, joblog.FileName)
	written := must(os.ReadFile(path))
	if r == p.restores[0] && r.stopped && !slices.ContainsFunc(p.restores, func(r restore) bool { return r.filesLost }) {
		p.kept, p.keptAt = p.bills(), p.now
	}
	must(0, p.keeper.Close())
	if p.state = nil; r.filesLost {
		must(0, os.Remove(path))
	} else if !r.stopped {
		must(0, os.WriteFile(path, written, 0o600))
	}
}

func (p *play) restore(r restore) {
	for n := range p.agents {
		if r.agentsRestart {
			p.agents[n] = agent{started: p.today()}
		}
	}
	p.filesRead = r.filesRead
	p.start(&state.Genesis{Backup: p.snapshot, Cap: 100_000})
}
