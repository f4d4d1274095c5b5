package api

import (
	"errors"
	"reflect"
)

// NodeTable is a list of nodes in about a fifth of the bytes. Each list but Groups has one entry for each node.
type NodeTable struct {
	Groups   []NodeGroup `json:"groups" doc:"In the order of the nodes"`
	Name     []string    `json:"name"`
	State    []string    `json:"state"`
	Address  []string    `json:"address"`
	SettingW []int64     `json:"setting_w"`
	DrawW    []*int64    `json:"draw_w"`
	WantW    []*int64    `json:"want_w"`
}

// NodeGroup is some neighbours in a NodeTable that differ only in its columns.
type NodeGroup struct {
	Nodes int  `json:"nodes" doc:"How many"`
	Like  Node `json:"like" doc:"The first of them"`
}

// Tabulate returns the table of some nodes.
func Tabulate(nodes []Node) NodeTable {
	count := len(nodes)
	t := NodeTable{
		Name: make([]string, count), State: make([]string, count), Address: make([]string, count),
		SettingW: make([]int64, count), DrawW: make([]*int64, count), WantW: make([]*int64, count),
	}
	var like Node
	for i := range nodes {
		n := &nodes[i]
		t.Name[i], t.State[i], t.Address[i], t.SettingW[i], t.DrawW[i], t.WantW[i] = n.Name, n.State, n.Address, n.SettingW, n.DrawW, n.WantW
		if t.fill(&like, i); i == 0 || !reflect.DeepEqual(&like, n) {
			like, t.Groups = *n, append(t.Groups, NodeGroup{Like: *n})
		}
		t.Groups[len(t.Groups)-1].Nodes++
	}
	return t
}

func (t *NodeTable) fill(n *Node, i int) {
	n.Name, n.State, n.Address, n.SettingW, n.DrawW, n.WantW = t.Name[i], t.State[i], t.Address[i], t.SettingW[i], t.DrawW[i], t.WantW[i]
}

var errUnevenTable = errors.New("the lists in the table of nodes differ in length")

// Nodes undoes Tabulate. The nodes of a group share their lists.
func (t *NodeTable) Nodes() ([]Node, error) {
	count := len(t.Name)
	if len(t.State) != count || len(t.Address) != count || len(t.SettingW) != count || len(t.DrawW) != count || len(t.WantW) != count {
		return nil, errUnevenTable
	}
	nodes := make([]Node, 0, count)
	for _, g := range t.Groups {
		if g.Nodes > count-len(nodes) {
			return nil, errUnevenTable
		}
		for range g.Nodes {
			t.fill(&g.Like, len(nodes))
			nodes = append(nodes, g.Like)
		}
	}
	if len(nodes) != count {
		return nil, errUnevenTable
	}
	return nodes, nil
}
