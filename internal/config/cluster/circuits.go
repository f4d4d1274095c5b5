package cluster

import "wattlease/internal/base/power"

// Circuit is a limit on some nodes that a cluster has from its start. The roots check it when they create the cluster.
type Circuit struct {
	Name  string
	Nodes string // a hostlist
	Limit power.Watts
}

func (c *Circuit) fields() []field {
	return []field{{key: "name", value: &c.Name}, {key: "nodes", value: &c.Nodes}, {key: "limit", value: &c.Limit}}
}

// MarshalYAML writes a circuit as the cluster file has it.
func (c Circuit) MarshalYAML() (any, error) { return encodeFields(c.fields()) }
