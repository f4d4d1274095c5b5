package wire

import (
	"slices"
	"testing"
)

func TestPacesKeepEachJobsLowest(t *testing.T) {
	got := Paces{{3, 60, 1}, {1, 90, 1}, {2, 70, 1}, {1, 50, 2}, {2, 10, 3}}.Lowest()
	if !slices.Equal(got, Paces{{1, 50, 2}, {2, 10, 3}, {3, 60, 1}}) || got.Of(1).Depth != 50 || got.Of(3).Depth != 60 || got.Of(4).Depth != FullDepth {
		t.Errorf("got %v", got)
	}
}

func TestTheMostPacesFitAMessage(t *testing.T) {
	paces := Paces(slices.Repeat([]Pace{*filled[Pace](filler{})}, 2*MaxPaces))
	if n := len(encode(&PacesFound{*filled[Tenure](filler{}), paces.Fitting()})); n > MaxMessage {
		t.Errorf("they take %d bytes", n)
	}
}
