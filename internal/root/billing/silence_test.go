package billing

import (
	"fmt"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
)

// wantMeasured checks for how many nodes a running job is billed in the next 20 s.
func (w *world) wantMeasured(id string, nodes int64) {
	w.Helper()
	before := w.book.Unsaved(id, w.clock.Now)[0].Measured
	w.pass(20_000)
	if grown := w.book.Unsaved(id, w.clock.Now)[0].Measured - before; grown != nodes*20_000 {
		w.Errorf("in 20 s, %d node-ms were measured of %d nodes that answer", grown, nodes)
	}
}

func TestASilentNodeCostsOnlyItsOwnShare(t *testing.T) {
	for name, change := range map[string]func(w *world, job Key, i uint32){
		"limits come and go": func(w *world, _ Key, i uint32) { w.limit = fmt.Sprint(i); w.entry(func() {}) },
		"the job is resized": func(w *world, job Key, i uint32) { w.place(job, power.Normal, ranges.Set{1, 4 + i%2}) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			job := w.start("7", 1, 4)
			w.silent = ranges.Of(1)
			for i := range uint32(100) {
				w.pass(500)
				change(w, job, i)
			}
			w.elect()
			w.pass(10_000)
			w.wantMeasured("7", 3)
			w.silent = nil
			w.end(job, 0, Noticed)
			if w.pass(60_000); w.last(job).Sums.Gap != 0 {
				t.Errorf("the node has answered after all, and the record is %+v", w.last(job))
			}
		})
	}
}

func TestHundredsOfNodesFallSilentOneByOneAndReturn(t *testing.T) {
	const nodes, dying = 400, maxOwed + 20
	w := newWorld(t)
	w.start("7", 1, nodes)
	for n := range uint32(dying) {
		w.silent = ranges.Set{1, n + 2}
		w.pass(2000)
	}
	w.pass(10_000)
	w.wantMeasured("7", nodes-dying)
	w.silent = nil
	w.pass(60_000)
	w.wantMeasured("7", nodes)
}
