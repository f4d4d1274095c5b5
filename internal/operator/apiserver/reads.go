package apiserver

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
)

type none = struct{}

// noteDenial logs a read that is beyond the caller's role, and returns the problem, which may be nil.
func (s *server) noteDenial(actor, path string, problem *api.Problem) *api.Problem {
	if problem != nil && problem.Code == api.CodeForbidden && s.deniedReads.admit(actor) {
		s.deniedReads.writeCall(actor, path)
	}
	return problem
}

// registerRead describes a GET, and checks its caller before it is answered.
func registerRead[In, Out any](s *server, op huma.Operation, who *access, read func(context.Context, *In) (*answer[Out], error)) {
	op.Method, op.Description = http.MethodGet, "Roles: "+who.String()+"."
	beforeParsing(&op, func(r *http.Request) *api.Problem {
		c := callerOf(r.Context())
		return s.noteDenial(c.Name, op.Path, s.permit(r.Context(), who, c.describe()))
	})
	huma.Register(s.api, op, func(ctx context.Context, in *In) (*huma.StreamResponse, error) {
		if problem := s.refuseAtSite(op.Path); problem != nil {
			return nil, problem
		}
		a, err := read(ctx, in)
		if err != nil {
			return nil, s.noteDenial(callerOf(ctx).Name, op.Path, s.undone(err))
		}
		if problem := holdMemory(ctx, cap(a.plain)); problem != nil {
			return nil, problem
		}
		return a.response(), nil
	})
}

// get registers /v1/NAME.
func get[In, Out any](s *server, name, summary string, who *access, read func(context.Context, *In) (*answer[Out], error)) {
	registerRead(s, withSchema[Out](s, huma.Operation{OperationID: "get_" + name, Path: "/v1/" + name, Summary: summary}), who, read)
}

// fromDetail is a read whose answer all callers of one capture share.
func fromDetail[Out any](s *server, pick func(*detail) *answer[Out]) func(context.Context, *none) (*answer[Out], error) {
	return func(ctx context.Context, _ *none) (*answer[Out], error) {
		d, err := s.detail(ctx)
		if err != nil {
			return nil, err
		}
		return pick(d), nil
	}
}

// buildAnswer builds an answer for one caller, from a detailed capture.
func buildAnswer[Out any](ctx context.Context, s *server, build func(*detail) (Out, error)) (a *answer[Out], _ error) {
	err := s.withDetail(ctx, func(d *detail) error {
		value, err := build(d)
		a = encode(value).ready()
		return err
	})
	return a, err
}

func (s *server) registerReads() {
	get(s, "status", "The whole cluster", readers, s.status)
	get(s, "series", "Cap, settings and draw, twice a second, for the last 10 minutes", readers, s.series.since)
	get(s, "nodes", "Nodes with their readings", nodeReaders, s.nodes)
	get(s, "nodes/table", "All nodes with their readings, in columns", nodeReaders, s.nodeTable)
	getOrOwn(s, "why", "What limits a node, a job, an enclave or a circuit now, or what limited a job that has ended", jobReaders, s.why, s.ownWhy)
	get(s, "history", "Operators' requests, refusals included, and elections, takeovers and mass falls to the floor; the newest first", readers, s.history)
	get(s, "enclaves", "The enclaves", readers, fromDetail(s, func(d *detail) *answer[[]api.Enclave] { return d.enclaves() }))
	get(s, "circuits", "The circuits, as a tree", readers, s.circuits)
	get(s, "floors", "The nodes, grouped by floor", readers, fromDetail(s, func(d *detail) *answer[[]api.Floor] { return d.floors() }))
	get(s, "readings", "Every node's reading, compactly", readers, fromDetail(s, func(d *detail) *answer[api.Readings] { return d.readings() }))
	getOrOwn(s, "jobs", "The announced jobs, the most throttled first", jobReaders, s.jobs, s.ownJobs)
	getOrOwn(s, "job", "What a job has got, while it runs or afterwards", readers, s.job, s.ownJob)
	getOrOwn(s, "runs", "Finds jobs that run or have ended", readers, s.findRuns, s.ownRuns)
	getOrOwn(s, "usage", "The energy of ended jobs, by account, user or partition, and the machine's", readers, s.usage, s.ownUsage)
	get(s, "power", "The machine's draw and ceiling, by the minute or in longer steps, for the last 13 months", readers, s.power)
	get(s, "draw", "The nodes' draw in each of the last seconds, for a meter's reader", drawReaders, s.draw)
	get(s, "limit", "How the draw stood to named limits, also after their ends; for a grid token, only its own", limitReaders, s.limitPeriods)
	get(s, "cap", "The cap", readers, func(ctx context.Context, _ *none) (*answer[api.Cap], error) {
		seen, err := s.withDepartures(ctx, *callerOf(ctx).seen)
		return encode(seen.DescribeCap()), err
	})
	get(s, "limits", "Named limits, other loads and the ramp; for a grid token, only its own limits", limitReaders, s.limits)
	get(s, "whoami", "The caller's account", anyone, func(ctx context.Context, _ *none) (*answer[api.Account], error) {
		return encode(callerOf(ctx).describe()), nil
	})
	get(s, "tokens", "The accounts", admins, func(ctx context.Context, _ *none) (*answer[[]api.Account], error) {
		var accounts []api.Account
		for _, a := range callerOf(ctx).seen.Accounts {
			accounts = append(accounts, overview.DescribeAccount(a))
		}
		return encode(accounts), nil
	})
	registerRead(s, withSchema[api.Progress](s, huma.Operation{
		OperationID: "get_progress", Path: "/v1/revisions/{revision}", Summary: "Whether a saved change is enforced; with wait_ms, held until it is, or has been replaced or forgotten",
	}), staff, s.progress)
	registerRead(s, huma.Operation{OperationID: "get_backup", Path: "/v1/backup", Summary: "The saved state and the records of jobs, as a file for `wattlease restore`"}, admins, s.backup)
}

