package apiserver

import (
	"maps"
	"sync"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/draws"
)

const (
	// energyTick is how often a root notes whether it leads. After a tick that is later than stalledTick, it may have been replaced.
	energyTick, stalledTick = 50 * time.Millisecond, 150 * time.Millisecond

	// A new leader also counts the time in which none led, up to maxVacancy. That began about usualSilence before it gave the old one up.
	usualSilence, maxVacancy = 180 * time.Millisecond, 2 * time.Second

	// maxQueued is how many seconds may wait to be counted. They come in bursts, when one has waited for a silent node.
	maxQueued = 4
)

// energy counts the seconds that the agents have measured, each for one second of the time in which this root leads.
// So the counters grow evenly, a few seconds behind the draw. Each moment counts on one root, so the roots' counters add up.
type energy struct {
	mu sync.Mutex
	joules
	watts  joules        // what is being counted, as joules a second; empty until a term's first sample
	lasts  time.Duration // for how much longer. It goes on if no second is queued by then
	queued []joules
	summed bool          // the last second had measurements. Otherwise the readings count
	led    time.Duration // has yet to be counted

	term             uint64 // in which this root last led
	ticked, followed time.Time
	stall            time.Duration // counts if this root still leads a second after stalled
	stalled          time.Time
}

type joules struct {
	measured, unmeasured float64
	byEnclave, byCircuit map[string]float64
	byPriority           map[power.Priority]float64
}

func (s *server) timeEnergy() {
	for s.pause(energyTick) {
		s.energy.tick(time.Now(), s.root.Replicas())
	}
}

func (e *energy) tick(now time.Time, status consensus.Status) {
	e.mu.Lock()
	defer e.mu.Unlock()
	span := now.Sub(e.ticked)
	e.ticked = now
	switch {
	case !status.Leading:
		if status.Leader != 0 && status.Leader != status.ID {
			e.followed = now
		}
	case status.Term != e.term:
		e.count()
		e.term, e.watts, e.stall = status.Term, joules{}, 0
		e.lasts, e.queued, e.summed = 0, nil, false
		if !e.followed.IsZero() {
			e.led += min(now.Sub(e.followed)+usualSilence, maxVacancy)
		}
		e.followed = time.Time{}
	case span > stalledTick:
		e.stall, e.stalled = e.stall+span, now
	case now.Sub(e.stalled) > time.Second:
		e.led, e.stall = e.led+span+e.stall, 0
	default:
		e.led += span
	}
}

// readingsOf returns the present draw of everything that has a counter.
func readingsOf(s *overview.Summary, classes map[power.Priority]draws.Class, circuits map[string]draws.Circuit) joules {
	all := s.Usage()
	watts := joules{float64(all.DrawW - all.UnmeasuredW), float64(all.UnmeasuredW), map[string]float64{}, map[string]float64{}, map[power.Priority]float64{}}
	for _, enclave := range s.EnclaveTotals() {
		watts.byEnclave[enclave.Name] = float64(enclave.DrawW - enclave.UnmeasuredW)
	}
	for name, draw := range circuits {
		watts.byCircuit[name] = float64(draw.Draw)
	}
	for priority, class := range classes {
		watts.byPriority[priority] = float64(class.Draw)
	}
	return watts
}

// meansOf replaces each of the readings by its mean over a second.
func meansOf(second draws.Second, readings joules) joules {
	all := second.Sums[""]
	watts := joules{float64(all.Measured), float64(all.Unmeasured), map[string]float64{}, map[string]float64{}, maps.Clone(readings.byPriority)}
	for name := range readings.byEnclave {
		watts.byEnclave[name] = float64(second.ByEnclave[name].Measured)
	}
	for name := range readings.byCircuit {
		watts.byCircuit[name] = float64(second.Sums[name].Measured)
	}
	for priority, draw := range second.ByPriority {
		watts.byPriority[power.Priority(priority)] = float64(draw)
	}
	return watts
}

