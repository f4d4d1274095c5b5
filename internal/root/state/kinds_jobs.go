package state

// The kinds of request about jobs.
const (
	StartJob      Kind = "start_job"      // Name, Title, Owner, Nodes, Priority, Ranges
	EndJob        Kind = "end_job"        // Name
	ClearJob      Kind = "clear_job"      // Name; the job did not end just now, but at some earlier time
	ReconcileJobs Kind = "reconcile_jobs" // Jobs, Ranges, Notes, AsOf
	DateRuns      Kind = "date_runs"      // Jobs, Notes

	SetJobPriority Kind = "set_job_priority" // Name, Priority
	SetJobRange    Kind = "set_job_range"    // Name, NewRange
)

var jobKinds = kindTable{
	StartJob:       {plan: (*State).planStartJob},
	EndJob:         {plan: (*State).planEndJob},
	ClearJob:       {plan: (*State).planEndJob, format: Format6},
	ReconcileJobs:  {plan: (*State).planReconcile},
	DateRuns:       {plan: (*State).planDateRuns, format: Format4},
	SetJobRange:    {plan: (*State).planJobRange, format: Format4},
	SetJobPriority: {plan: func(s *State, r *Request) (func(), *Refusal) { return s.planJobPriority(r.Name, r.Priority) }},
}

// EndsJob reports whether the kind says that one job is over.
func (k Kind) EndsJob() bool { return k == EndJob || k == ClearJob }

func (s *State) planEndJob(r *Request) (func(), *Refusal) { return func() { s.noteEnd(r.Name) }, nil }
