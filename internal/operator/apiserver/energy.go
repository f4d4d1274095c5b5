package apiserver

import (
	"sync"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/joblog"
)

// energy sums the leader's samples of what the sensors say. It rises only while this root leads, so the roots' counters add up.
type energy struct {
	mu sync.Mutex
	at time.Time
	joules
}

type joules struct {
	measured, unmeasured float64
	byEnclave            map[string]float64
	byPriority           map[power.Priority]float64
}

func (e *energy) add(s *overview.Summary, classes map[power.Priority]joblog.Class) {
	e.mu.Lock()
	defer e.mu.Unlock()
	span := s.Time.Sub(e.at)
	if span > 4*samplePeriod { // another root has led meanwhile, or none
		span = samplePeriod
	}
	seconds, all := span.Seconds(), s.Usage()
	next := joules{
		measured: e.measured + seconds*float64(all.DrawW-all.UnmeasuredW), unmeasured: e.unmeasured + seconds*float64(all.UnmeasuredW),
		byEnclave: map[string]float64{}, byPriority: map[power.Priority]float64{},
	}
	for _, enclave := range s.EnclaveTotals() {
		next.byEnclave[enclave.Name] = e.byEnclave[enclave.Name] + seconds*float64(enclave.DrawW-enclave.UnmeasuredW)
	}
	for priority, class := range classes {
		next.byPriority[priority] = e.byPriority[priority] + seconds*float64(class.Draw)
	}
	e.at, e.joules = s.Time, next
}

// read returns maps that nobody changes afterwards.
func (e *energy) read() joules {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.joules
}

func collectEnergy(out emitter, j joules) {
	counter(out, "energy_joules_total", "What the sensors measured while this root led.", j.measured)
	counter(out, "energy_unmeasured_joules_total", "The most that nodes which did not answer may have drawn while this root led.", j.unmeasured)
	for name, energy := range j.byEnclave {
		counter(out, "enclave_energy_joules_total", "What an enclave's sensors measured while this root led.", energy, "enclave", name)
	}
	for priority, energy := range j.byPriority {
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
		gauge(out, "enclave_nodes_throttled", "An enclave's nodes that would draw more.", e.Throttled, label...)
	}
}

func collectPriorities(out emitter, classes map[power.Priority]joblog.Class) {
	for priority, c := range classes {
		label := []string{"priority", priority.String()}
		gauge(out, "priority_jobs", "Announced jobs of one priority.", c.Jobs, label...)
		gauge(out, "priority_nodes", "Their nodes.", c.Nodes, label...)
		gauge(out, "priority_nodes_throttled", "Their nodes that would draw more.", c.Throttled, label...)
		gauge(out, "priority_draw_watts", "The draw of their nodes that answer.", int64(c.Draw), label...)
	}
}
