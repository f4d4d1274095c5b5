package state

// The kinds of request about jobs.
const (
	StartJob      Kind = "start_job"      // Name, Title, Owner, Nodes, Priority, Ranges, Shares, Resize
	EndJob        Kind = "end_job"        // Name
	ClearJob      Kind = "clear_job"      // Name; the job did not end just now, but at some earlier time
	ReconcileJobs Kind = "reconcile_jobs" // Jobs, Ranges, Shares, Notes, AsOf
	DateRuns      Kind = "date_runs"      // Jobs, Notes

	SetJobPriority Kind = "set_job_priority" // Name, Priority
	SetJobRange    Kind = "set_job_range"    // Name, NewRange
)

func jobKinds() kindTable {
	return kindTable{
		StartJob: {
			terms: terms{Schedulers, atCluster, routine, unbounded, bySensors, namedNodes},
			plan:  (*State).planStartJob, bounds: boundsJob, visits: visitsJob,
		},
		EndJob: {
			terms: terms{Schedulers, atCluster, routine, unbounded, bySensors, namedNodes},
			plan:  (*State).planEndJob, bounds: boundsNothing, visits: visitsJob,
		},
		ClearJob: {
			terms: terms{Schedulers, atCluster, routine, unbounded, bySensors, namedNodes}, format: Format6,
			plan: (*State).planEndJob, bounds: boundsNothing, visits: visitsJob,
		},
		ReconcileJobs: {
			terms: terms{Schedulers, atCluster, routine, unbounded, bySensors, everyNode},
			plan:  (*State).planReconcile, bounds: boundsNothing, visits: visitsUnlisted,
		},
		DateRuns: {
			terms: terms{Schedulers, atCluster, routine, unbounded, bySensors, everyNode}, format: Format4,
			plan: (*State).planDateRuns, bounds: boundsNothing,
		},
		SetJobRange: {
			terms: terms{Operators, atCluster, routine, unbounded, bySensors, everyNode}, format: Format4,
			plan: (*State).planJobRange, bounds: boundsJob,
		},
		SetJobPriority: {
			terms:  terms{Operators, atCluster, routine, unbounded, bySensors, everyNode},
			plan:   func(s *State, r *Request) (func(), *Refusal) { return s.planJobPriority(r.Name, r.Priority) },
			bounds: boundsNothing, was: wasPriority, visits: visitsParts,
		},
	}
}

// EndsJob reports whether the kind says that one job is over.
func (k Kind) EndsJob() bool { return k == EndJob || k == ClearJob }

func (s *State) planEndJob(r *Request) (func(), *Refusal) { return func() { s.noteEnd(r.Name) }, nil }
