package regroup

import "slices"

// keepCount makes one merge or one split if the number of enclaves is more
// than a quarter away from its aim. Inside that band nothing is moved.
func (p *Planner) keepCount(d *draft) {
	count, nodes := 0, 0
	for _, e := range d.enclaves {
		if e.Size > 0 {
			count++
			nodes += e.Size
		}
	}
	fewest, most := band(nodes)
	switch {
	case count > most:
		if e := d.smallest(func(*Enclave) bool { return true }); e != nil {
			d.merge(e, nil)
		}
	case count < fewest:
		p.splitOne(d)
	}
}

// band returns the fewest and the most enclaves that a machine is left with.
func band(nodes int) (fewest, most int) {
	return nodes * 3 / (4 * meanSize), nodes*5/(4*meanSize) + 1
}

// splitOne tries a few large enclaves, going on from where the last call stopped.
func (p *Planner) splitOne(d *draft) {
	tries := 0
	for range d.enclaves {
		p.splitFrom = (p.splitFrom + 1) % len(d.enclaves)
		e := d.enclaves[p.splitFrom]
		if e.Busy || e.Size <= meanSize {
			continue
		}
		tries++
		split := d.split(e)
		if split || tries == splitTries {
			return
		}
	}
}

// split founds an enclave with about a third of another: its idle nodes first,
// which lose nothing by moving, then whole jobs from the smallest up.
func (d *draft) split(e *Enclave) bool {
	aim, limit := max(MinSize, e.Size/3), e.Size/2
	jobs := groupBy(d.members(e), d.machine.JobOf)
	var leaving []string
	if i := slices.IndexFunc(jobs, func(g group[string]) bool { return g.key == "" }); i >= 0 {
		leaving = jobs[i].nodes[:min(len(jobs[i].nodes), limit)]
		jobs = slices.Delete(jobs, i, i+1)
	}
	for _, job := range slices.Backward(jobs) {
		if len(leaving) < aim && len(leaving)+len(job.nodes) <= limit {
			leaving = append(leaving, job.nodes...)
		}
	}
	if len(leaving) < MinSize {
		return false
	}
	d.move(leaving, d.create())
	return true
}
