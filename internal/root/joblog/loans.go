package joblog

// A shared node counts for one job at a time. One that is cut off may never hear that another job had it for a
// while, and so counts on for the first. The log says for how long that was, and the first job is not measured for more.

// maxLoans is how many changes a run keeps apart. A list may date its end before the newest of them.
const maxLoans = 64

// loans follows how many of a run's nodes count for other jobs.
type loans struct {
	Changes []loan `cbor:",omitempty"` // the oldest first
	Earlier int64  `cbor:",omitempty"` // node-milliseconds before the first of those
}

type loan struct {
	_         struct{} `cbor:",toarray"`
	At, Nodes int64
}

// noteLoans follows an entry. If some before it were skipped, a guest may have left at any time since the last that was seen.
func (b *Book) noteLoans(at int64, c *Changes) {
	if c.skipped {
		for _, r := range b.Runs {
			r.Loans.note(b.Seen, 0)
		}
	}
	for _, j := range c.lent {
		if r := b.byKey[j.Key]; r != nil {
			r.Loans.note(r.sinceStart(at), int64(j.nodes))
		}
	}
}

func (l *loans) note(at, nodes int64) {
	var last loan
	if len(l.Changes) > 0 {
		last = l.Changes[len(l.Changes)-1]
	}
	if nodes == last.Nodes {
		return
	}
	l.Changes = append(l.Changes, loan{At: max(at, last.At), Nodes: nodes})
	if len(l.Changes) > maxLoans {
		l.Earlier, l.Changes = l.until(l.Changes[1].At), l.Changes[1:]
	}
}

// present returns how many nodes are lent now.
func (l *loans) present() int64 {
	if len(l.Changes) == 0 {
		return 0
	}
	return l.Changes[len(l.Changes)-1].Nodes
}

// until returns the node-milliseconds that were lent up to a time.
func (l *loans) until(end int64) int64 {
	lent := l.Earlier
	for i, change := range l.Changes {
		next := end
		if i+1 < len(l.Changes) {
			next = min(l.Changes[i+1].At, end)
		}
		lent += change.Nodes * max(next-change.At, 0)
	}
	return lent
}
