package apiserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

var statusOf = map[string]int{
	api.CodeInvalid:      http.StatusBadRequest,
	api.CodeUnauthorized: http.StatusUnauthorized,
	api.CodeForbidden:    http.StatusForbidden,
	api.CodeNotFound:     http.StatusNotFound,
	api.CodeRefused:      http.StatusConflict,
	api.CodeRateLimited:  http.StatusTooManyRequests,
	api.CodeLate:         http.StatusPreconditionFailed,
	api.CodeNotLeader:    http.StatusServiceUnavailable,
	api.CodeUnknown:      http.StatusGatewayTimeout,
}

func init() {
	huma.NewError = validationProblem // huma's one way to choose the body of its own errors
}

func problemf(code, format string, args ...any) *api.Problem {
	return &api.Problem{Status: statusOf[code], Code: code, Message: fmt.Sprintf(format, args...)}
}

// validationProblem leaves out the offending values, which may be megabytes long.
func validationProblem(status int, message string, causes ...error) huma.StatusError {
	const shown = 5
	if status >= http.StatusInternalServerError {
		return problemf(api.CodeUnknown, "%s", message)
	}
	var faults []string
	for _, cause := range causes[:min(shown, len(causes))] {
		if detail, ok := errors.AsType[*huma.ErrorDetail](cause); ok {
			faults = append(faults, api.Shorten(strings.TrimPrefix(detail.Location, "body.")+": "+detail.Message, 200))
		}
	}
	if len(faults) > 0 {
		message = strings.Join(faults, "; ")
	}
	return problemf(api.CodeInvalid, "%s", message)
}

// refused words a refusal that was saved at a revision, or that of a dry run. If another change came first, it tells a caller who
// may read the history whose and what that was.
func (s *server) refused(ctx context.Context, r *state.Request, refusal *state.Refusal, revision uint64) *api.Problem {
	problem := refusalProblem(refusal, revision)
	if excess := overview.FloorsAbove(r, refusal); excess > 0 {
		s.adviseSwitchingOff(ctx, problem, excess)
	}
	if refusal.Code != state.Conflict || r.IfRevision == 0 || !readers.allow(callerOf(ctx).Role) {
		return problem
	}
	now, err := s.applied.fresh(ctx)
	if err != nil {
		return problem
	}
	if last, found := now.LastChange(r.IfRevision, revision); found {
		problem.Message = fmt.Sprintf("revision %d changed the cluster after revision %d: %s asked to %s", last.Revision, r.IfRevision, last.Actor, last.Summary)
		if last.Reason != "" {
			problem.Message += fmt.Sprintf(", because %q", last.Reason)
		}
		problem.Message += "; check the history and try again"
	}
	return problem
}

// adviseSwitchingOff says which nodes would free so many watts of floors. It leaves the refusal as it is if it cannot find out.
func (s *server) adviseSwitchingOff(ctx context.Context, problem *api.Problem, excess power.Watts) {
	c := callerOf(ctx)
	seen, err := s.confirmed.fresh(ctx)
	if err != nil {
		return
	}
	c.seen = seen
	_ = s.withDetail(ctx, func(d *detail) error {
		d.AdviseSwitchingOff(problem, excess, nodeReaders.allow(c.Role))
		return nil
	})
}

func refusalProblem(refusal *state.Refusal, revision uint64) *api.Problem {
	code := api.CodeRefused
	switch refusal.Code {
	case state.Invalid:
		code = api.CodeInvalid
	case state.Denied: // a wrong role never gets this far, so the token has been revoked
		code = api.CodeUnauthorized
	case state.NotOwner:
		code = api.CodeForbidden
	case state.NotFound:
		code = api.CodeNotFound
	}
	problem := problemf(code, "%s", refusal.Message)
	problem.Revision, problem.Cause, problem.LowestCapW = revision, string(refusal.Code), int64(refusal.LowestCap)
	problem.Circuit, problem.LowestLimitW = refusal.Circuit, int64(refusal.LowestLimit)
	problem.Heard, problem.SwitchedOn = refusal.Heard, refusal.SwitchedOn
	return problem
}

// undone words an error after which nothing was done.
func (s *server) undone(err error) *api.Problem {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return problem
	}
	if errors.Is(err, root.ErrBusy) || errors.Is(err, root.ErrCramped) || errors.Is(err, root.ErrListening) || errors.Is(err, root.ErrNoTime) {
		return problemf(api.CodeRateLimited, "%v; try again", err)
	}
	status := s.root.Replicas()
	if errors.Is(err, context.DeadlineExceeded) && status.Leading {
		return problemf(api.CodeRateLimited, "root %d was too busy to answer in time; try again", status.ID)
	}
	problem := problemf(api.CodeNotLeader, "root %d knows no leader that a majority follows", status.ID)
	if status.Waiting != "" {
		problem.Message = fmt.Sprintf("root %d is not ready: %s", status.ID, status.Waiting)
	} else if status.Leader != 0 && status.Leader != status.ID {
		problem.Message = fmt.Sprintf("root %d does not lead; root %d does", status.ID, status.Leader)
	}
	problem.Roots = s.roots(status)
	return problem
}

func writeProblem(w http.ResponseWriter, problem *api.Problem) {
	w.Header().Set("Content-Type", "application/json")
	if problem.Code == api.CodeUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	w.WriteHeader(problem.Status)
	_ = json.NewEncoder(w).Encode(problem) // the caller has gone
}
