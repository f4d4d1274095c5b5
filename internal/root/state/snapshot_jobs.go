package state

import (
	"cmp"
	"slices"
)

var jobSection = section{(*State).storeRunningJobs, (*State).restoreRunningJobs}

func (s *State) storeRunningJobs(img *image) {
	img.Jobs = make([]Job, 0, len(s.jobs))
	for _, j := range s.jobs {
		img.Jobs = append(img.Jobs, *j)
	}
	slices.SortFunc(img.Jobs, func(a, b Job) int { return cmp.Compare(a.Name, b.Name) })
	for i := range img.Nodes {
		if n := &img.Nodes[i]; n.Job != nil {
			n.JobName = n.Job.Name
		}
	}
	img.storeSharing()
}

func (s *State) restoreRunningJobs(img *image) error {
	for _, j := range img.Jobs {
		s.putJob(&j)
	}
	err := s.restoreJobs(img)
	s.jobChanges = JobChanges{}
	return err
}
