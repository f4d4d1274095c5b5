package state

import "fmt"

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
		if n := &img.Nodes[i]; n.Job() != nil {
			n.JobName = n.Job().Name
		}
	}
	img.storeSharing(places)
}

func (s *State) restoreRunningJobs(img *image) error {
	for _, j := range img.Jobs {
		s.seating.Put(&j)
	}
	restore := s.restoreJobs
	if img.Columns != nil {
		restore = s.restoreJobRuns
	}
	err := restore(img)
	s.jobChanges = JobChanges{}
	return err
}

// storeSharing names the jobs of shared nodes by their places in the image.
func (img *image) storeSharing(places map[string]int) {
	for i := range img.Nodes {
		stored := &img.Nodes[i]
		stored.Sharing = nil
		for _, j := range stored.Node.Sharing() {
			stored.Sharing = append(stored.Sharing, places[j.Name])
		}
	}
}

// restoreJobs is called once the image's nodes and jobs are in the state.
func (s *State) restoreJobs(img *image) error {
	for _, stored := range img.Nodes {
		jobs, found := s.jobsAt(img, stored.Sharing)
		if !found {
			return fmt.Errorf("the snapshot lacks a job of node %q", stored.Name)
		}
		if j := s.jobs[stored.JobName]; jobs == nil && j != nil {
			jobs = []*Job{j}
		}
		s.editJobs().Restore(s.nodes[stored.Name].seat, jobs)
	}
	return nil
}

func (s *State) jobsAt(img *image, places []int) (jobs []*Job, found bool) {
	for _, place := range places {
		if place < 0 || place >= len(img.Jobs) {
			return nil, false
		}
		jobs = append(jobs, s.jobs[img.Jobs[place].Name])
	}
	return jobs, true
}
