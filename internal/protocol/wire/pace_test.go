package wire

import "testing"

func TestPacesKeepTheSlowestJobsOnceEach(t *testing.T) {
	for _, c := range []struct {
		added []Pace
		want  Paces
	}{
		{[]Pace{{1, 50}, {1, 90}}, Paces{{1, 50}}},
		{[]Pace{{1, 90}, {1, 50}}, Paces{{1, 50}}},
		{[]Pace{{1, 50}, {2, 70}, {2, 10}}, Paces{{2, 10}, {1, 50}}},
		{[]Pace{{1, 50}, {2, 70}, {3, 60}, {4, 80}}, Paces{{1, 50}, {3, 60}}},
	} {
		var got Paces
		for _, p := range c.added {
			got.Add(p)
		}
		if got != c.want || got.Of(1) != 50 || got.Of(0) != FullDepth || got.Of(4) != FullDepth {
			t.Errorf("%v give %v, want %v", c.added, got, c.want)
		}
	}
}
