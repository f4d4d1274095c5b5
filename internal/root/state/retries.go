package state

import "slices"

// mayHaveForgotten reports whether r is a retry whose first try is older than all results of its kind that are still kept.
// Applied again, it could start a job that has ended since, or undo a lowering.
func (s *State) mayHaveForgotten(r *Request) bool {
	if r.ID == "" || r.Waited == 0 || r.Arrived == 0 {
		return false
	}
	// A result that is dated after the request is from before the clocks were set back, and says nothing.
	cameSince := func(oldest Result) bool { return r.Arrived-r.Waited <= oldest.Arrived && oldest.Arrived <= r.Arrived }
	switch {
	case r.Kind.IsNotice():
		return len(s.notices) >= maxNotices && cameSince(s.notices[0].Result)
	case r.Kind == SetLoad && len(s.readings) >= maxReadings && cameSince(s.readings[0].Result):
		return true
	case s.refused.mayBeFull() && cameSince(s.History[slices.IndexFunc(s.History, (*Change).isRefusal)].Result):
		return true
	}
	return s.Dropped != 0 && len(s.History) > 0 && cameSince(s.History[0].Result)
}

// mayBeFull reports whether entries may have been dropped to make room. None takes a tenth of the bytes.
func (sh share) mayBeFull() bool { return sh.plus(1, share{1, maxHistoryText / 10}).tooLarge() }

// forgottenRetry has no revision, which tells a client that it says nothing of the first try.
func forgottenRetry() Result {
	return Result{Refusal: refuse(Conflict, "this retry is so late that the roots no longer know whether its first try was saved; "+
		"look at the cluster, and send a new request if the change is still wanted")}
}
