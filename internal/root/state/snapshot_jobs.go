package state

var jobSection = section{(*State).storeRunningJobs, (*State).restoreRunningJobs}

func (s *State) storeRunningJobs(img *image) {
	img.Jobs = make([]Job, 0, len(s.jobs))
	for _, j := range s.jobsByName() {
		img.Jobs = append(img.Jobs, *j)
	}
	places := make(map[string]int, len(img.Jobs))
	for i, j := range img.Jobs {
		places[j.Name] = i
	}
	if img.Columns != nil {
		img.Columns.Jobs = storeJobRuns(s.members, places)
	}
	for i := range img.Nodes {
		if n := &img.Nodes[i]; n.Job != nil {
			n.JobName = n.Job.Name
		}
	}
	img.storeSharing(places)
}

func (s *State) restoreRunningJobs(img *image) error {
	for _, j := range img.Jobs {
		s.putJob(&j)
	}
	restore := s.restoreJobs
	if img.Columns != nil {
		restore = s.restoreJobRuns
	}
	err := restore(img)
	s.jobChanges = JobChanges{}
	return err
}
