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
		s.laneOf(who).queue.small.TryAcquire(queueWork)
		s.laneOf(who).queue.large.TryAcquire(queueWork)
	}
	return s.handler()
}

// ListingHandler is a Handler at which a large notice is under way for good.
func ListingHandler(root *rootd.Server) http.Handler {
	s := start(root)
	_, _ = s.enter(root.Context(), &queued{queue: s.laneOf(notifiers).queue}, queueWork)
	return s.handler()
}

// PausedHandler is a Handler that acts as if a lowering were under way for good.
func PausedHandler(root *rootd.Server) http.Handler {
	s := start(root)
	s.admission.precedence = limit.NewPrecedence(time.Hour)
	s.admission.precedence.Claim()
	return s.handler()
}

// ForgetfulHandler is the Handler of a follower whose copy of the accounts is behind for good.
func ForgetfulHandler(root *rootd.Server) http.Handler {
	s := start(root)
	s.applied.turn.Lock() // so that no later copy is taken
	return s.handler()
}

// HoldingHandler is a Handler at which a lowering begins just before each job's start, and takes that long.
func HoldingHandler(hold time.Duration) func(*rootd.Server) http.Handler {
	return func(root *rootd.Server) http.Handler {
		s := start(root)
		s.admission.precedence = limit.NewPrecedence(hold)
		next := s.handler()
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/jobs/start" {
				s.admission.precedence.Claim()
			}
			next.ServeHTTP(w, r)
		})
	}
}
