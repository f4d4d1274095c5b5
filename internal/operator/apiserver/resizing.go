package apiserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"wattlease/internal/base/clock"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/rootd"
	"wattlease/internal/root/state"
)

func (s *server) registerResizing() {
	post(s, "/v1/roots/add", state.AddRoot, "Add a root, which votes once it has caught up", func(in *api.AddRoot, r *state.Request) {
		r.To = in.Address
	})
	post(s, "/v1/roots/remove", state.RemoveRoot, "Remove a root", func(in *api.RemoveRoot, r *state.Request) {
		r.Name = strconv.Itoa(in.ID)
	})
}

// changeRoots saves the request like any other, which checks its conditions and puts it in the history.
// Then it waits until the list of roots has followed.
func (s *server) changeRoots(ctx context.Context, request state.Request, dryRun bool) (api.Saved, error) {
	s.resizing.Lock() // so that the number which is recorded is the one that the root gets
	defer s.resizing.Unlock()
	if err := s.checkRootChange(ctx, &request); err != nil {
		return s.saveRefusal(ctx, request, dryRun, err)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), commitWait) // a caller that hangs up must not free the lock
	defer cancel()
	saved, err := s.changeState(ctx, request, dryRun)
	if saved.Root = request.RootChange().ID; err != nil || dryRun {
		return saved, err
	}
	for ctx.Err() == nil {
		before := s.root.Replicas().Committed
		if begun, err := s.root.BeginChanges(ctx); begun {
			return saved, nil
		} else if err != nil {
			break
		}
		s.await(ctx, func(now consensus.Status) bool { return now.Committed != before || !now.Leading })
	}
	return api.Saved{}, unknownOutcome()
}

// checkRootChange completes the request with the root's number and port. A retry gets those of its first try.
func (s *server) checkRootChange(ctx context.Context, request *state.Request) (err error) {
	if request.Kind == state.AddRoot {
		if request.To, err = cluster.RootAddress(request.To); err != nil {
			return problemf(api.CodeInvalid, "%v", err)
		}
	}
	var first *state.Request
	if err := s.root.Do(ctx, func(_ clock.Time, r *root.Root) { first = r.State().FirstTry(request.ID) }); err != nil {
		return err
	}
	if first != nil {
		request.Name = first.Name
		return nil
	}
	id, err := s.root.CheckChange(ctx, request.RootChange())
	if refused, ok := errors.AsType[rootd.RefusedError](err); ok {
		return problemf(api.CodeRefused, "%v", refused)
	}
	if request.Kind == state.AddRoot && s.holdsOtherCluster(ctx, request.To) { // managers, agents and clients would take that for a restore
		return problemf(api.CodeRefused, "a root with another cluster's data runs at %s, perhaps from a rehearsal: stop it and empty its data directory first", request.To)
	}
	request.Name = strconv.Itoa(id)
	return err
}

// tellOfRoots puts the list of roots in an answer, if it is later than the one that the caller has.
func (s *server) tellOfRoots(w http.ResponseWriter, r *http.Request) {
	var has wire.RootsVersion
	if _, err := fmt.Sscan(r.Header.Get(api.HeaderRoots), &has.Epoch, &has.Index); err != nil {
		return
	}
	if s.root.OwesRoots(has) {
		encoded, _ := json.Marshal(s.root.Roots()) // it has only numbers and strings
		w.Header().Set(api.HeaderRoots, string(encoded))
	}
}
