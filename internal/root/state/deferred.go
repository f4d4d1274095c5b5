package state

import (
	"slices"

	"wattlease/internal/base/power"
)

// So many jobs may be deferred, and together they may name each node that often. Any other is found by the next list, and its time until then is not billed.
const maxDeferred, deferredPerNode = 1000, 8

// endedBehind stands for no date: the job was still behind another when its end notice came.
const endedBehind = 1

// deferredJob gets nodes at a moment for which Slurm runs no hook: when some that were off come on, or when the job
// that it was suspended for ends. Until the next list they would be served at the wrong priority, and billed to nobody.
type deferredJob struct {
	Line   ListedJob
	Range  power.JobRange `cbor:",omitzero"`
	Shares []Share        `cbor:",omitempty" format:"6"`
	Size   int            // registered nodes that the line names
	Behind string         `cbor:",omitempty"` // a job on those nodes, if this one is suspended
	Since  uint64         // revision
	Ran    int64          `cbor:",omitempty"` // as in the ListNotes of the list that deferred it
	Epoch  uint64         `cbor:",omitempty"` // that list's

	// A job that was suspended by hand, or is behind no other, gets no nodes until a list has it run.
	Held  int64 `cbor:",omitempty"` // the date of the last list that had it so, or endedBehind
	Ended int64 `cbor:",omitempty"` // the date of an end notice since then
}

// deferJobs adds to the deferred jobs, as far as there is room.
func (s *State) deferJobs(more ...deferredJob) {
	if len(more) == 0 {
		return
	}
	deferred, room := slices.Clone(s.Runs.Deferred), deferredPerNode*(len(s.nodes)+len(s.off))
	for _, d := range deferred {
		room -= d.Size
	}
	for _, d := range more {
		if d.Size <= room && len(deferred) < maxDeferred {
			d.Since, room = s.Revision, room-d.Size
			deferred = append(deferred, d)
		}
	}
	s.Runs.Deferred = deferred
}

// takeDeferred removes the chosen jobs, and returns them.
func (s *State) takeDeferred(chosen func(deferredJob) bool) (taken []deferredJob) {
	if !slices.ContainsFunc(s.Runs.Deferred, chosen) {
		return nil
	}
	var kept []deferredJob
	for _, d := range s.Runs.Deferred {
		if chosen(d) {
			taken = append(taken, d)
		} else {
			kept = append(kept, d)
		}
	}
	s.Runs.Deferred = kept
	return taken
}

func (s *State) deferredNames() map[string]bool {
	names := map[string]bool{}
	for _, d := range s.Runs.Deferred {
		names[d.Line.Name] = true
	}
	return names
}

func (s *State) forgetDeferred(name string) {
	s.takeDeferred(func(d deferredJob) bool { return d.Line.Name == name })
}

// wakeJobs gives the nodes that have come on to the jobs that named them while they were off.
func (s *State) wakeJobs() {
	var asleep []deferredJob
	for _, d := range s.takeDeferred(func(d deferredJob) bool { return d.Behind == "" && d.Held == 0 }) {
		find := finder{state: s}
		places, _ := find.places(d.Line.Nodes) // it was read before
		if old := s.jobs[d.Line.Name]; old == nil || len(places) > old.Size() {
			s.startDeferred(d, places)
		}
		if find.off > 0 {
			asleep = append(asleep, d)
		}
	}
	s.deferJobs(asleep...)
}

// suspendJobs defers those that wait behind another job. It gives the rest, with their nodes' places, to free.
func (s *State) suspendJobs(suspended []deferredJob, free func(deferredJob, []int)) {
	var behind []deferredJob
	var freeing []func() // afterwards, since two that shared a node are not behind each other
	for _, d := range suspended {
		find := finder{state: s}
		places, _ := find.places(d.Line.Nodes) // it was read before
		if i := slices.IndexFunc(places, func(place int) bool { return s.seats[place].Job() != nil }); i >= 0 {
			d.Behind, d.Size = s.ordered[places[i]].Job().Name, len(places)
			behind = append(behind, d)
		} else {
			freeing = append(freeing, func() { free(d, places) })
		}
	}
	for _, f := range freeing {
		f()
	}
	s.deferJobs(behind...)
}

// noteEnd follows a job's end notice. Slurm resumes the jobs that it had suspended for that one.
func (s *State) noteEnd(name string) {
	s.jobChanges.Noticed = true
	s.endJob(name)
	s.endDeferred(name)
	s.suspendJobs(s.takeDeferred(func(d deferredJob) bool { return d.Behind == name }), s.startDeferred)
}

func (s *State) startDeferred(d deferredJob, places []int) {
	if len(places) > 0 && s.checkJobCount(len(s.jobs)+1) == nil {
		s.startJob(s.jobOf(d.Line, d.Range, d.Shares, places, s.jobChanges.At, d.Ran, true), s.Revision)
	}
}

// holdJobs defers the jobs that a list has as suspended until further notice.
func (s *State) holdJobs(held []deferredJob) {
	for i := range held {
		held[i].Held = max(s.jobChanges.At, 1)
	}
	s.deferJobs(held...)
}

// endDeferred follows a job's end notice. That of a suspended job is kept for the next list, which tells whether it had been resumed or was cancelled.
func (s *State) endDeferred(name string) {
	for _, d := range s.takeDeferred(func(d deferredJob) bool { return d.Line.Name == name }) {
		if d.Held != 0 || d.Behind != "" && d.Ran != 0 {
			d.Behind, d.Held, d.Ended = "", max(d.Held, endedBehind), s.jobChanges.At
			s.deferJobs(d)
		}
	}
}
