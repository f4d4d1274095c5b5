package billing

import "testing"

func TestARunIsCalledCorrectedFromWhenItIsShownSo(t *testing.T) {
	w := newWorld(t)
	job := w.start("7", 1, 1)
	w.pass(10_000)
	w.end(job, 0, Noticed)
	w.pass(4000)
	wantCorrected := func(want bool) {
		t.Helper()
		w.entry(func() { w.book.note(w.book.Find(job)) })
		if shown := w.book.Unsaved("7", w.book.Now); len(shown) != 1 || (shown[0].Corrects != 0) != want {
			t.Errorf("it should be corrected: %v; it is shown as %+v", want, shown)
		}
	}
	wantCorrected(false)
	w.end(job, 8000, Dated)
	wantCorrected(true)
	w.pass(4000)
	wantCorrected(true)
}
