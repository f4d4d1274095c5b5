package apiserver

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"wattlease/internal/base/version"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/consensus"
)

// Wait is the parameter of a long poll. It is exported for huma's reflection.
type Wait struct {
	WaitMS int `query:"wait_ms" minimum:"0" maximum:"30000" doc:"How long the answer may be held"`
}

func (w Wait) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, time.Duration(w.WaitMS)*time.Millisecond)
}

type healthResponse struct {
	Status int
	Body   api.Health
}

func (s *server) registerHealth() {
	register := func(path, summary string, good func(api.Health) bool) {
		op := huma.Operation{OperationID: path[1:], Method: http.MethodGet, Path: path, Summary: summary, Security: []map[string][]string{{}}}
		op.Description = "Needs no token, and is never forwarded. With wait_ms, the answer is held until this root leads."
		op = withSchema[api.Health](s, op)
		op.Responses["503"] = &huma.Response{Description: "The check failed. The body is as for 200", Content: op.Responses["200"].Content}
		huma.Register(s.api, op, func(ctx context.Context, wait *Wait) (*healthResponse, error) {
			waiting, cancel := wait.bound(ctx)
			defer cancel()
			health := s.health(s.await(waiting, func(now consensus.Status) bool { return now.Leading }))
			// What a stuck loop last published says nothing of the present.
			if _, err := s.applied.fresh(ctx); err != nil {
				health.Ready, health.Leading, health.MayRestart = false, false, false
				return &healthResponse{http.StatusServiceUnavailable, health}, nil
			}
			if !good(health) {
				return &healthResponse{http.StatusServiceUnavailable, health}, nil
			}
			return &healthResponse{http.StatusOK, health}, nil
		})
	}
	register("/healthz", "200 while this root's loop runs, and otherwise 503", func(api.Health) bool { return true })
	register("/readyz", "200 while this root has caught up, knows a leader, and it and a majority can write their disks, and otherwise 503", func(h api.Health) bool { return h.Ready })
	register("/restartz", "200 while this root is ready and a majority would go on without it, and otherwise 503", func(h api.Health) bool { return h.MayRestart })
}

func (s *server) health(status consensus.Status) api.Health {
	led := status.Leading || canForward(status)
	ready := led && !status.Stalled && status.CanCommit()
	health := api.Health{Root: status.ID, Ready: ready, Leading: status.Leading, Created: s.root.Created(), Copying: s.root.Jobs().Copying(), Roots: s.roots(status)}
	// Operators go on to the next root's disk once this one is a follower.
	if self := api.FindRoot(health.Roots, status.ID); health.Copying && ready {
		self.Note = "it has yet to copy the records of jobs, so keep the other roots' disks"
		if self.State == api.RootFollower {
			self.State = api.RootRecovering
		}
	}
	health.MayRestart = health.CanSpare(status.ID) && !status.IsOnlyLink()
	return health
}

// surroundings is what a status needs that is not on the root's loop.
func (s *server) surroundings() overview.Surroundings {
	status := s.root.Replicas()
	roots := s.roots(status)
	s.addVersions(roots)
	s.addRecordsProblems(roots, status.ID)
	around := overview.Surroundings{Roots: roots, CanSave: status.CanCommit(), Datagrams: s.root.Datagrams()}
	around.Bills.Full, around.Bills.Shortfall = s.root.Jobs().Shortfalls()
	return around
}

func (s *server) roots(status consensus.Status) []api.Root {
	roots := make([]api.Root, len(status.Replicas))
	for i, replica := range status.Replicas {
		roots[i] = api.Root{ID: replica.ID, Address: s.root.Find(replica.ID).Address, State: api.RootRecovering, DiskStalled: replica.Stalled, DiskLow: replica.DiskLow, Slow: replica.Slow}
		roots[i].Format, roots[i].NonVoter, roots[i].Added = int(replica.Format), !replica.Role.Votes(), replica.Address != ""
		if replica.Role < consensus.Voter {
			roots[i].Change = api.RootJoining
		} else if replica.Role > consensus.Voter {
			roots[i].Change = api.RootLeaving
		}
		switch {
		case replica.Phase == consensus.Missing:
			roots[i].State = api.RootMissing
		case replica.Phase == consensus.OtherVersion:
			roots[i].State = api.RootOtherVersion
		case replica.Phase == consensus.Foreign:
			roots[i].State = api.RootForeign
		case replica.Phase == consensus.Trusted && replica.ID == status.Leader:
			roots[i].State = api.RootLeader
		case replica.Phase == consensus.Trusted:
			roots[i].State = api.RootFollower
		}
	}
	self := api.FindRoot(roots, status.ID)
	self.Version = version.String()
	self.Note = status.Waiting
	if status.Stalled {
		self.Note = "its disk has stalled or is full"
	}
	return roots
}
