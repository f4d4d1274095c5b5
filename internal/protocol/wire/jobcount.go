package wire

// JobCount is all that an agent of 0.3.0 has counted since its node was given a job. Such an agent answers no Question.
type JobCount struct {
	ID                       uint32
	Age, Missed              int64 // milliseconds since it began, and those of its time that were not measured
	Millis, Joules, Withheld int64
	Throttled                [NoLease + 1]int64
	Closed                   bool // the node has left the job
}

func (n *JobCount) fields(c *codec) {
	c.skipNumbers(1)
	number(c, &n.ID)
	c.skipNumbers(1)
	number(c, &n.Age)
	number(c, &n.Missed)
	number(c, &n.Millis)
	number(c, &n.Joules)
	number(c, &n.Withheld)
	for i := range n.Throttled {
		number(c, &n.Throttled[i])
	}
	c.flags(&n.Closed)
}

// readJobCounts skips any that it cannot read, since no lease may depend on them. It writes an empty list.
func (m *Report) readJobCounts(c *codec) {
	if c.decoding {
		m.JobCounts = nil
	}
	for range c.length(0, MaxMessage) {
		var count JobCount
		item := codec{buf: c.take(c.length(0, MaxMessage)), decoding: true}
		if count.fields(&item); !item.bad {
			m.JobCounts = append(m.JobCounts, count)
		}
	}
}
