package lab

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/verify/lab/child"
	"wattlease/internal/verify/player"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// doneGrace is how long a saved request can keep the run going to see it enforced. A floor or a move may
// never be, on a node that stays cut off. A cap or a limit needs no node's answer, so it gets twice what is promised.
func (r *run) doneGrace(do scenario.Action) time.Duration {
	grace, slowest := time.Second, r.Scenario.Machine.Slowest()
	if do == scenario.SetCap || do == scenario.SetLimit {
		grace = 10 * time.Second
	}
	return grace + slowest.Write + slowest.Settle
}

func (r *run) requestCues() (cues []cue) {
	for _, e := range r.Scenario.Events {
		if e.Do.IsRequest() && !r.missed(e.At) {
			g := r.groups[r.Scenario.Machine.ClusterFor(e.Do, e.Nodes, e.Circuit)]
			line := record.NewRequest(&r.Scenario.Machine, &e, 0)
			cues = append(cues, cue{at: e.At, awaited: true, do: func(ctx context.Context) { r.request(ctx, g, &line) }})
		}
	}
	return cues
}

// request plays one operator: it sends a change, and follows it until it is enforced.
func (r *run) request(ctx context.Context, g *group, line *record.Request) {
	letRunEnd := sync.OnceFunc(r.open.Done)
	defer letRunEnd()
	what := line.Describe(brief)
	r.note(func(h *history) { line.SentUS, h.requests = nowMicros(), append(h.requests, line) })
	saved, err := r.send(ctx, g, line)
	answered := nowMicros()
	r.note(func(h *history) {
		h.settledUS = max(h.settledUS, answered)
		answerOf(saved, err, answered).Record(line)
	})
	if err != nil {
		r.tell("%s: %s (%s)", what, line.Outcome, text.Printable(line.Error))
		return
	}
	defer time.AfterFunc(r.doneGrace(line.Do), letRunEnd).Stop()
	outcome, done := g.awaitDone(ctx, line.Do, saved.Revision)
	savedMS := (answered - line.SentUS) / 1000
	if !done {
		r.tell("%s: saved in %d ms, and %s", what, savedMS, outcome)
		return
	}
	doneUS := nowMicros()
	r.note(func(h *history) { line.DoneUS, h.settledUS = &doneUS, max(h.settledUS, doneUS) })
	r.tell("%s: saved in %d ms, %s in %d ms", what, savedMS, outcome, (doneUS-line.SentUS)/1000)
}

// awaitDone follows a saved change. The roots call one replaced as soon as its successor is
// saved, when the nodes may have obeyed neither, so the successor is followed in its place.
func (g *group) awaitDone(ctx context.Context, do scenario.Action, revision uint64) (outcome string, done bool) {
	outcome = "enforced"
	for {
		progress, err := g.client.WaitDone(ctx, revision)
		switch {
		case err != nil || progress.Lost:
			return "not seen enforced", false
		case progress.Enforced:
			return outcome, true
		case !player.Replaceable(do):
			return "replaced", false
		}
		outcome, revision = "replaced by one enforced", progress.ReplacedBy
	}
}

func answerOf(saved api.Saved, err error, atUS int64) player.Answer {
	switch {
	case err == nil:
		return player.Answer{Outcome: scenario.OK, AtUS: atUS, Revision: saved.Revision}
	case refused(err):
		return player.Answer{Outcome: scenario.Refused, AtUS: atUS, Error: err.Error()}
	default:
		return player.Answer{Outcome: scenario.Unknown, Error: err.Error()}
	}
}

// refused reports whether the roots judged a request and said no. A token that
// they did not take, say, tells nothing about the cap.
func refused(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && slices.Contains([]string{api.CodeRefused, api.CodeInvalid, api.CodeNotFound}, problem.Code)
}

// send makes the call, which the client retries under one request id.
func (r *run) send(ctx context.Context, g *group, line *record.Request) (api.Saved, error) {
	own := api.Change{Reason: child.OwnReason}
	switch line.Do {
	case scenario.SetCap:
		return g.client.SetCap(ctx, api.SetCap{Change: own, CapW: int64(*line.Cap)})
	case scenario.SetLimit:
		if r.Scenario.Machine.IsHall(*line.Circuit) {
			return g.client.SetCap(ctx, api.SetCap{Change: own, CapW: int64(*line.Limit)})
		}
		return g.client.SetLimit(ctx, api.SetLimit{Change: own, Name: *line.Circuit, LimitW: int64(*line.Limit)})
	case scenario.SetFloor:
		return g.client.SetFloor(ctx, api.SetFloor{Change: own, Nodes: *line.Nodes, FloorW: int64(*line.Floor)})
	default:
		return g.client.Move(ctx, api.Move{Change: own, Nodes: *line.Nodes, To: *line.To})
	}
}

// brief makes a name or a hostlist fit a line of progress.
func brief(s string) string { return api.Shorten(text.Printable(s), 48) }

func briefly(names []string) string { return brief(strings.Join(names, " ")) }
