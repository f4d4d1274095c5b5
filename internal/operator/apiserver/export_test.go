package apiserver

import (
	"net/http"

	"wattlease/internal/root/rootd"
)

// JammedHandler is a Handler whose ordinary queue of changes is full for good.
func JammedHandler(root *rootd.Server) http.Handler {
	s := start(root)
	s.changes.TryAcquire(loopWork)
	return s.handler()
}
