package client

import (
	"fmt"
	"net/http"
	"time"

	"wattlease/internal/operator/api"
)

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
