package parts

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// register is hardware from 100 W to 5 kW that holds what take makes of a write.
type register struct {
	Hardware
	limit   power.Watts
	writes  int
	take    func(old, asked power.Watts) (power.Watts, error)
	readErr error
}

func (r *register) Describe() Description {
	return Description{Name: "p", Rating: Rating{Range: datasheet.Range{Min: 100, Max: 5000}}}
}

func (r *register) Limit() (power.Watts, error) { return r.limit, r.readErr }

func (r *register) Write(limit power.Watts) (err error) {
	r.writes++
	r.limit, err = r.take(r.limit, limit)
	return err
}

func TestOnlyAWriteThatReadsBackSucceeds(t *testing.T) {
	obey := func(_, asked power.Watts) (power.Watts, error) { return asked, nil }
	ignore := func(old, _ power.Watts) (power.Watts, error) { return old, nil }
	wrap := func(_, asked power.Watts) (power.Watts, error) { return asked % 4096, nil }
	fail := func(_, asked power.Watts) (power.Watts, error) { return asked, errors.New("broken") }
	for name, c := range map[string]struct {
		register
		access  Access
		limit   power.Watts
		want    string
		reaches bool
	}{
		"obeyed":     {register{take: obey}, Writable, 100, "", true},
		"read only":  {register{take: obey}, ReadOnly, 200, "only for reading", false},
		"too low":    {register{take: obey}, Writable, 99, "its range is", false},
		"too high":   {register{take: obey}, Writable, 5001, "its range is", false},
		"ignored":    {register{take: ignore, limit: 201}, Writable, 200, "reads back 201W", true},
		"left off":   {register{take: ignore, limit: Uncapped}, Writable, 5000, "no limit is in force", true},
		"wrapped":    {register{take: wrap}, Writable, 4200, "reads back 104W", true},
		"failed":     {register{take: fail}, Writable, 200, "broken", true},
		"unreadable": {register{take: obey, readErr: errors.New("gone")}, Writable, 200, "gone", true},
	} {
		err := Checked(&c.register, c.access).Set(c.limit)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
		if reached := c.writes > 0; reached != c.reaches {
			t.Errorf("%s: the hardware had %d writes", name, c.writes)
		}
	}
}

func TestAMeanCoversExactlyItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watts := 1000.0
		mean := NewMean(time.Second, func(since time.Duration) (float64, error) { return watts * since.Seconds(), nil })
		start := time.Now()
		if r, err := mean.Sense(); err != nil || r.Draw != 1000 || time.Since(start) != time.Second {
			t.Fatalf("the first reading is %v, %v after %v", r, err, time.Since(start))
		}
		watts = 0
		for _, want := range []power.Watts{670, 340, 10, 0} {
			time.Sleep(330 * time.Millisecond)
			if r, err := mean.Sense(); err != nil || r.Draw != want {
				t.Errorf("got %v, %v, want %v", r, err, want)
			}
		}
	})
}

func TestADrawFromBeforeAGapIsNeitherPassedOffAsNewNorBilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watts := 1000.0
		mean := NewMean(time.Second, Spot(func() (float64, error) { return watts, nil }))
		time.Sleep(time.Minute)
		watts = 100
		for i := range 12 {
			r, err := mean.Sense()
			if (err == nil) != (i >= 10) || err == nil && (r.Draw != 100 || r.Joules != float64(10*i)) {
				t.Errorf("reading %d after the gap is %v, %v", i, r, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}
