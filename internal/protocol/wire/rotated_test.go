package wire

import "testing"

func TestCopiesOfAListGetThroughAShortQueue(t *testing.T) {
	const queue = 4 // pages
	runs, arrived, pages := make([]JobRun, 3000), map[uint32]bool{}, 0
	for range Pages(runs) {
		pages++
	}
	for sent := range 3 * pages / queue {
		burst := 0
		for first := range RotatedPages(runs, sent) {
			if burst++; burst <= queue {
				arrived[first] = true
			}
		}
	}
	if pages <= queue || len(arrived) != pages {
		t.Errorf("%d of %d pages arrived", len(arrived), pages)
	}
}
