package apiserver

import (
	"net/http"
	"time"

	"wattlease/internal/base/limit"
	"wattlease/internal/root/rootd"
)

// JammedHandler is a Handler whose ordinary queues of changes are full for good.
func JammedHandler(root *rootd.Server) http.Handler {
	s := start(root)
	for _, who := range []*access{notifiers, operators, capSetters, admins} {
		s.laneOf(who).queue.TryAcquire(queueWork)
	}
	return s.handler()
}

// PausedHandler is a Handler that acts as if a lowering were under way for good.
func PausedHandler(root *rootd.Server) http.Handler {
	s := start(root)
	s.admission.precedence = limit.NewPrecedence(time.Hour)
	s.admission.precedence.Claim()
	return s.handler()
}

// FloodedHandler is a Handler whose queue of notices is full until the time for saving one is nearly over.
func FloodedHandler(root *rootd.Server) http.Handler {
	s := start(root)
	queue := s.laneOf(notifiers).queue
	queue.TryAcquire(queueWork)
	next := s.handler()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			time.AfterFunc(commitWait-100*time.Millisecond, func() { queue.Release(queueWork) })
		}
		next.ServeHTTP(w, r)
	})
}
