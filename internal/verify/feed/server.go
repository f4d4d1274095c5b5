package feed

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/meter"
)

// Server scrapes a meter and keeps the samples by its own clock, as Prometheus does.
type Server struct {
	Meter *Meter
	Ahead time.Duration // of its clock, which may be stepped at any time

	samples []sample // the oldest first
}

type sample struct {
	stamp clock.Time
	watts float64
}

// Scrape takes a sample, unless the meter is silent or the server has a later one.
func (s *Server) Scrape(now clock.Time) {
	stamp := now.Add(s.Ahead)
	if values := s.Meter.Poll(now); values != nil && (len(s.samples) == 0 || s.samples[len(s.samples)-1].stamp < stamp) {
		s.samples = append(s.samples, sample{stamp, values[0].Watts})
	}
}

// Poll returns the last sample before the server's present, or nil for none.
func (s *Server) Poll(now clock.Time) []meter.Value {
	for _, last := range slices.Backward(s.samples) {
		if age := now.Add(s.Ahead).Sub(last.stamp); age >= 0 {
			return []meter.Value{{Watts: last.watts, Scrape: meter.Scrape{Stamp: time.Duration(last.stamp).Milliseconds(), From: now.Add(-age), To: now.Add(-age)}}}
		}
	}
	return nil
}
