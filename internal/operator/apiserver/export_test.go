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
