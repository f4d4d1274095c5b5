package workload

import (
	"cmp"
	"math"
	"slices"
)

// occupancy says how many nodes are busy from each time until the next, in order of time.
type occupancy []busyFrom

type busyFrom struct{ at, nodes float64 }

func occupancyOf(jobs []logJob) occupancy {
	var changes []busyFrom
	for _, job := range jobs {
		changes = append(changes, busyFrom{job.start, job.nodes}, busyFrom{job.end, -job.nodes})
	}
	slices.SortFunc(changes, func(a, b busyFrom) int { return cmp.Compare(a.at, b.at) })
	o := occupancy{{at: math.Inf(-1)}}
	for _, c := range changes {
		if last := o[len(o)-1]; c.at > last.at {
			o = append(o, busyFrom{c.at, last.nodes})
		}
		o[len(o)-1].nodes += c.nodes
	}
	return o
}

// peak is the most nodes that are busy at once.
func (o occupancy) peak() float64 {
	return slices.MaxFunc(o, func(a, b busyFrom) int { return cmp.Compare(a.nodes, b.nodes) }).nodes
}

// split makes a period begin at that time, and returns its place.
func (o *occupancy) split(at float64) int {
	i, found := slices.BinarySearchFunc(*o, at, func(b busyFrom, at float64) int { return cmp.Compare(b.at, at) })
	if !found {
		*o = slices.Insert(*o, i, busyFrom{at, (*o)[i-1].nodes})
	}
	return i
}

// during returns the periods of a job, and one more that marks their end.
func (o *occupancy) during(job logJob) occupancy {
	first := o.split(job.start)
	last := o.split(job.end)
	return (*o)[first : last+1]
}

// timeWithin returns for how long at most that many nodes are busy.
func (o occupancy) timeWithin(nodes float64) (seconds float64) {
	for i := range len(o) - 1 {
		if o[i].nodes <= nodes {
			seconds += o[i+1].at - o[i].at
		}
	}
	return seconds
}

// sizeFor returns the smallest machine, of that size or more, on which a suspended job has the time that it must have run.
func (o occupancy) sizeFor(job logJob, size float64) float64 {
	mustRun := job.end - job.start - job.suspended - roundingSeconds
	tooSmall := func(size float64) bool { return o.timeWithin(size-job.nodes) < mustRun }
	if !tooSmall(size) {
		return size
	}
	ample := o.peak() + job.nodes
	for ample-size > 1 {
		if middle := math.Floor((size + ample) / 2); tooSmall(middle) {
			size = middle
		} else {
			ample = middle
		}
	}
	return ample
}

// bursts plays a suspended job from its start, and pauses it while more than that many nodes are busy.
func (o occupancy) bursts(job logJob, room float64) (bursts []logJob) {
	left := (job.end - job.start) * (1 - job.suspendedShare)
	for i := 0; i < len(o)-1 && left > 0; i++ {
		if o[i].nodes > room {
			continue
		}
		if len(bursts) == 0 || bursts[len(bursts)-1].end < o[i].at {
			bursts = append(bursts, logJob{id: job.id, partition: job.partition, nodes: job.nodes, start: o[i].at})
		}
		bursts[len(bursts)-1].end = min(o[i+1].at, o[i].at+left)
		left -= o[i+1].at - o[i].at
	}
	return bursts
}

// resume replaces each suspended job with the bursts in which it ran. A log says for how long a job was suspended, but
// not when. It is taken to have been while others needed its nodes, or those would count twice in the machine's size.
// size is that size, or 0 if the log does not say. It stops early once there are more than maxJobs.
func resume(jobs []logJob, size float64) []logJob {
	played := slices.DeleteFunc(slices.Clone(jobs), func(job logJob) bool { return job.suspended > 0 })
	busy := occupancyOf(played)
	size = max(size, busy.peak())
	for _, job := range jobs {
		if job.suspended == 0 || len(played) > maxJobs {
			continue
		}
		periods := busy.during(job)
		size = periods.sizeFor(job, max(size, job.nodes))
		for _, burst := range periods.bursts(job, size-job.nodes) {
			played = append(played, burst)
			periods := busy.during(burst)
			for i := range len(periods) - 1 {
				periods[i].nodes += burst.nodes
			}
		}
	}
	slices.SortStableFunc(played, func(a, b logJob) int { return cmp.Compare(a.start, b.start) })
	return played
}

// nodeSecondsAbove returns the node time that does not fit a machine of that size.
func (o occupancy) nodeSecondsAbove(nodes float64) (sum float64) {
	for i := range len(o) - 1 {
		if o[i].nodes > nodes {
			sum += (o[i].nodes - nodes) * (o[i+1].at - o[i].at)
		}
	}
	return sum
}
