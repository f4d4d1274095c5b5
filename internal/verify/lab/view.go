package lab

import (
	"context"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/verify/lab/fault"
)

const (
	joinTimeout = 2 * time.Minute
	quickPoll   = 20 * time.Millisecond
)

// status asks for the cluster's state, and remembers who leads.
func (r *run) status(ctx context.Context) (api.Status, error) {
	status, err := r.client.Status(ctx)
	if i := slices.IndexFunc(status.Roots, func(root api.Root) bool { return root.State == api.RootLeader }); i >= 0 {
		r.targets.SawLeader(status.Roots[i].ID)
	}
	return status, err
}

// lookUpManagers refreshes who serves each enclave. Without an answer, the last one stands.
func (r *run) lookUpManagers(ctx context.Context) {
	enclaves, _ := r.client.Enclaves(ctx)
	for _, e := range enclaves {
		r.targets.SawManager(e.Name, e.Manager)
	}
}

// awaitJoined returns once every root and manager is up and so many nodes answer.
func (r *run) awaitJoined(ctx context.Context, nodes int) error {
	lacking, shown := "no root answered", time.Now()
	for ; ctx.Err() == nil; sleep(ctx, quickPoll) {
		status, err := r.status(ctx)
		if err != nil {
			continue
		}
		roots := 0
		for _, root := range status.Roots {
			if root.State == api.RootLeader || root.State == api.RootFollower {
				roots++
			}
		}
		l := r.layout
		if roots == l.Roots && len(status.Managers) == l.Managers && status.Answering >= nodes {
			r.lookUpManagers(ctx)
			return nil
		}
		lacking = fmt.Sprintf("%d of %d roots, %d of %d managers and %d of %d nodes have joined",
			roots, l.Roots, len(status.Managers), l.Managers, status.Answering, l.Nodes)
		if time.Since(shown) > 2*time.Second {
			shown = time.Now()
			r.printf("%s", lacking)
		}
	}
	return fmt.Errorf("the cluster did not come up in time: %s; see the logs in %s", lacking, r.record)
}

// watch asks for the status every second, which also keeps the connection to the
// leader open for notices, and prints it now and then.
func (r *run) watch(ctx context.Context) {
	// Half past, since scenarios like whole seconds for their events.
	for at := time.Second / 2; sleepUntil(ctx, r.zero.Add(at)); at += time.Second {
		if fault.True.Now() > r.zero.Add(at+time.Second) {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, time.Second)
		s, err := r.status(asking)
		cancel()
		switch {
		case at%r.Every >= time.Second || ctx.Err() != nil:
		case err != nil:
			r.tell("no root leads")
		default:
			r.tell("cap %-7s settings %-7s draw %-7s %d of %d nodes throttled",
				power.Watts(s.CapW).Round(), power.Watts(s.SettingW).Round(), power.Watts(s.DrawW).Round(), s.Throttled, s.Nodes)
		}
	}
}
