package apiserver

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/state"
)

type changeBody[T any] interface {
	*T
	Common() *api.Change
}

// post registers a change. fill copies what is particular to its kind.
func post[T any, P changeBody[T]](s *server, path string, kind state.Kind, summary string, fill func(P, *state.Request)) {
	who := accessOf[kind.Sender()]
	s.kindAt[path] = kind
	op := withSchema[api.Saved](s, huma.Operation{
		OperationID: string(kind), Method: http.MethodPost, Path: path, MaxBodyBytes: api.MaxBody,
		Summary: summary, Description: "Roles: " + who.String() + ".",
	})
	toRequest := func(ctx context.Context, body P) state.Request {
		hideTokens(reflect.ValueOf(body))
		common, actor := body.Common(), callerOf(ctx).Name
		request := state.Request{Kind: kind, Actor: actor, Token: callerOf(ctx).token(), Reason: strings.TrimSpace(common.Reason), IfRevision: common.IfRevision, At: s.root.Now().UnixMilli()}
		request.Arrived, request.Waited = request.At, callerOf(ctx).waited
		if kind.IsNotice() {
			request.At -= min(request.Waited, api.MaxWaited)
		}
		request.Taken = callerOf(ctx).began
		if session := callerOf(ctx).shown.session; session != nil {
			request.Began = session.Revision
		}
		fill(body, &request)
		return request
	}
	beforeParsing(&op, func(r *http.Request) *api.Problem {
		ctx, c := r.Context(), callerOf(r.Context())
		c.bill = bill{lane: s.laneOf(who), account: c.Name}
		late := c.readTimes(r, kind, s.root.Now())
		problem := s.permit(ctx, who, c.describe())
		if problem == nil {
			return cmp.Or(s.screenBody(r, who, kind), late)
		}
		if problem.Code != api.CodeForbidden || !s.denials.admit(c.Name) {
			return problem
		}
		if body := P(readSmall[T](r)); body != nil && !body.Common().DryRun {
			return s.deny(ctx, toRequest(ctx, body), problem)
		}
		s.denials.writeCall(c.Name, path)
		return problem
	})
	huma.Register(s.api, op, func(ctx context.Context, in *struct{ Body T }) (*huma.StreamResponse, error) {
		if late := callerOf(ctx).checkTransit(s.root.Now()); late != nil {
			return nil, late
		}
		body := P(&in.Body)
		if checked, ok := any(body).(interface{ Check() error }); ok && checked.Check() != nil {
			return nil, problemf(api.CodeInvalid, "%v", checked.Check())
		}
		request := toRequest(ctx, body)
		if body.Common().RequestID != "" {
			var err error
			if request.ID, err = requestID(request.Actor, kind, body); err != nil {
				return nil, problemf(api.CodeInvalid, "%v", err)
			}
		}
		saved, err := s.changeAs(ctx, body, request)
		if err != nil {
			return nil, s.undone(err)
		}
		if list, isList := any(body).(*api.ReconcileJobs); isList && !callerOf(ctx).allRegistered {
			_ = s.noteUnregistered(ctx, list.Jobs, &saved) // the list is saved even if the note cannot be made
		}
		return encode(saved).response(), nil
	})
}

// requestID covers the caller and the whole body, so that an id that is reused by
// mistake cannot get "saved" for a change that was never made.
func requestID(actor string, kind state.Kind, body any) (string, error) {
	hash := sha256.New()
	err := json.NewEncoder(hash).Encode([]any{actor, kind, body})
	return base64.RawStdEncoding.EncodeToString(hash.Sum(nil)[:16]), err
}

// changeAs works out first what a body has left to the cluster's present state.
func (s *server) changeAs(ctx context.Context, body interface{ Common() *api.Change }, request state.Request) (saved api.Saved, err error) {
	note := ""
	if limit, ok := body.(interface{ Terms() *api.LimitTerms }); ok && limit.Terms().IsShare() {
		note, err = s.takeShare(ctx, limit.Terms(), &request)
	}
	if err = cmp.Or(err, s.moveEndsWithHours(ctx, &request), s.replaceCircuitNames(ctx, &request)); err == nil {
		saved, err = s.change(ctx, request, body.Common().DryRun)
	} else {
		saved, err = s.saveRefusal(ctx, request, body.Common().DryRun, err)
	}
	if err == nil && request.Kind == state.SetRamp && request.Ramp != 0 {
		note = s.costOfRamp(ctx, &request)
	}
	saved.Note = overview.JoinNotes(saved.Note, note)
	return saved, err
}

