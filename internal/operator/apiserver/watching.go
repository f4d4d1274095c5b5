package apiserver

import "wattlease/internal/operator/api"

// collectWatching gives the series of the ceiling or of a circuit. There is only the first if nothing under it was ever watched.
func collectWatching(out emitter, prefix string, standing api.Standing, w api.Watching, label ...string) {
	flag(out, prefix+"watched", "Whether the limit is only watched, as its operators mean it to be.", standing == api.Watched, label...)
	if w == (api.Watching{}) {
		return
	}
	gauge(out, prefix+"watched_nodes", "Machines that are only watched.", w.Nodes, label...)
	counter(out, prefix+"watched_seconds_total", "Time with readings in which some machines were only watched.", w.Seconds, label...)
	counter(out, prefix+"watched_over_seconds_total", "The part of that time in which the draw was above the limit.", w.OverS, label...)
	counter(out, prefix+"watched_withheld_joules_total", "The energy that watched nodes would have been denied.", float64(w.WithheldJ), label...)
}
