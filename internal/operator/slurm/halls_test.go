package slurm

import (
	"context"
	"testing"
	"testing/synctest"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/operator/scheduler"
)

// idleHall has a job, and none of the nodes in a list unless it is busy.
type idleHall struct {
	scheduler.Roots
	busy bool
}

func (h idleHall) ReconcileJobs(_ context.Context, list api.ReconcileJobs) (api.Saved, error) {
	if !h.busy && !list.Elsewhere {
		return api.Saved{}, &api.Problem{Code: api.CodeRefused, Cause: "conflict"}
	}
	return api.Saved{}, nil
}

func TestAHallTakesAListOnlyIfSomeHallHasItsNodes(t *testing.T) {
	for _, busy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w, list, west := NewWitness(), api.ReconcileJobs{Jobs: []api.JobNotice{{ID: "2"}}}, make(chan error)
			go func() {
				_, err := w.Attend(idleHall{busy: busy}).ReconcileJobs(t.Context(), list)
				west <- err
			}()
			if _, err := w.Attend(idleHall{}).ReconcileJobs(t.Context(), list); (<-west == nil) != busy || (err == nil) != busy {
				t.Errorf("beside a hall that is busy (%t), the idle one says %v", busy, err)
			}
		})
	}
}

func TestAHallThatHangsFailsOnlyNodesThatMayBeItsOwn(t *testing.T) {
	east, west := rootsThatRefuse(t, "", api.Problem{}, nil, nil), rootsThatRefuse(t, "", api.Problem{}, []api.Node{{Name: "w1", Enclave: "e001"}}, nil)
	hang := func(ctx context.Context, _ *client.Client, _ string) error { <-ctx.Done(); return ctx.Err() }
	succeed := func(context.Context, *client.Client, string) error { return nil }
	homes, hung := NewHomes("w1"), make(chan error)
	go func() { hung <- homes.Switch(t.Context(), "east", east, hang) }()
	if err := homes.Switch(t.Context(), "west", west, succeed); <-hung == nil || err != nil || !homes.Excuses("east") || homes.Excuses("west") {
		t.Errorf("east is not the only hall to be excused, or west says %v", err)
	}
	homes = NewHomes("w1,e1")
	if err := homes.Switch(t.Context(), "west", west, succeed); err != nil || homes.Excuses("east") {
		t.Errorf("east is excused though no other hall has e1, or west says %v", err)
	}
}