func (s *server) status(ctx context.Context, _ *none) (*answer[api.Status], error) {
	summary, err := s.summary(ctx)
	if err != nil {
		return nil, err
	}
	return summary.status(), nil
}

func (s *server) nodes(ctx context.Context, in *struct {
	Nodes string `query:"nodes" doc:"A hostlist of nodes or circuits; all nodes by default"`
	State string `query:"state" enum:"ok,throttled,departing,silent,off,removed,unknown,quarantined,testing" doc:"Only nodes in this state, or with this doubt"`
}) (*answer[[]api.Node], error) {
	list, err := s.nodesOf(ctx, in.Nodes, true)
	if err != nil {
		return nil, err
	}
	return buildAnswer(ctx, s, func(d *detail) ([]api.Node, error) {
		names, err := expand(list)
		if err != nil {
			return nil, err
		}
		nodes, unknown := d.Nodes(names, in.State)
		if unknown != "" {
			return nil, problemf(api.CodeNotFound, "node %s is not registered", unknown)
		}
		return nodes, nil
	})
}

type whyQuery struct {
	Subject string `query:"subject" required:"true" maxLength:"4096" doc:"The first that fits of: a node's name, a job's id, an enclave's or a circuit's name, a hostlist, a job's name"`
	Kind    string `query:"kind" enum:"node,job,enclave,circuit,nodes" doc:"Which of those the subject is, where names clash"`
}

func (s *server) why(ctx context.Context, in *whyQuery) (*answer[api.Why], error) {
	var unknown error
	var why api.Why
	a, err := buildAnswer(ctx, s, func(d *detail) (api.Why, error) {
		why, unknown = d.Why(in.Subject, in.Kind)
		return why, nil
	})
	byJobsName := why.Subject != in.Subject // the id of a job that has ended comes before that
	if err != nil || unknown == nil && !byJobsName {
		return a, err
	}
	if in.Kind == "" || in.Kind == "job" {
		job, err := s.findJob(ctx, in.Subject)
		if err == nil && !job.Running {
			return encode(overview.WhyEnded(job)), nil
		}
		if problem, failed := errors.AsType[*api.Problem](err); failed && problem.Code != api.CodeNotFound {
			return nil, problem // it may be a job whose record is out of reach
		}
		if parts := s.nameParts(ctx, in.Subject); parts != nil && unknown != nil {
			return nil, parts
		}
	}
	if unknown != nil {
		return nil, problemf(api.CodeNotFound, "%v", unknown)
	}
	return a, nil
}

func (s *server) circuits(ctx context.Context, in *struct {
	Name string `query:"name" maxLength:"63" doc:"Only this circuit and those inside it"`
}) (a *answer[api.Circuits], _ error) {
	err := s.withDetail(ctx, func(d *detail) error {
		if in.Name == "" {
			a = d.circuits().ready()
			return nil
		}
		circuits, found := d.Circuits(in.Name)
		if !found {
			return noSuchCircuit(in.Name)
		}
		a = encode(circuits).ready()
		return nil
	})
	return a, err
}

func (s *server) jobs(ctx context.Context, _ *none) (a *answer[api.Jobs], _ error) {
	err := s.withDetail(ctx, func(d *detail) error {
		a = d.jobs().ready()
		return nil
	})
	return a, err
}

// progress needs no barrier after the caller's first: a change that any applied
// state shows as enforced or replaced never waits again. It looks less often the longer it has waited.
func (s *server) progress(ctx context.Context, in *struct {
	Revision uint64 `path:"revision"`
	Wait
}) (*answer[api.Progress], error) {
	seen := callerOf(ctx).seen
	if !seen.Saved(in.Revision) {
		return nil, problemf(api.CodeNotFound, "no change was saved at revision %d", in.Revision)
	}
	waiting, cancel := in.bound(ctx)
	defer cancel()
	for began := time.Now(); !seen.Progress(in.Revision).Done(); {
		time.Sleep(min(time.Since(began)/20, 100*time.Millisecond))
		if waiting.Err() != nil || !s.root.Replicas().Leading {
			return s.waitingFor(ctx, in.Revision)
		}
		applied, err := s.applied.fresh(ctx)
		if err != nil {
			return nil, err
		}
		seen = applied
	}
	return s.outcome(ctx, seen, in.Revision)
}

func (s *server) waitingFor(ctx context.Context, revision uint64) (*answer[api.Progress], error) {
	var progress api.Progress
	var stamp overview.Stamp
	err := s.inTurn(ctx, func() error {
		var nodes []string
		err := s.whileLeading(ctx, func(now clock.Time, r *root.Root) {
			stamp, nodes = overview.CaptureStamp(r.State()), overview.CaptureAwaited(now, r, revision)
		})
		if err != nil {
			return err
		}
		progress = stamp.Progress(revision)
		if !progress.Done() {
			progress.WaitingFor = hostlist.Compress(nodes)
		}
		return nil
	})
	if err == nil && progress.Done() {
		return s.outcome(ctx, &stamp, revision)
	}
	return encode(progress), err
}
