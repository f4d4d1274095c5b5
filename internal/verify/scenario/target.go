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
	TargetHall   // Nodes, and the hall's roots and managers
	TargetReader // of the meter
)

// Target is one item of a fault's target or from.
type Target struct {
	Kind    TargetKind
	Cluster int // whose roots or managers it picks
	N       int // counts from 1
	Enclave string
	Nodes   []int // ascending
}

// IsRoot reports whether targets of the kind pick roots.
func (k TargetKind) IsRoot() bool { return TargetRoot <= k && k <= TargetAllRoots }

// IsRoot reports whether the target picks roots.
func (t Target) IsRoot() bool { return t.Kind.IsRoot() || t.Kind == TargetHall }

// Concerns reports whether the target picks among that cluster's roots or managers.
func (t Target) Concerns(cluster int) bool {
	return t.Cluster == cluster || t.Cluster == EveryHall && cluster != Top
}

var namedTargets = map[TargetKind]string{
	TargetLeader: "root:leader", TargetFollower: "root:follower",
	TargetAllRoots: "root:all", TargetAllManagers: "manager:all",
}

// ParseTarget reads a hostlist, root:WHICH or manager:WHICH. With halls, those two
// follow a hall's name and a slash, and it also reads site:WHICH and hall:NAME.
func (m *Machine) ParseTarget(s string) (Target, error) {
	if s == Reader && m.Meter != nil {
		return Target{Kind: TargetReader}, nil
	}
	if len(m.Halls) == 0 || !strings.Contains(s, ":") {
		return m.parseInCluster(s)
	}
	if name, isHall := strings.CutPrefix(s, "hall:"); isHall && m.IsHall(name) {
		return Target{Kind: TargetHall, Cluster: m.hallNumber(name), Nodes: m.Halls[m.hallNumber(name)-1].Nodes}, nil
	}
	cluster, own := EveryHall, s
	if which, ofSite := strings.CutPrefix(s, "site:"); ofSite {
		cluster, own = Top, "root:"+which
	} else if name, rest, _ := strings.Cut(s, "/"); m.IsHall(name) {
		cluster, own = m.hallNumber(name), rest
	}
	t, err := m.parseInCluster(own)
	t.Cluster = cluster
	if needsNoHall := t.Kind == TargetAllRoots || t.Kind == TargetAllManagers || t.Kind == TargetEnclaveManager; err == nil && (cluster != EveryHall || needsNoHall) {
		return t, nil
	}
	return Target{}, fmt.Errorf("no such target as %.40q: with halls, use a hostlist, site:leader, site:all, site:1 to site:%d, hall:NAME, manager:ENCLAVE, "+
		"or a hall's own as in %[3]s/root:leader and %[3]s/manager:1", s, m.Roots, m.Halls[0].Name)
}

func (m *Machine) parseInCluster(s string) (Target, error) {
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
	switch own := m.formatInCluster(t); {
	case t.Kind == TargetReader:
		return Reader
	case t.Kind == TargetHall:
		return "hall:" + m.Halls[t.Cluster-1].Name
	case len(m.Halls) == 0 || t.Kind == TargetNodes || t.Cluster == EveryHall:
		return own
	case t.Cluster == Top:
		return "site:" + strings.TrimPrefix(own, "root:")
	default:
		return m.Halls[t.Cluster-1].Name + "/" + own
	}
}

func (m *Machine) formatInCluster(t Target) string {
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
