package overview

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/seating"
	"wattlease/internal/root/state"
)

// find returns the nodes that a subject stands for. If kind is not empty, the subject must be of that kind.
func (d *Detail) find(subject, kind string) (api.Why, group, error) {
	for _, k := range []string{"node", "job", "enclave", "circuit", "nodes"} {
		if kind != "" && kind != k {
			continue
		}
		if members, found := d.membersOf(k, subject); found {
			return api.Why{Subject: subject, Kind: k}, members, nil
		}
	}
	var ids []string
	if kind == "" {
		ids = d.JobsNamed(subject)
	}
	switch len(ids) {
	case 0:
		return api.Why{}, nil, fmt.Errorf("%.100q is no node, announced job, enclave or circuit; see `wattlease job list`, or ask about one of the job's nodes", subject)
	case 1:
		return d.find(ids[0], "job")
	}
	return api.Why{}, nil, fmt.Errorf("%d jobs are named %.100q; ask for one by its id: %s", len(ids), subject, shorten(strings.Join(ids, ", ")))
}

// JobsNamed returns the ids of the running jobs that have a name, in order.
func (d *Detail) JobsNamed(name string) (ids []string) {
	for j := range d.inJob {
		if j.Title == name {
			ids = append(ids, j.Name)
		}
	}
	slices.Sort(ids)
	return ids
}

func (d *Detail) jobsCalled(name string) []*state.Job {
	return seating.Called(maps.Keys(d.inJob), name)
}

func (d *Detail) membersOf(kind, name string) (_ group, found bool) {
	switch kind {
	case "node":
		m := d.entryOf(name)
		return group{m}, m != nil
	case "job":
		parts := d.jobsCalled(name)
		if len(parts) == 1 {
			return d.inJob[parts[0]], true
		}
		var names []string
		for _, j := range parts {
			names = append(names, d.inJob[j].hostlist())
		}
		return d.membersOf("nodes", strings.Join(names, ","))
	case "enclave":
		if i := slices.IndexFunc(d.enclaves, func(e enclave) bool { return e.Name == name }); i >= 0 {
			return d.inEnclave[i], true
		}
	case "circuit":
		if b := d.circuitNamed(name); b != nil {
			return b.members, true
		}
	case "nodes":
		if count, err := hostlist.Count(name); err != nil || count > state.MaxNodes {
			return nil, false
		}
		names, _ := hostlist.Expand(name) // it has been counted
		names = d.withNodesOfCircuits(names)
		slices.Sort(names)
		members, unknown := d.named(slices.Compact(names))
		return members, unknown == "" && len(members) > 0
	}
	return nil, false
}

// withNodesOfCircuits replaces each name that is a circuit's, and no node's.
func (d *Detail) withNodesOfCircuits(names []string) (nodes []string) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if d.entryOf(name) == nil && d.circuitNamed(name) != nil {
			nodes = append(nodes, d.circuitNamed(name).members.names()...)
		} else {
			nodes = append(nodes, name)
		}
	}
	return nodes
}
