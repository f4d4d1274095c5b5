package layout

import "slices"

// With halls there are several clusters, numbered as in package scenario. Each role's
// endpoints are in that order, and the site has only roots. No agent serves two halls.

// Clusters returns how many there are.
func (l Layout) Clusters() int { return 1 + len(l.Halls) }

// Members returns the numbers, in their role, of a cluster's first and last endpoints.
func (l Layout) Members(cluster int, role Role) (first, last int) {
	switch {
	case role == Root:
		each := l.Roots / l.Clusters()
		return cluster*each + 1, (cluster + 1) * each
	case len(l.Halls) == 0 && role == Manager:
		return 1, l.Managers
	case len(l.Halls) == 0:
		return 1, l.Nodes
	case cluster == 0:
		return 1, 0
	case role == Manager:
		each := l.Managers / len(l.Halls)
		return (cluster-1)*each + 1, cluster * each
	case cluster == 1:
		return 1, l.Halls[0]
	}
	return l.Halls[cluster-2] + 1, l.Halls[cluster-1]
}

// Number returns the number, in its role, of the endpoint that a cluster itself counts as its nth.
func (l Layout) Number(cluster int, role Role, n int) int {
	first, _ := l.Members(cluster, role)
	return first + n - 1
}

// ClusterOf is the inverse of Number.
func (l Layout) ClusterOf(e Endpoint) (cluster, n int) {
	role, number := l.Role(e)
	switch {
	case len(l.Halls) == 0:
	case role == Root:
		cluster = (number - 1) / (l.Roots / l.Clusters())
	case role == Manager:
		cluster = 1 + (number-1)/(l.Managers/len(l.Halls))
	default:
		before, _ := slices.BinarySearch(l.Halls, number)
		cluster = 1 + before
	}
	return cluster, number - l.Number(cluster, role, 1) + 1
}

// RootAddrs returns the addresses of a cluster's roots, in order, as its cluster file has them.
func (l Layout) RootAddrs(cluster int) (addrs []string) {
	for n, last := l.Members(cluster, Root); n <= last; n++ {
		addrs = append(addrs, l.Addr(l.Endpoint(Root, n)).String())
	}
	return addrs
}

// Agents counts the nodes' processes.
func (l Layout) Agents() int { return l.groupOf(l.Nodes, l.NodesPerProcess) + 1 }

// groupOf returns which group a node is in, counted from 0, if each cluster's nodes are taken so many at a time.
func (l Layout) groupOf(node, size int) (group int) {
	before := 0
	for _, last := range l.Halls {
		if node <= last {
			break
		}
		group, before = group+(last-before+size-1)/size, last
	}
	return group + (node-1-before)/size
}

// firstOf is the inverse of groupOf. It returns the group's first node, or for a group past the last, the node after the last.
func (l Layout) firstOf(group, size int) int {
	before := 0
	for _, last := range l.Halls {
		groups := (last - before + size - 1) / size
		if group < groups {
			break
		}
		group, before = group-groups, last
	}
	return min(before+group*size, l.Nodes) + 1
}
