package overview

import (
	"cmp"
	"slices"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/root/state"
)

// maxVersions bounds a status, since each agent can announce what it likes.
const maxVersions = 20

// agents is what the roots know of the nodes' programs and keys.
type agents struct {
	versions map[string]int
	keys     map[string]string // api.KeyRevoked or api.KeyUnused, for the nodes that have not been heard under their valid keys
}

// captureAgents costs a step for each version, and for each key that is not in use.
func captureAgents(s *state.State) agents {
	captured := agents{versions: s.AgentVersions(), keys: map[string]string{}}
	for _, key := range s.UnusedKeys() {
		captured.keys[key.Node] = api.KeyUnused
		if key.Revoked {
			captured.keys[key.Node] = api.KeyRevoked
		}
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

func (s *Summary) warnOfKeys(w *warning.List) {
	if s.Doubts.Has(state.DoubtKeys) {
		w.Add(warning.TokensInDoubt, "the roots were recovered and may have lost a revocation, so all nodes stay at their floors and other tokens do not work: "+
			"revoke again each token and node's key that had been revoked, rotate again the keys of any nodes that are down and had new ones, and then say `wattlease confirm`")
	}
	names := map[string][]string{}
	for node, key := range s.keys {
		names[key] = append(names[key], node)
	}
	w.About(names[api.KeyRevoked], warning.KeyRevoked, "the key is revoked, so the node gets nothing above its floor. `wattlease node rotate-key` makes a new one")
	w.About(names[api.KeyUnused], warning.KeyUnused, "the key was replaced, and no agent has been heard with the new one. "+
		"Put it on the node and restart the agent, or make another with `wattlease node rotate-key`")
}
