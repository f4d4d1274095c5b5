package lab

import (
	"context"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/scenario"
)

const (
	joinTimeout = 2 * time.Minute
	quickPoll   = 20 * time.Millisecond
)

// status asks for a cluster's state, and remembers who leads.
func (r *run) status(ctx context.Context, g *group) (api.Status, error) {
	status, err := g.client.Status(ctx)
	if i := slices.IndexFunc(status.Roots, func(root api.Root) bool { return root.State == api.RootLeader }); i >= 0 {
		r.targets.SawLeader(g.number, status.Roots[i].ID)
	}
	return status, err
}

// lookUpManagers refreshes who serves each enclave. Without an answer, the last one stands.
func (r *run) lookUpManagers(ctx context.Context, g *group) {
	enclaves, _ := g.client.Enclaves(ctx)
	for _, e := range enclaves {
		r.targets.SawManager(g.number, e.Name, e.Manager)
	}
}

// await returns once lacks has found nothing to say of each cluster.
func (r *run) await(ctx context.Context, lacks func(*group, api.Status) string) error {
	lacking, shown := "no root answered", time.Now()
	for waiting := r.groups; ctx.Err() == nil; {
		if status, err := r.status(ctx, waiting[0]); err == nil {
			lacking = lacks(waiting[0], status)
		}
		switch {
		case lacking == "" && len(waiting) == 1:
			return nil
		case lacking == "":
			waiting, lacking = waiting[1:], "no root answered"
		case time.Since(shown) > 2*time.Second:
			shown = time.Now()
			r.printf("%s", lacking)
		default:
			sleep(ctx, quickPoll)
		}
	}
	return fmt.Errorf("the cluster did not come up in time: %s; see the logs in %s", lacking, r.record)
}

func lacksServers(g *group, status api.Status) string {
	m, roots := &g.own.Machine, 0
	for _, root := range status.Roots {
		if root.State == api.RootLeader || root.State == api.RootFollower {
			roots++
		}
	}
	if roots == m.Roots && len(status.Managers) == m.Managers {
		return ""
	}
	return fmt.Sprintf("%d of %d roots and %d of %d managers have joined", roots, m.Roots, len(status.Managers), m.Managers)
}

func lacksSite(g *group, status api.Status) string {
	if g.number == scenario.Top || status.Site != nil && status.Site.State == api.HallBorrowing {
		return ""
	}
	return "a hall has yet to join the site"
}

func lacksNodes(g *group, status api.Status) string {
	if status.Answering >= g.own.Machine.Nodes {
		return ""
	}
	return fmt.Sprintf("%d of %d nodes have joined", status.Answering, g.own.Machine.Nodes)
}

// keepInTouch keeps the connection to a hall's leader open for notices.
func (r *run) keepInTouch(ctx context.Context, hall *group) {
	for sleep(ctx, time.Second) {
		_, _ = r.status(ctx, hall) // a notice that fails is sent again
	}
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
		s, err := r.status(asking, r.groups[scenario.Top])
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
