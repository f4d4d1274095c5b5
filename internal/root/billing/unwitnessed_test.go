package billing

import "testing"

func TestLostTimeIsNodeTimeOnlyWithAWitness(t *testing.T) {
	for witness, want := range map[string]int64{"none": 50_000, "a file": 22_000, "the nodes": 0, "the scheduler": 0} {
		w := newWorld(t)
		job := w.start("7", 1, 1)
		w.pass(10_000)
		backup := w.backUp()
		w.pass(28_000)
		w.entry(func() {})
		file := w.book.Bequest(w.book.Find(job))
		if w.pass(22_000); witness != "the nodes" {
			w.restartAgents()
		}
		if w.restore(backup, 2); witness == "a file" {
			file.On = nil
			w.collector.Inherit([]Inheritance{file}, nil)
		}
		w.entry(w.book.ConfirmAll)
		w.pass(10_000)
		w.restore(w.backUp(), 3) // which loses nothing more
		if w.entry(w.book.ConfirmAll); witness == "the scheduler" {
			w.entry(func() { w.book.Attest("7", noon, w.date()) })
		}
		w.end(job, 0, Noticed)
		if w.pass(4000); w.last(job).Unwitnessed != (Unwitnessed{Within: want}) {
			t.Errorf("with %s as the witness, want %d unwitnessed in %+v", witness, want, w.last(job))
		}
	}
}

func TestCorrectionsKeepTheFirstEnd(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 1)
	w.pass(30_000)
	first := w.date()
	for _, ago := range []int64{0, 10_000, 20_000} {
		w.end(job, ago, Dated)
		w.pass(4000)
		if r := w.last(job); r.FirstEnd() != first || (r.Ended == first) != (ago == 0) {
			t.Errorf("it first ended at %d, and has the record %+v", first, r)
		}
	}
}
