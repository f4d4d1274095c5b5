package root

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// New floors for 250,000 nodes take half a second to apply, and followers wait only 0.16 s for a heartbeat. So
// a Root lends its state to a Helper for such an entry, and is behind its log until it has the state back.
//
// While it is behind, it must not look at the state. It answers managers' heartbeats, and a leader goes on renewing
// leases as they are; see renewer.go. Later entries, calls of Do and other messages wait, each in their order.

// Helper does long work beside the goroutine that drives a Root.
type Helper interface {
	// Takes reports whether work of about that length is worth handing over.
	Takes(cost time.Duration) bool
	// Run returns at once. It calls work on any goroutine, and then done and Step on the Root's.
	Run(work, done func())
}

const (
	// maxPostponedBytes bounds the messages that wait. More are lost, as they would be in a full socket.
	maxPostponedBytes = 16 << 20
	// postponedPerStep bounds the calls, and the messages, that one Step takes up. They take about 5 ms.
	postponedPerStep = 512
	// tasksPerStep does the same for the short entries that have waited behind a long one.
	tasksPerStep = 128

	// A leader is stuck once one entry has taken stuckAfter. A successor has the same entry to apply, so less would depose them
	// all in turn. One that was elected meanwhile renews no leases, and has only stuckElectedAfter, so that a successor still can.
	stuckAfter, stuckElectedAfter = 5 * time.Second, 1600 * time.Millisecond
)

// task is one call from the log.
type task struct {
	cost func() time.Duration // about how long work will take
	work func()               // changes the state, and looks at nothing else of the Root; nil for none
	then func()               // the rest
}

// aside is what waits while a Root is behind its log.
type aside struct {
	stepped bool // the Root has had a Step, before which nothing can be late

	tasks       []task       // oldest first
	lent        bool         // the Helper has the first of them, and the state
	since       clock.Time   // of that, or of a later election; 0 until the next Step
	format      state.Format // of the state when it was lent
	renewer     *renewer     // nil unless a leader has lent the state
	elected     bool         // a Lead is among the tasks
	depositions int          // how many Follows are among them

	calls    []func()
	messages []postponed
	bytes    int // of the messages
	agents   int // how many of them are announcements
	encoder  wire.Encoder
	decoder  wire.Decoder
}

type postponed struct {
	from netip.AddrPort
	data []byte
}

func (a *aside) noteElection() { a.elected, a.since = true, 0 }

func (r *Root) behind() bool { return len(r.aside.tasks) > 0 || r.err != nil }

// Stuck reports whether this replica has been at one entry for so long that another should lead.
func (r *Root) Stuck(now clock.Time) bool {
	a, limit := &r.aside, stuckAfter
	if a.elected {
		limit = stuckElectedAfter
	}
	return a.lent && a.since != 0 && now.Sub(a.since) > limit
}

// Swamped reports whether further announcements should wait elsewhere. A whole machine's would hold up managers' messages and every call for seconds.
func (r *Root) Swamped() bool { return r.aside.agents >= postponedPerStep/2 }

// Format returns that of the last entry applied.
func (r *Root) Format() state.Format {
	if r.aside.lent {
		return r.aside.format
	}
	return r.state.Format()
}

// Do calls f once the state holds every entry that the log has handed over, which is mostly at once.
func (r *Root) Do(f func()) {
	if r.behind() || len(r.aside.calls) > 0 {
		r.aside.calls = append(r.aside.calls, f)
	} else {
		f()
	}
}

// Look calls f with the state, which it must not change. If f takes long, that is done later and on the Helper's goroutine.
func (r *Root) Look(cost time.Duration, f func(*state.State)) {
	r.enqueue(task{cost: func() time.Duration { return cost }, work: func() { f(r.state) }, then: func() {}})
}

func (r *Root) handsOver(cost time.Duration) bool {
	return r.config.Helper != nil && r.aside.stepped && r.config.Helper.Takes(cost)
}

func (r *Root) isLong(t task) bool { return t.work != nil && r.handsOver(t.cost()) }

// enqueue carries out a task at once if it can, and otherwise leaves it to a Step.
func (r *Root) enqueue(t task) {
	if r.behind() || r.isLong(t) {
		r.aside.tasks = append(r.aside.tasks, t)
	} else {
		t.run()
	}
}

func (t task) run() {
	if t.work != nil {
		t.work()
	}
	t.then()
}

// catchUp carries out the tasks up to the first long one, which it hands over.
func (r *Root) catchUp(now clock.Time) {
	a := &r.aside
	a.stepped = true
	for taken := 0; taken < tasksPerStep && len(a.tasks) > 0 && !a.lent && r.err == nil; taken++ {
		if r.isLong(a.tasks[0]) {
			r.lend(now)
		} else {
			shift(&a.tasks).run()
		}
	}
	if a.since == 0 {
		a.since = now
	}
}

func (r *Root) lend(now clock.Time) {
	a := &r.aside
	a.lent, a.since, a.format = true, now, r.state.Format()
	if r.leader != nil {
		a.renewer = newRenewer(r.leader, now)
	}
	r.config.Helper.Run(a.tasks[0].work, func() {
		if a.renewer != nil {
			a.renewer.reattach()
		}
		a.lent, a.renewer = false, nil
		shift(&a.tasks).then()
	})
}

func (r *Root) receiveWhileBehind(now clock.Time, from netip.AddrPort, m wire.Message) {
	a := &r.aside
	switch m := m.(type) {
	case *wire.Hello:
		if r.leader == nil || a.renewer != nil && a.renewer.welcome(now, from, m) {
			r.hearHello(now, from, m)
			return
		}
	case *wire.Summary:
		if a.renewer != nil {
			a.renewer.hear(now, m)
		}
	}
	if a.bytes < maxPostponedBytes {
		data := a.encoder.Append(nil, m)
		a.messages, a.bytes = append(a.messages, postponed{from, data}), a.bytes+len(data)
		if m.Route().Kind == wire.KindAnnounce {
			a.agents++
		}
	}
}

func (r *Root) stepWhileBehind(now clock.Time) clock.Time {
	if w := r.aside.renewer; w != nil {
		return w.step(now)
	}
	if !r.aside.lent && r.err == nil {
		return now
	}
	return clock.Never
}

// takeUpPostponed handles some of the calls and messages that have waited, and returns when the rest are due.
func (r *Root) takeUpPostponed(now clock.Time) clock.Time {
	a := &r.aside
	for range min(len(a.messages), postponedPerStep) {
		p := shift(&a.messages)
		if a.bytes -= len(p.data); wire.KindOf(p.data[0]) == wire.KindAnnounce {
			a.agents--
		}
		if m, err := a.decoder.Decode(p.data); err == nil { // it has been decoded once already
			r.Receive(now, p.from, m)
		}
	}
	// A call may ask who has been heard, so it waits for the messages.
	for taken := 0; taken < postponedPerStep && len(a.calls) > 0 && len(a.messages) == 0 && !r.behind(); taken++ {
		shift(&a.calls)()
	}
	if len(a.calls)+len(a.messages) > 0 {
		return now
	}
	return clock.Never
}

// shift removes a queue's first item, and returns it.
func shift[T any](queue *[]T) (first T) {
	first, (*queue)[0] = (*queue)[0], first
	*queue = (*queue)[1:]
	return first
}
