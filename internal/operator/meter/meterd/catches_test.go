package meterd

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"wattlease/internal/operator/meter"
)

func TestACaughtMeterIsKnownToTheNextReaderUntilItsFileIsRemoved(t *testing.T) {
	dir, catch := filepath.Join(t.TempDir(), "cache"), meter.Catch{MeterW: 150e3, NodesW: 160e3, OtherW: 30e3}
	start := func() (*reader, *meter.Meter) {
		r := newReader(&stalling{}, dir, slog.New(slog.DiscardHandler))
		m := meter.New(0, meter.Terms{Name: "building"}, &r.cluster)
		r.resumeCatch("meter", m)
		return r, m
	}
	expect := func(when string, r *reader, m *meter.Meter, want bool) {
		t.Helper()
		if err := r.followCatches(); err != nil {
			t.Fatal(err)
		}
		_, next := start()
		for _, m := range []*meter.Meter{m, next} {
			if got, caught := m.Caught(); caught != want || caught && got != catch {
				t.Errorf("%s, it is caught: %v, with %+v", when, caught, got)
			}
		}
	}
	r, m := start()
	m.Resume(catch, 0)
	expect("at first", r, m, true)
	_ = os.RemoveAll(dir)
	expect("once the cache is lost", r, m, true)
	_ = os.Remove(filepath.Join(dir, "meter-building.caught"))
	expect("once its file is removed", r, m, false)
	m.Resume(catch, 0)
	expect("the second time", r, m, true)
	m.Pardon()
	expect("once it is mended", r, m, false)
}

func TestAFileIsDatedByItsCatch(t *testing.T) {
	dir := t.TempDir()
	var ages [2]time.Duration
	for run := range ages {
		r := newReader(&stalling{}, dir, slog.New(slog.DiscardHandler))
		m := meter.New(0, meter.Terms{Name: "building"}, &r.cluster)
		if r.resumeCatch("meter", m); run == 0 {
			m.Resume(meter.Catch{MeterW: 1, NodesW: 2}, r.clock.Now().Add(-time.Hour))
		}
		if err := r.followCatches(); err != nil {
			t.Fatal(err)
		}
		ages[run] = r.clock.Now().Sub(m.CaughtAt()).Round(time.Hour)
	}
	if ages[1] != ages[0] {
		t.Errorf("the catch was %v old, and is %v old for the next reader", ages[0], ages[1])
	}
}
