package apiserver

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
)

// noteUnregistered tells the sender of a list which of its running jobs' nodes are not registered.
// The cause is often a name that is spelt differently, and nothing else would show that those nodes go unbilled.
func (s *server) noteUnregistered(ctx context.Context, jobs []api.JobNotice, saved *api.Saved) error {
	registered, err := s.registered.fresh(ctx)
	if err != nil {
		return err
	}
	return s.inTurn(ctx, func() error {
		isRegistered, unknown, affected := registered.set(), map[string]bool{}, 0
		for _, j := range jobs {
			has, lacks := false, false
			_ = hostlist.Each(j.Nodes, func(name []byte) { // it has been counted
				if isRegistered[string(name)] {
					has = true
				} else {
					unknown[string(name)], lacks = true, true
				}
			})
			if lacks {
				affected++
			}
			if !has {
				saved.Ignored++
			}
		}
		if affected > 0 {
			names := slices.Sorted(maps.Keys(unknown))
			saved.Unregistered = hostlist.Compress(names)
			saved.Note = fmt.Sprintf("these nodes of %s are not registered, and so get no priority and no bill: %s; if they should, `wattlease node list` must have the same names",
				text.Count(affected, "running job", "running jobs"), hostlist.Brief(names))
		}
		return nil
	})
}
