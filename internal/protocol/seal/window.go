package seal

import "slices"

const wordBits, nodeWords = 64, 8

// memory says how much a receiver remembers under one key.
type memory struct {
	runs  int // sender runs
	words int // of each run's window
}

var (
	// A node's key carries tens of messages a second, among one node and the
	// few managers that have lately served it.
	nodeMemory = memory{runs: 4, words: nodeWords}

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

// windows holds one window for each recent run. Nearly every message is of the last run
// heard, so a node's first window lies in place, where it is fetched from memory with the key.
type windows struct {
	last    window
	earlier []window // the one that has been silent longest is last
	room    [nodeWords]uint64
}

// of returns run's window. A new run displaces the one that has been silent longest.
func (ws *windows) of(run uint64, m memory) *window {
	switch {
	case ws.last.seen == nil:
		ws.last = window{run: run, seen: slices.Grow(ws.room[:0], m.words)[:m.words]}
	case ws.last.run != run:
		ws.earlier = slices.Insert(ws.earlier, 0, ws.last)
		if i := slices.IndexFunc(ws.earlier, func(w window) bool { return w.run == run }); i >= 0 {
			ws.last = ws.earlier[i]
			ws.earlier = slices.Delete(ws.earlier, i, i+1)
		} else {
			ws.last, ws.earlier = window{run: run, seen: make([]uint64, m.words)}, ws.earlier[:min(len(ws.earlier), m.runs-1)]
		}
	}
	return &ws.last
}
