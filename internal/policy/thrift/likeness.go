package thrift

// A new job starts on settings that are close to its forerunner's need, so some of its nodes are held even if it needs no more.
// That would pass for hunger. But in a stream of like jobs, such as an array's, one that reads like the others most likely is.

const (
	// The jobs are alike once alikeJobs have shown their needs, and those differ by under alikeWithin. Each new one counts for likenessGain at least.
	alikeJobs, alikeWithin, likenessGain = 3, 0.02, 0.2
	// A job has shown its need once that is this well known.
	shownFrom = 0.2
)

// likeness is what an enclave's latest jobs have drawn when they were first free.
type likeness struct{ jobs, usual, variety float32 }

func (l *likeness) add(draw float32) {
	l.jobs++
	gain := max(1/l.jobs, likenessGain)
	l.usual, l.variety = toward(l.usual, draw, gain), toward(l.variety, abs(draw-l.usual)*is(l.jobs > 1), gain)
}

// explains reports whether a job's first readings are those of one more such job. One that is pinned on all its nodes may need anything.
func (l *likeness) explains(v *view) bool {
	return l.jobs >= alikeJobs && l.variety < alikeWithin && v.held <= solid && abs(v.draw-l.usual) < clearly
}