// saveRefusal takes an error from before the log. If the cluster's present state caused it, the request goes into
// the log as refused. So its retry is refused too, and if it is itself a retry it gets the first try's result.
func (s *server) saveRefusal(ctx context.Context, request state.Request, dryRun bool, err error) (api.Saved, error) {
	problem, ok := errors.AsType[*api.Problem](err)
	if !ok || dryRun || request.ID == "" {
		return api.Saved{}, err
	}
	code, byState := map[string]state.Code{api.CodeRefused: state.NotNow, api.CodeNotFound: state.NotFound}[problem.Code]
	if !byState {
		return api.Saved{}, err
	}
	request.Refused = &state.Refusal{Code: code, Message: problem.Message}
	return s.changeState(ctx, request, false)
}

func (s *server) change(ctx context.Context, request state.Request, dryRun bool) (api.Saved, error) {
	if request.Kind == state.AddRoot || request.Kind == state.RemoveRoot {
		return s.changeRoots(ctx, request, dryRun)
	}
	saved, err := s.changeState(ctx, request, dryRun)
	if err != nil && callerOf(ctx).partlySaved { // any other answer would say that nothing was changed
		err = unknownOutcome()
	}
	return saved, err
}

func (s *server) changeState(ctx context.Context, request state.Request, dryRun bool) (api.Saved, error) {
	c := callerOf(ctx)
	if c.Role == api.RoleScheduler || c.Role == api.RoleMeter {
		request.Reason = "" // or its notices could push operators' changes out of the history
	}
	if err := checkWatts(&request); err != nil {
		return api.Saved{}, err
	}
	named, err := s.shortenLists(ctx, &request)
	if err != nil {
		return api.Saved{}, err
	}
	if err := s.addTypes(ctx, &request); err != nil {
		return api.Saved{}, err
	}
	if !dryRun {
		if named, err = s.abridge(ctx, &request, named); err != nil {
			return api.Saved{}, err
		}
	}
	q, err := s.enqueue(ctx, request, named)
	if err != nil {
		return api.Saved{}, err
	}
	if dryRun {
		return s.preview(ctx, q)
	}
	submit := s.submit
	if q.first {
		submit = s.submitFirst
	}
	result, note, err := submit(ctx, q)
	if err != nil {
		return api.Saved{}, err
	}
	if result.Refusal != nil {
		if request.Kind.IsNotice() || q.reading { // the others are logged from the history
			s.changes.write(&request, result)
		}
		return api.Saved{}, s.refused(ctx, &request, result.Refusal, result.Revision)
	}
	if request.Kind.Rewires() {
		_, _ = s.applied.fresh(ctx) // so that the caller's next change knows the circuits' names; this one is saved either way
	}
	saved := api.Saved{Revision: result.Revision, Note: note}
	if request.Kind == state.RotateKey {
		saved.Key = s.root.NodeKey(request.Nodes, cmp.Or(result.Serial, result.Revision)).Text()
	}
	return saved, nil
}

// deny puts an attempt beyond the caller's role in the history.
func (s *server) deny(ctx context.Context, request state.Request, denial *api.Problem) *api.Problem {
	s.log.Warn("a change was denied", "actor", request.Actor, "change", overview.Describe(&request))
	request.ID, request.Denied, request.Jobs, request.Nodes = "", denial.Message, nil, api.Shorten(request.Nodes, 200)
	request.Notes = state.ListNotes{}
	_, _, err := s.submit(ctx, &queued{Request: request, work: changeWork, queue: s.laneOf(operators).queue})
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.CodeUnauthorized {
		return problem
	}
	return denial // whether or not it was recorded
}

// checkWatts keeps out of the log what could be right in no state.
func checkWatts(r *state.Request) error {
	if r.Kind.HasWatts() && r.Refused == nil && (r.Watts <= 0 || r.Watts > power.Max) {
		return problemf(api.CodeInvalid, "power must be above zero and at most %v, not %d W", power.Max, r.Watts)
	}
	return nil
}
