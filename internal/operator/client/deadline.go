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
	deadline := r.rootsDeadline.Load()
	if deadline == 0 {
		now := time.Now().UnixMilli()
		header.Set(api.HeaderSent, fmt.Sprint(now))
		deadline = r.deadlineFrom(now)
	}
	header.Set(api.HeaderDeadline, fmt.Sprint(deadline))
}

// deadlineFrom returns the call's deadline on a clock that now shows that time.
func (r *call) deadlineFrom(nowMS int64) int64 { return nowMS + time.Until(r.deadline).Milliseconds() }
