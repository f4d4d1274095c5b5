package apiserver

import (
	"context"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/state"
)

func (s *server) registerDevices() {
	named := func(in *api.Devices, r *state.Request) { r.Nodes = in.Nodes }
	post(s, "/v1/nodes/test", state.TestDevices, "Have the next load on some nodes test their devices", named)
	post(s, "/v1/nodes/clear", state.ClearDevices, "Vouch for devices, which ends their quarantines and tests", named)
}

// outcome describes a change that waits no longer. Any recent summary will do for the untested
// nodes, since one from before a lowering only counts more of them. But one from just after an election has no readings.
func (s *server) outcome(ctx context.Context, seen *overview.Stamp, revision uint64) (*answer[api.Progress], error) {
	progress := seen.Progress(revision)
	if progress.Enforced && seen.BoundsMachine(revision) {
		recent, err := s.summaries.get(ctx, func(c *summary) bool { return time.Since(c.Time) < summaryLife && c.Untested().Unheard == 0 })
		if err != nil {
			return nil, err
		}
		progress.Untested = new(recent.Untested())
	}
	return encode(progress), nil
}
