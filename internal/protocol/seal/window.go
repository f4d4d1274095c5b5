package seal

const wordBits = 64

// memory says how much a receiver remembers under one key.
type memory struct {
	runs  int // sender runs
	words int // of each run's window
}

var (
	// A node's key carries tens of messages a second, among one node and the
	// few managers that have lately served it.
	nodeMemory = memory{runs: 4, words: 8}

	// A manager's key carries thousands, and bursts of pages, from up to five roots.
	managerMemory = memory{runs: 16, words: 512}
)

// window records which of one sender run's latest counters have been seen.
type window struct {
	run    uint64
	newest uint64
	seen   []uint64 // a ring of bits
}

// admit reports whether counter is new, and records it. A counter that has left
// the window is refused, since it may have been seen.
func (w *window) admit(counter uint64) bool {
	words := uint64(len(w.seen))
	word, head := counter/wordBits, w.newest/wordBits
	if word+words <= head {
		return false
	}
	if counter > w.newest {
		for i := range min(word-head, words) {
			w.seen[(word-i)%words] = 0
		}
		w.newest = counter
	}
	slot, bit := &w.seen[word%words], uint64(1)<<(counter%wordBits)
	fresh := *slot&bit == 0
	*slot |= bit
	return fresh
}

// windows holds one window for each recent run, the last one heard first.
type windows []window

// of returns run's window. A new run displaces the one that has been silent longest.
func (ws *windows) of(run uint64, m memory) *window {
	all, i := *ws, 0
	for i < len(all) && all[i].run != run {
		i++
	}
	switch i {
	case m.runs:
		i--
		clear(all[i].seen)
		all[i].run, all[i].newest = run, 0
	case len(all):
		all = append(all, window{run: run, seen: make([]uint64, m.words)})
		*ws = all
	}
	found := all[i]
	copy(all[1:], all[:i])
	all[0] = found
	return &all[0]
}
