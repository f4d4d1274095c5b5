package kube

import (
	"sync/atomic"

	"wattlease/internal/base/hostlist"
)

// hall is the jobs as one cluster's roots are to have them.
type hall struct {
	*jobs
	elsewhere atomic.Pointer[hostlist.Matcher] // the nodes that the last list named in vain; nil if there were none
}

// lacks reports whether any of some nodes is known not to be registered.
func (h *hall) lacks(nodes string) bool {
	elsewhere := h.elsewhere.Load()
	return elsewhere != nil && elsewhere.Meets(nodes)
}

func (h *hall) setElsewhere(nodes string) {
	if matcher, err := hostlist.NewMatcher(nodes); err == nil {
		h.elsewhere.Store(&matcher)
	} else { // there are none
		h.elsewhere.Store(nil)
	}
}
