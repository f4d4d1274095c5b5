package state

import (
	"slices"

	"wattlease/internal/base/jobid"
	"wattlease/internal/base/power"
)

// maxArrayPins is how many of the newest are kept. Nothing tells the roots that an array's last task has run.
const maxArrayPins = 100

// ArrayPin is a priority that an operator gave an array's tasks, and that those which start later get too.
type ArrayPin struct {
	jobid.Whole
	User     string // Another user's array is not this one, although Slurm may have given it the same number.
	Priority power.Priority
}

// applyPin gives a starting job the priority that an operator chose for it, if any. It replaces old, which may be nil.
func (s *State) applyPin(j, old *Job) {
	if old != nil {
		if old.Pinned {
			j.Priority, j.Pinned = old.Priority, true
		}
		return
	}
	for _, pin := range s.ArrayPins {
		if pin.User == j.Owner.User && pin.HasTask(j.Name) {
			j.Priority, j.Pinned = pin.Priority, true
		}
	}
}

// PinFor returns the pin, as yet with no priority, of a name that stands for tasks of a running array. Those tasks need not run yet.
func (s *State) PinFor(name string) (_ ArrayPin, ok bool) {
	tasks, ok := jobid.Parse(name)
	if !ok || s.jobs[name] != nil {
		return ArrayPin{}, false
	}
	running := s.JobsNamed(tasks.Number)
	if running == nil || !(jobid.Whole{Number: tasks.Number}).HasTask(running[0].Name) {
		return ArrayPin{}, false
	}
	return ArrayPin{Whole: tasks, User: running[0].Owner.User}, true
}

func (s *State) planJobPriority(name string, priority power.Priority) (func(), *Refusal) {
	jobs := s.JobsNamed(name)
	pin, isArray := s.PinFor(name)
	if jobs == nil && !isArray {
		return nil, refuse(NotFound, "no job %q is running; see `wattlease job list`", name)
	}
	return func() {
		for _, old := range jobs {
			s.amendJob(old, &Job{Name: old.Name, Title: old.Title, Owner: old.Owner, Cores: old.Cores, Number: old.Number, Priority: priority, Pinned: true, At: old.At})
		}
		if isArray {
			pin.Priority = priority
			s.dropPins(name)
			s.ArrayPins = slices.Concat(s.ArrayPins[max(0, len(s.ArrayPins)+1-maxArrayPins):], []ArrayPin{pin})
		}
	}, nil
}

// dropPins removes those of the array with that number.
func (s *State) dropPins(number string) {
	isOf := func(pin ArrayPin) bool { return pin.Number == number }
	if slices.ContainsFunc(s.ArrayPins, isOf) {
		s.ArrayPins = slices.DeleteFunc(slices.Clone(s.ArrayPins), isOf)
	}
}
