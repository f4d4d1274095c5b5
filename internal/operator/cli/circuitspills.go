package cli

import (
	"context"
	"fmt"
	"maps"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// spill is an ignored cell next to a circuit's nodes. It may be a remark, or the rest of a hostlist
// that has a comma and no quotes. Only the names of the nodes and circuits can tell which.
type spill struct {
	line                         int
	circuit, nodes, column, text string
}

func (r *circuitReader) noteSpills(circuit string, cells []string) {
	for _, i := range []int{r.nodes - 1, r.nodes + 1} {
		if i < 0 || i >= len(cells) || i == r.name || i == r.limit {
			continue
		}
		if count, err := hostlist.Count(cells[i]); err == nil && count > 0 {
			r.spills = append(r.spills, spill{r.Line, circuit, cells[r.nodes], r.Names[i], cells[i]})
		}
	}
}

// checkSpills refuses a file that would leave nodes out of their circuits.
func checkSpills(ctx context.Context, c *client.Client, spills []spill, file api.ImportCircuits) error {
	if len(spills) == 0 {
		return nil
	}
	nodes, err := c.AllNodes(ctx)
	if err != nil {
		return err
	}
	registered := map[string]bool{}
	for _, n := range nodes {
		registered[n.Name] = true
	}
	known, err := c.Circuits(ctx, "")
	if err != nil {
		return err
	}
	circuits := hostlist.Groups{}
	for _, circuit := range known.Circuits {
		circuits[circuit.Name] = circuit.Members
	}
	for _, circuit := range file.Circuits {
		circuits[circuit.Name] = circuit.Nodes
	}
	maps.DeleteFunc(circuits, func(name, _ string) bool { return registered[name] })
	for _, s := range spills {
		if s.dropsNodes(registered) || s.dropsCircuit(circuits) {
			return fmt.Errorf("line %d: %.40q in column %.40q names nodes that circuit %s would not get; put all its nodes in one cell, in quotes, or move that column away from the nodes",
				s.line, s.text, s.column, s.circuit)
		}
	}
	return nil
}

func (s spill) dropsNodes(registered map[string]bool) bool {
	if count, _ := hostlist.Count(s.text); count > len(registered) { // no remark is such a list, and it may be slow to go through
		return true
	}
	var named []string
	_ = hostlist.Each(s.text, func(name []byte) { // it was checked when it was noted
		if registered[string(name)] {
			named = append(named, string(name))
		}
	})
	return len(named) > 0 && !sameNodes(s.nodes, s.nodes+","+hostlist.Compress(named))
}

// dropsCircuit reports whether the cell names a circuit apart from the row's own. One around it is its parent, and one within it is no loss.
func (s spill) dropsCircuit(circuits hostlist.Groups) bool {
	lists, err := circuits.Resolve(s.nodes, s.text)
	if err != nil || lists[1] == s.text { // the roots refuse what cannot be resolved
		return false
	}
	own, err := hostlist.NewMatcher(lists[0])
	return err == nil && !own.Meets(lists[1])
}
