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
	post(s, "/v1/roots/add", state.AddRoot, "Add a root, which votes once it has caught up", admins, func(in *api.AddRoot, r *state.Request) {
		r.To = in.Address
	})
	post(s, "/v1/roots/remove", state.RemoveRoot, "Remove a root", admins, func(in *api.RemoveRoot, r *state.Request) {
		r.Name = strconv.Itoa(in.ID)
	})
}

// changeRoots first saves the request like any other, which checks its conditions and puts it in the history.
// If the leader is lost before the roots have changed too, a retry does the rest.
func (s *server) changeRoots(ctx context.Context, request state.Request, dryRun bool) (api.Saved, error) {
	s.resizing.Lock() // so that the number which is recorded is the one that the root gets
	defer s.resizing.Unlock()
	change, err := s.checkRootChange(ctx, &request)
	if err != nil {
		return api.Saved{}, err
	}
	saved, err := s.changeState(ctx, request, dryRun)
	isDone := func(now consensus.Status) bool {
		role := now.Committed.Role(change.ID)
		isWanted := role != consensus.Outside && role <= consensus.Voter
		return isWanted == (request.Kind == state.AddRoot) && (!isWanted || now.Committed.Addresses[change.ID-1] == change.Address)
	}
	if saved.Root = change.ID; err != nil || dryRun || isDone(s.root.Replicas()) {
		return saved, err
	}
	ctx, cancel := context.WithTimeout(ctx, commitWait)
	defer cancel()
	if _, err := s.root.ProposeChange(ctx, change); err != nil || !isDone(s.await(ctx, func(now consensus.Status) bool { return isDone(now) || !now.Leading })) {
		return api.Saved{}, unknownOutcome()
	}
	return saved, nil
}

// checkRootChange completes the request with the root's number and port.
func (s *server) checkRootChange(ctx context.Context, request *state.Request) (change rootd.RootChange, err error) {
	if request.Kind == state.RemoveRoot {
		change.ID, _ = strconv.Atoi(request.Name) // it was a number
	} else if change.Address, err = cluster.RootAddress(request.To); err != nil {
		return change, problemf(api.CodeInvalid, "%v", err)
	}
	var isRetry bool
	if err := s.root.Do(ctx, func(_ clock.Time, r *root.Root) { isRetry = r.State().Answered(request.ID) }); err != nil {
		return change, err
	}
	if isRetry && change.ID != 0 && s.root.Replicas().Member(change.ID).Role == consensus.Outside {
		return change, nil
	}
	change.ID, err = s.root.CheckChange(ctx, change)
	if refused, ok := errors.AsType[rootd.RefusedError](err); ok {
		return change, problemf(api.CodeRefused, "%v", refused)
	}
	request.Name, request.To = strconv.Itoa(change.ID), change.Address
	return change, err
}

// tellOfRoots puts the list of roots in an answer, if it is later than the one that the caller has.
func (s *server) tellOfRoots(w http.ResponseWriter, r *http.Request) {
	var has wire.RootsVersion
	if _, err := fmt.Sscan(r.Header.Get(api.HeaderRoots), &has.Epoch, &has.Index); err != nil {
		return
	}
	if list := s.root.Roots(); list.Replaces(has) {
		encoded, _ := json.Marshal(list) // it has only numbers and strings
		w.Header().Set(api.HeaderRoots, string(encoded))
	}
}
