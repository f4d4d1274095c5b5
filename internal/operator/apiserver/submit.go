package apiserver

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// commitWait is how long a change may take to be saved before its outcome is
// called unknown.
const commitWait = 5 * time.Second

// longList is the length, in bytes, from which an operator's hostlist is rewritten
// with ranges, so that the history can show it.
const longList = 200

type changeBody[T any] interface {
	*T
	Common() *api.Change
}

// post registers a change. fill copies what is particular to its kind.
func post[T any, P changeBody[T]](s *server, path string, kind state.Kind, summary string, who *access, fill func(P, *state.Request)) {
	op := answering[api.Saved](s, huma.Operation{
		OperationID: string(kind), Method: http.MethodPost, Path: path, MaxBodyBytes: api.MaxBody,
		Summary: summary, Description: "Roles: " + who.String() + ".",
	})
	huma.Register(s.api, op, func(ctx context.Context, in *struct{ Body T }) (*huma.StreamResponse, error) {
		body, c := P(&in.Body), callerOf(ctx)
		common := body.Common()
		request := state.Request{Kind: kind, Actor: c.Name, Reason: common.Reason, IfRevision: common.IfRevision, At: time.Now().UnixMilli()}
		fill(body, &request)
		if common.RequestID != "" {
			request.ID = requestID(c.Name, kind, body)
		}
		saved, err := s.change(ctx, who, request, common.DryRun)
		if err != nil {
			return nil, s.undone(err)
		}
		return encode(saved).response(), nil
	})
}

// requestID covers the caller and the whole body, so that an id that is reused by
// mistake cannot get "saved" for a change that was never made.
func requestID(actor string, kind state.Kind, body any) string {
	hash := sha256.New()
	_ = json.NewEncoder(hash).Encode([]any{actor, kind, body}) // package api's types always encode
	return base64.RawStdEncoding.EncodeToString(hash.Sum(nil)[:16])
}

func (s *server) change(ctx context.Context, who *access, request state.Request, dryRun bool) (api.Saved, error) {
	c := callerOf(ctx)
	if denial := who.allow(c.describe()); denial != nil {
		return api.Saved{}, s.deny(ctx, request, denial, dryRun)
	}
	if err := s.limit(who, c.Name); err != nil {
		return api.Saved{}, err
	}
	if c.Role == api.RoleScheduler {
		request.Reason = "" // or its notices could push operators' changes out of the history
	}
	names, err := check(&request)
	if err != nil {
		return api.Saved{}, err
	}
	if !request.Kind.IsNotice() && len(request.Nodes) > longList {
		request.Nodes = slices.MinFunc([]string{request.Nodes, hostlist.Compress(names)}, func(a, b string) int { return len(a) - len(b) })
	}
	if dryRun {
		return s.preview(ctx, &request, names)
	}
	result, note, err := s.submit(ctx, request)
	if err != nil {
		return api.Saved{}, err
	}
	if result.Refusal != nil {
		s.log.Warn("a change was refused", "revision", result.Revision, "actor", c.Name, "change", overview.Describe(&request), "cause", result.Refusal.Message)
		return api.Saved{}, refusalProblem(result.Refusal, result.Revision)
	}
	if !request.Kind.IsNotice() {
		s.log.Info("a change was saved", "revision", result.Revision, "actor", c.Name, "change", overview.Describe(&request), "reason", request.Reason)
	}
	return api.Saved{Revision: result.Revision, Note: note}, nil
}

// deny puts an attempt beyond the caller's role in the history, unless there is a flood of them.
func (s *server) deny(ctx context.Context, request state.Request, denial *api.Problem, dryRun bool) *api.Problem {
	if dryRun || !s.denials.Allow() {
		return denial
	}
	s.log.Warn("a change was denied", "actor", request.Actor, "change", overview.Describe(&request))
	request.ID, request.Denied, request.Jobs, request.Nodes = "", denial.Message, nil, api.Shorten(request.Nodes, 200)
	_, _, err := s.submit(ctx, request)
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.CodeUnauthorized {
		return problem
	}
	return denial // whether or not it was recorded
}

// check keeps out of the log what could be right in no state, and what would hold
// up every root's loop. It returns the request's nodes.
func check(r *state.Request) ([]string, error) {
	if (r.Kind == state.SetCap || r.Kind == state.SetFloor) && (r.Watts <= 0 || r.Watts > power.Max) {
		return nil, problemf(api.CodeInvalid, "power must be above zero and at most %v, not %d W", power.Max, r.Watts)
	}
	listed := 0
	for _, job := range r.Jobs {
		names, err := expand(job.Nodes)
		if err != nil {
			return nil, err
		}
		if listed += len(names); listed > hostlist.MaxNames {
			return nil, problemf(api.CodeInvalid, "the jobs together name over %d nodes", hostlist.MaxNames)
		}
	}
	return expand(r.Nodes)
}

func expand(nodes string) ([]string, error) {
	names, err := hostlist.Expand(nodes)
	if err != nil {
		return nil, problemf(api.CodeInvalid, "%v", err)
	}
	if len(names) > state.MaxNodes {
		return nil, problemf(api.CodeInvalid, "the hostlist names %d nodes, and a cluster has at most %d", len(names), state.MaxNodes)
	}
	return names, nil
}

func unknownOutcome() *api.Problem {
	return problemf(api.CodeUnknown, "the change may or may not be saved; send it again with the same request_id to find out")
}

// submit returns a Problem with CodeUnknown if the request may take effect, and
// any other error only if it cannot.
func (s *server) submit(ctx context.Context, request state.Request) (_ state.Result, note string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, commitWait)
	defer cancel()
	var result state.Result
	done := make(chan error, 1)
	err := s.whileLeading(ctx, func(_ clock.Time, r *root.Root) {
		if account, _ := findAccount(r.State().Accounts, callerOf(ctx).Hash); account != callerOf(ctx).Account {
			done <- badToken()
			return
		}
		note = overview.Doubt(r.State(), &request)
		r.Submit(request, func(r state.Result, err error) {
			result = r
			done <- err
		})
	})
	if err != nil {
		return state.Result{}, "", err
	}
	select {
	case err := <-done:
		if !errors.Is(err, root.ErrUnknown) {
			return result, note, err
		}
	case <-ctx.Done():
	}
	return state.Result{}, "", unknownOutcome()
}

func (s *server) preview(ctx context.Context, request *state.Request, names []string) (api.Saved, error) {
	type checked struct {
		overview.Stamp
		refusal *state.Refusal
		note    string
	}
	now, err := afterBarrier(ctx, s, func(r *root.Root) checked {
		return checked{overview.CaptureStamp(r.State()), r.State().Check(request), overview.Doubt(r.State(), request)}
	})
	if err != nil {
		return api.Saved{}, err
	}
	c := callerOf(ctx)
	if account, _ := findAccount(now.Accounts, c.Hash); account != c.Account {
		return api.Saved{}, badToken()
	}
	if now.refusal != nil {
		return api.Saved{}, refusalProblem(now.refusal, 0)
	}
	c.seen = now.Stamp
	d, err := s.settledDetail(ctx)
	if err != nil {
		return api.Saved{}, err
	}
	saved := api.Saved{Revision: now.Changed, Note: now.note}
	if !d.Complete() {
		saved.Note = cmp.Or(saved.Note, "some managers have sent no readings, so the preview takes their nodes for idle")
	}
	err = s.inTurn(ctx, func() error {
		saved.Preview = d.Preview(request, names)
		return nil
	})
	return saved, err
}
