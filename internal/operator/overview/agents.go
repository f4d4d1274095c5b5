package overview

import (
	"cmp"
	"slices"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// maxVersions bounds a status, since each agent can announce what it likes.
const maxVersions = 20

// agents is what the roots know of the nodes' programs and keys.
type agents struct {
	versions map[string]int
	keyless  map[string]state.NodeKey // by node: those that have not been heard under their valid keys
}

// captureAgents costs a step for each version, and for each key that is not in use.
func captureAgents(s *state.State) agents {
	captured := agents{versions: s.AgentVersions(), keyless: map[string]state.NodeKey{}}
	for _, key := range s.UnusedKeys() {
		captured.keyless[key.Node] = key
	}
	return captured
}

func (a agents) describeVersions() []api.Agents {
	described := []api.Agents{}
	for version, nodes := range a.versions {
		described = append(described, api.Agents{Version: version, Nodes: nodes})
	}
	slices.SortFunc(described, func(a, b api.Agents) int { return cmp.Or(b.Nodes-a.Nodes, cmp.Compare(a.Version, b.Version)) })
	return described[:min(len(described), maxVersions)]
}

func (a agents) lacksKey(node string) bool {
	_, lacks := a.keyless[node]
	return lacks
}

func (a agents) warnOfKeys(w *warnings) {
	var revoked, replaced []string
	for node, key := range a.keyless {
		if key.Revoked {
			revoked = append(revoked, node)
		} else {
			replaced = append(replaced, node)
		}
	}
	w.about(revoked, "key_revoked", "the key is revoked, so the node gets nothing above its floor. `wattlease node rotate-key` makes a new one")
	w.about(replaced, "key_unused", "the key was replaced, and no agent has been heard with the new one. "+
		"Put it on the node and restart the agent, or make another with `wattlease node rotate-key`")
}
