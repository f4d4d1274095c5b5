package player

import (
	"fmt"

	"wattlease/internal/config/cluster"
	"wattlease/internal/verify/scenario"
)

// Cluster returns the cluster file of a scenario's machine.
func Cluster(dir string, s *scenario.Scenario, roots []string) cluster.Config {
	m := &s.Machine
	config := cluster.Config{
		Dir: dir, Roots: roots, Nodes: m.AllNodes(),
		Cap: m.Cap, Feed: s.Feed(), Min: m.Min, Max: m.Max, Device: m.Device, EnclaveSize: m.EnclaveSize, FollowJobs: m.FollowJobs,
	}
	for i, t := range m.Types {
		// A scenario's types may have any name or none, and a cluster's may not.
		config.Types = append(config.Types, cluster.Type{Name: fmt.Sprint("type", i+1), Nodes: m.Hostlist(t.Nodes), Sheet: t.Sheet})
	}
	for _, c := range m.Circuits {
		config.Circuits = append(config.Circuits, cluster.Circuit{Name: c.Name, Nodes: m.Hostlist(c.Nodes), Limit: c.Limit})
	}
	return config
}
