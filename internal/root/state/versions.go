package state

import "maps"

// A format is a set of fields for log entries and snapshots, and the rules by which entries are applied. A leader gives
// each entry the newest format that every root knows. The first entry of a newer format thus changes the rules
// on all replicas at one place in the log, and they never change back.
const (
	// Format is the newest that this code knows.
	Format = 3
	// OldestSharedFormat is that of the oldest roots that this code can run beside. It also reads format 1.
	OldestSharedFormat = 2
)

// Format returns the format whose rules are in effect. Code that applies an entry differently from
// an older format, or proposes what an older format lacks, must ask this first.
func (s *State) Format() int { return s.format }

func (s *State) raiseFormat(format int) {
	if format <= s.format {
		return
	}
	s.format = format
	s.touchAllCircuits()            // so that each gets its stage
	for _, n := range s.overdrawn { // in any order, as each changes only its own node
		s.recount(n)
	}
}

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
