package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"wattlease/internal/operator/api"
)

// limit returns a context that ends when the call's time is up.
func (r *call) limit(ctx context.Context, timeout time.Duration) (context.Context, func()) {
	if !r.download {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		r.deadline, _ = ctx.Deadline()
		return ctx, cancel
	}
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(timeout, cancel)
	r.deadline, r.restart = time.Now().Add(timeout), func() { timer.Reset(timeout) }
	return ctx, func() { timer.Stop(); cancel() }
}

// watched is an answer's body, which keeps a download going. Tries that keep failing at one place do not.
type watched struct {
	body io.Reader
	call *call
	read int64
}

func (w *watched) Read(to []byte) (int, error) {
	n, err := w.body.Read(to)
	if w.read += int64(n); w.read > w.call.furthest.Load() {
		w.call.furthest.Store(w.read)
		w.call.restart()
	}
	return n, err
}

// date says how old a change is, and when its caller gives up; see api.HeaderDeadline.
func (r *call) date(header http.Header) {
	header.Set(api.HeaderWaited, fmt.Sprint(time.Since(r.began).Milliseconds()))
	header.Set(api.HeaderBegan, fmt.Sprint(r.began.UnixMilli()))
	now, left := time.Now().UnixMilli(), time.Until(r.deadline).Milliseconds()
	if lates := r.lates.Load(); lates == 0 {
		header.Set(api.HeaderSent, fmt.Sprint(now))
	} else { // the clock may be wrong, or the link slow, so each try gets twice as long as the one before
		now, left = now+r.rootsAhead.Load(), min(left, api.MaxTransit<<min(lates, 20))
	}
	header.Set(api.HeaderDeadline, fmt.Sprint(now+left))
}

// noteLate takes the roots' time from an answer with api.CodeLate.
func (r *call) noteLate(nowMS int64) {
	r.rootsAhead.Store(nowMS - time.Now().UnixMilli())
	r.lates.Add(1)
}
