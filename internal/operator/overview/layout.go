package overview

import (
	"cmp"
	"slices"
	"sync"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// layout is the part of a Detail that follows from the nodes' names alone. It is
// most of the work and seldom changes, so each capture takes what it can from the last.
type layout struct {
	places    map[string]int32 // of nodes in Detail.members
	byEnclave map[string]*listing
	byJob     map[*state.Job]*listing
}

// listing is a set of nodes, written out when first needed.
type listing struct {
	names    []string
	hostlist func() string
	order    func() []int32 // places in names, in the order of the hostlist
}

// list returns earlier if that has the same nodes.
func list(g group, earlier *listing) *listing {
	if earlier != nil && slices.EqualFunc(g, earlier.names, func(m *member, name string) bool { return m.name == name }) {
		return earlier
	}
	l := &listing{names: g.names()}
	l.hostlist = sync.OnceValue(func() string { return hostlist.Compress(l.names) })
	l.order = sync.OnceValue(func() []int32 {
		places := placesOf(l.names)
		sorted, _ := hostlist.Expand(l.hostlist()) // Compress wrote it
		order := make([]int32, len(sorted))
		for i, name := range sorted {
			order[i] = places[name]
		}
		return order
	})
	return l
}

func placesOf(names []string) map[string]int32 {
	places := make(map[string]int32, len(names))
	for i, name := range names {
		places[name] = int32(i)
	}
	return places
}

// Finish does the rest of a capture, off the loop. earlier may be nil.
func (d *Detail) Finish(earlier *Detail) {
	if earlier == nil {
		earlier = &Detail{}
	}
	d.all = make(group, len(d.members))
	for i := range d.members {
		d.all[i] = &d.members[i]
	}
	d.layout = layout{earlier.places, make(map[string]*listing, len(d.enclaves)), make(map[*state.Job]*listing, len(earlier.byJob))}
	if !slices.EqualFunc(d.all, earlier.all, func(a, b *member) bool { return a.name == b.name }) {
		d.places = placesOf(d.all.names())
	}
	rest := d.all
	for _, e := range d.enclaves {
		members := rest[:e.nodes]
		rest = rest[e.nodes:]
		d.inEnclave = append(d.inEnclave, members)
		d.byEnclave[e.Name] = list(members, earlier.byEnclave[e.Name])
	}
	d.inJob = d.groupByJob(d.all)
	for j, members := range d.inJob {
		d.byJob[j] = list(members, earlier.byJob[j])
	}
	d.takeReadings()
	d.boundUnreported()
	d.placeStrays()
	d.tree = sync.OnceValue(d.buildTree)
}

// takeReadings goes by name where a node has moved since its manager reported.
func (d *Detail) takeReadings() {
	for e, readings := range d.sent {
		if !d.enclaves[e].Answering {
			continue
		}
		members := d.inEnclave[e]
		for i, name := range readings.Names {
			if i < len(members) && members[i].name == name {
				members[i].Reading = readings.Nodes[i]
			} else if m := d.node(name); m != nil && (!m.Answering || int(m.enclave) == e) {
				m.Reading = readings.Nodes[i]
			}
		}
	}
}

// boundUnreported gives each node that no manager has described the most that the
// ledger lets it have.
func (d *Detail) boundUnreported() {
	for _, m := range d.all {
		if m.Reading == (wire.Reading{}) {
			m.Setting = min(m.reserved+d.enclaves[m.enclave].held, m.highest)
		}
		if !m.Answering || m.Setting == 0 { // its device may not have the floor that its manager knows of
			m.Setting = max(m.Setting, m.reserved)
		}
	}
}

// node returns the node with that name, or nil.
func (d *Detail) node(name string) *member {
	if place, found := d.places[name]; found {
		return &d.members[place]
	}
	return nil
}

// named returns the nodes and outsiders with those names, and the first name that none has.
func (d *Detail) named(names []string) (members group, unknown string) {
	members = make(group, 0, len(names))
	for _, name := range names {
		if m := d.entryOf(name); m != nil {
			members = append(members, m)
		} else {
			unknown = cmp.Or(unknown, name)
		}
	}
	return members, unknown
}

// groupBy looks a key up once for each run of nodes that have it.
func groupBy[K comparable](nodes group, key func(*member) K) map[K]group {
	groups := map[K]group{}
	for len(nodes) > 0 {
		k, run := key(nodes[0]), 1
		for run < len(nodes) && key(nodes[run]) == k {
			run++
		}
		groups[k] = append(groups[k], nodes[:run]...)
		nodes = nodes[run:]
	}
	return groups
}
