package state

import "maps"

// AgentVersions counts the members by the version that their agents last announced.
func (s *State) AgentVersions() map[string]int { return maps.Clone(s.versions) }

func (s *State) setVersion(n *Node, version string) {
	s.countVersion(n, -1)
	n.Version = version
	s.countVersion(n, 1)
}

func (s *State) countVersion(n *Node, more int) {
	if n.Version == "" {
		return
	}
	s.versions[n.Version] += more
	if s.versions[n.Version] == 0 {
		delete(s.versions, n.Version)
	}
}
