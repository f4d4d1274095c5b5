package apiserver

import (
	"sync"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/draws"
)

// energyLag is how long after its beginning a second begins to show in the counters. It is in the log by then, unless something has failed.
const energyLag = 2500 * time.Millisecond

// energy counts the seconds that this root has put into the log. The log takes each second once, so the roots' counters add up, whatever elections there are.
// A second shows bit by bit at a fixed age, so that the counters grow evenly.
type energy struct {
	mu      sync.Mutex
	counted counters
	coming  []comingSecond // the oldest first
}

// comingSecond is saved, and does not yet show in full.
type comingSecond struct {
	joules counters
	due    time.Time // when it begins to show
}

// secondOf takes the enclaves that there are, since one that is silent has no sum.
func secondOf(second draws.Second, enclaves []api.Enclave, age time.Duration) comingSecond {
	all := second.Sums[""]
	joules := counters{float64(all.Measured), float64(all.Unmeasured), map[string]float64{}, map[power.Priority]float64{}, map[string]float64{}}
	for _, e := range enclaves {
		joules.ByEnclave[e.Name] = float64(second.ByEnclave[e.Name].Measured)
	}
	for name, sum := range second.Sums {
		if name != "" {
			joules.ByCircuit[name] = float64(sum.Measured)
		}
	}
	for priority, draw := range second.ByPriority {
		joules.ByPriority[power.Priority(priority)] = float64(draw)
	}
	return comingSecond{joules, time.Now().Add(energyLag - max(age, 0))}
}

// add takes in seconds that the log has saved.
func (e *energy) add(seconds []comingSecond) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.coming = append(e.coming, seconds...)
}

// read returns the counters as they show at some time, and as they will once all saved seconds do. Nobody changes their maps afterwards.
func (e *energy) read(now time.Time) (shown, saved counters) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for ; len(e.coming) > 0 && now.Sub(e.coming[0].due) >= time.Second; e.coming = e.coming[1:] {
		e.counted = e.counted.plus(e.coming[0].joules, 1)
	}
	shown, saved = e.counted, e.counted
	for _, second := range e.coming {
		shown, saved = shown.plus(second.joules, min(max(now.Sub(second.due).Seconds(), 0), 1)), saved.plus(second.joules, 1)
	}
	return shown, saved
}

func (c counters) plus(more counters, part float64) counters {
	return counters{
		c.Measured + part*more.Measured, c.Unmeasured + part*more.Unmeasured,
		grown(c.ByEnclave, more.ByEnclave, part), grown(c.ByPriority, more.ByPriority, part), grown(c.ByCircuit, more.ByCircuit, part),
	}
}

// grown drops the counters that are not listed any more.
func grown[K comparable](counters, more map[K]float64, part float64) map[K]float64 {
	next := make(map[K]float64, len(more))
	for key, joules := range more {
		next[key] = counters[key] + part*joules
	}
	return next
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
