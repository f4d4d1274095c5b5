package scenario

import (
	"fmt"
	"strconv"
	"strings"
)

// TargetKind is the way that a target picks its processes.
type TargetKind uint8

// The kinds, with the field of Target that each uses.
const (
	TargetNodes    TargetKind = iota // Nodes
	TargetRoot                       // N
	TargetLeader                     // the last one known, during an election
	TargetFollower                   // any one root but the leader
	TargetAllRoots
	TargetManager        // N
	TargetEnclaveManager // Enclave: whichever manager serves it
	TargetAllManagers
)

// Target is one item of a fault's target or from.
type Target struct {
	Kind    TargetKind
	N       int // counts from 1
	Enclave string
	Nodes   []int // ascending
}

// IsRoot reports whether targets of the kind pick roots.
func (k TargetKind) IsRoot() bool { return TargetRoot <= k && k <= TargetAllRoots }

// IsRoot reports whether the target picks roots.
func (t Target) IsRoot() bool { return t.Kind.IsRoot() }

var namedTargets = map[TargetKind]string{
	TargetLeader: "root:leader", TargetFollower: "root:follower",
	TargetAllRoots: "root:all", TargetAllManagers: "manager:all",
}

// ParseTarget reads a hostlist, root:WHICH or manager:WHICH.
func (m *Machine) ParseTarget(s string) (Target, error) {
	for kind, name := range namedTargets {
		if s == name {
			return Target{Kind: kind}, nil
		}
	}
	role, which, hasRole := strings.Cut(s, ":")
	if !hasRole {
		nodes, err := m.ParseNodes(s)
		return Target{Nodes: nodes}, err
	}
	n, notNumber := strconv.Atoi(which)
	switch {
	case role == "root" && n >= 1 && n <= m.Roots:
		return Target{Kind: TargetRoot, N: n}, nil
	case role == "manager" && n >= 1 && n <= m.Managers:
		return Target{Kind: TargetManager, N: n}, nil
	case role == "manager" && notNumber != nil && which != "":
		return Target{Kind: TargetEnclaveManager, Enclave: which}, nil
	}
	return Target{}, fmt.Errorf("no such target as %.40q: use a hostlist, root:leader, root:follower, root:all, "+
		"root:1 to root:%d, manager:all, manager:1 to manager:%d, or manager:ENCLAVE", s, m.Roots, m.Managers)
}

// FormatTarget writes what ParseTarget reads.
func (m *Machine) FormatTarget(t Target) string {
	switch t.Kind {
	case TargetNodes:
		return m.Hostlist(t.Nodes)
	case TargetRoot:
		return "root:" + strconv.Itoa(t.N)
	case TargetManager:
		return "manager:" + strconv.Itoa(t.N)
	case TargetEnclaveManager:
		return "manager:" + t.Enclave
	default:
		return namedTargets[t.Kind]
	}
}
