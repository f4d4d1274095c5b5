package apiserver

import (
	"log/slog"
	"sync"
	"time"

	"wattlease/internal/operator/overview"
	"wattlease/internal/root/state"
)

// replayedAge is how long before a root's start a change may have been asked for, and still be
// logged. A root that was killed may not have logged the last ones, and older ones it only replays.
const replayedAge = time.Minute

// changeLog logs operators' requests from the history, on every root. The call that made one cannot be
// relied on for that: its caller may have gone, or its root have died, by the time that it is saved.
type changeLog struct {
	log   *slog.Logger
	since time.Time

	mu   sync.Mutex
	next uint64 // the first revision that has not been looked at
}

// follow logs what is new in a copy of the history.
func (l *changeLog) follow(history []*state.Change) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first, _ := state.FindChange(history, l.next)
	for _, c := range history[first:] {
		l.next = c.Result.Revision + 1
		if !c.Request.Kind.IsNotice() && c.Request.At >= l.since.UnixMilli() {
			l.write(&c.Request, c.Result)
		}
	}
}

func (l *changeLog) write(r *state.Request, result state.Result) {
	log := l.log.With("revision", result.Revision, "actor", r.Actor, "change", overview.Describe(r))
	if result.Refusal != nil {
		log.Warn("a change was refused", "cause", result.Refusal.Message)
	} else {
		log.Info("a change was saved", "reason", r.Reason)
	}
}
