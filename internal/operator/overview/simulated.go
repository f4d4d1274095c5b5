package overview

import (
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/root/state"
)

// simulations are the nodes whose devices are simulated.
type simulations struct {
	count     int
	names     []string // only beside real nodes
	mayBeReal []string // as state.Node.MayBeReal says, strays included
}

func captureSimulations(s *state.State, strays []state.Stray) simulations {
	found := simulations{count: s.SimulatedCount()}
	if s.HasReal {
		found.names = s.SimulatedNames()
	}
	for _, name := range found.names {
		if s.Node(name).MayBeReal() {
			found.mayBeReal = append(found.mayBeReal, name)
		}
	}
	for _, stray := range strays {
		if stray.MayBeReal() {
			found.mayBeReal = append(found.mayBeReal, stray.Node)
		}
	}
	return found
}

func (s *Summary) describeSimulated() api.Simulated {
	count, names := s.simulations.count, s.simulations.names
	for _, e := range s.enclaves {
		if e.Hall.Simulated > 0 {
			count, names = count+e.Hall.Simulated, append(names, e.Name)
		}
	}
	return api.Simulated{Nodes: count, Names: hostlist.Compress(names)}
}

func (s *Summary) warnOfSimulations(w *warning.List) {
	for _, e := range s.enclaves {
		if untold := e.Hall.Untold; untold > 0 {
			w.Add(warning.SimulatedByDefault, "in hall %s, %s simulated only because the agent was given no mode, so nothing caps the machine and no limit over it is enforced. "+
				"`wattlease status` there names them", e.Name, text.Count(untold, "node is", "nodes are"))
		}
	}
	w.About(s.simulations.mayBeReal, warning.SimulatedByDefault, "simulated only because the agent was given no mode, so nothing caps the machine and no limit over it is enforced. "+
		"Run its agent with `wattlease-guard enforce`, or with --simulate if no real machine is meant")
}
