package sim

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/device"
)

// sensors are the nodes whose samples are taken at the same instants: those of one
// process that have the same kind of device.
type sensors []*node

func (w *world) startSensors() {
	for shared := range slices.Chunk(w.nodes, max(w.nodesPerProcess, 1)) {
		groups := map[datasheet.Device]*sensors{}
		for _, n := range shared {
			kind := n.sheet.Device
			if groups[kind] == nil {
				groups[kind] = new(sensors)
				w.queue.push(w.now.Add(w.span(0, kind.Sample)), groups[kind])
			}
			*groups[kind], n.nextSample = append(*groups[kind], n), clock.Never
		}
	}
}

func (s *sensors) happen() {
	first := (*s)[0]
	w := first.w
	next := w.now.Add(first.sheet.Sample)
	for _, n := range *s {
		var guards device.Reading
		if n.guard != nil {
			guards = n.guard.sample()
		}
		switch {
		case n.flaws.stuck:
		case n.flaws.absurd != nil:
			n.reading = *n.flaws.absurd
			n.reading.At = n.now()
		case n.guard != nil:
			n.reading = guards
		default:
			n.reading = n.device.Sample(w.now)
			if n.mode == datasheet.Watch {
				n.reading.Withheld, n.reading.Counted = n.demand()-n.draw(), n.demand()
			}
		}
		n.nextSample = next
		n.wake()
	}
	w.queue.push(next, s)
}