// add takes in the seconds that have been recorded since the last sample.
func (e *energy) add(readings joules, seconds []draws.Second) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, second := range seconds {
		e.queued = append(e.queued[max(len(e.queued)+1-maxQueued, 0):], meansOf(second, readings))
		e.summed = second.Sums[""].Measured > 0
	}
	if !e.summed {
		e.watts, e.lasts, e.queued = readings, 0, nil
	}
	e.count()
}

// count waits for a term's first sample.
func (e *energy) count() {
	for e.led > e.lasts && len(e.queued) > 0 {
		e.countFor(e.lasts)
		e.watts, e.lasts, e.queued = e.queued[0], time.Second, e.queued[1:]
	}
	e.countFor(e.led)
}

func (e *energy) countFor(span time.Duration) {
	if e.watts.byEnclave == nil {
		return
	}
	seconds := span.Seconds()
	e.led, e.lasts = e.led-span, max(e.lasts-span, 0)
	e.joules = joules{
		e.measured + seconds*e.watts.measured, e.unmeasured + seconds*e.watts.unmeasured,
		grown(e.byEnclave, e.watts.byEnclave, seconds), grown(e.byCircuit, e.watts.byCircuit, seconds), grown(e.byPriority, e.watts.byPriority, seconds),
	}
}

// grown drops the counters that have no draw listed any more.
func grown[K comparable](counters, watts map[K]float64, seconds float64) map[K]float64 {
	next := make(map[K]float64, len(watts))
	for key, draw := range watts {
		next[key] = counters[key] + seconds*draw
	}
	return next
}

// read returns maps that nobody changes afterwards.
func (e *energy) read() joules {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.count()
	return e.joules
}

func collectCircuitEnergy(out emitter, circuit string, joules float64) {
	counter(out, "circuit_energy_joules_total", "What a circuit's sensors measured while this root led.", joules, "circuit", circuit)
}

func collectEnergy(out emitter, c *counters) {
	counter(out, "energy_joules_total", "What the sensors measured while this root led.", c.Measured)
	counter(out, "energy_unmeasured_joules_total", "The most that nodes which did not answer may have drawn while this root led.", c.Unmeasured)
	for name, energy := range c.ByEnclave {
		counter(out, "enclave_energy_joules_total", "What an enclave's sensors measured while this root led.", energy, "enclave", name)
	}
	for priority, energy := range c.ByPriority {
		counter(out, "priority_energy_joules_total", "What the sensors of jobs of one priority measured while this root led.", energy, "priority", priority.String())
	}
}

func collectEnclaves(out emitter, enclaves []api.Enclave) {
	for _, e := range enclaves {
		label := []string{"enclave", e.Name}
		gauge(out, "enclave_setting_watts", "Sum of an enclave's settings.", e.SettingW, label...)
		gauge(out, "enclave_draw_watts", "An enclave's draw, with each node that does not answer at its setting.", e.DrawW, label...)
		gauge(out, "enclave_draw_unmeasured_watts", "The part of an enclave's draw that no sensor has read.", e.UnmeasuredW, label...)
		gauge(out, "enclave_want_watts", "Sum of an enclave's estimated wants.", e.WantW, label...)
		gauge(out, "enclave_nodes", "An enclave's nodes.", e.Nodes, label...)
		gauge(out, "enclave_nodes_throttled", "An enclave's nodes that are believed to want more.", e.Throttled, label...)
	}
}

func collectPriorities(out emitter, classes map[power.Priority]draws.Class) {
	for priority, c := range classes {
		label := []string{"priority", priority.String()}
		gauge(out, "priority_jobs", "Announced jobs of one priority.", c.Jobs, label...)
		gauge(out, "priority_nodes", "Their nodes.", c.Nodes, label...)
		gauge(out, "priority_nodes_throttled", "Their nodes that are believed to want more.", c.Throttled, label...)
		gauge(out, "priority_draw_watts", "The draw of their nodes that answer.", int64(c.Draw), label...)
	}
}
