package sim

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

const (
	retryAfterError   = 20 * time.Millisecond
	retryAfterSilence = 500 * time.Millisecond
)

// request is a client that asks one root after another until it has an answer.
type request struct {
	state.Request
	deaf     int // answers that it will miss, so that it asks again
	attempts int
	dropped  bool // it has given up

	answered   bool
	answeredAt clock.Time
	result     state.Result // the first that a root gave, heard or not
}

func (w *world) ask(r state.Request) *request {
	r.ID, r.At = fmt.Sprint("r", len(w.requests)+1), w.wallTime().UnixMilli()
	q := &request{Request: r}
	w.requests = append(w.requests, q)
	if w.trace != nil {
		w.note("a client asks for %s", describeRequest(&r))
	}
	w.attempt(q, w.leader())
	return q
}

func (w *world) attempt(q *request, r *rootProcess) {
	q.attempts++
	attempt := q.attempts
	retry := func() {
		if !q.answered && !q.dropped && q.attempts == attempt {
			w.attempt(q, pick(w, w.leader(), pick(w, w.roots...)))
		}
	}
	w.after(retryAfterSilence, retry)
	answer := func(result state.Result, err error) {
		if err != nil {
			w.after(retryAfterError, retry)
		} else if !q.dropped {
			w.answer(q, r, result)
		}
	}
	w.after(w.latency, func() {
		if !q.dropped {
			r.do(func() { r.root.Submit(q.Request, answer) })
		}
	})
}

func (w *world) answer(q *request, r *rootProcess, result state.Result) {
	if first := q.result; first.Revision != 0 && !sameOutcome(first, result) {
		w.fail("cap_change", "%s answered %s with revision %d, and another root with %d", r, q.ID, result.Revision, first.Revision)
	}
	q.result = result
	q.deaf--
	if q.deaf < 0 && !q.answered {
		q.answered, q.answeredAt = true, w.now
	}
}

func (w *world) unanswered() bool {
	return slices.ContainsFunc(w.requests, func(q *request) bool { return !q.answered && !q.dropped })
}

func sameOutcome(a, b state.Result) bool {
	return a.Revision == b.Revision && (a.Refusal == nil) == (b.Refusal == nil)
}

// read asks a root for the state, and demands all that was committed before.
func (w *world) read(r *rootProcess) {
	committed := w.log.state.Revision
	r.do(func() {
		r.root.Read(func(err error) {
			if got := r.root.State().Revision; err == nil && got < committed {
				w.fail("cap_change", "%s answered a read with revision %d after %d was committed", r, got, committed)
			}
		})
	})
}
