package apiserver

import (
	"net/http"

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
