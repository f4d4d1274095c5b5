package apiserver

import (
	"context"
	"slices"
	"sync"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

const (
	// longList is the length, in bytes, from which an operator's hostlist is rewritten
	// with ranges, so that the history can show it.
	longList = 200

	// bytesPerName is the length of a hostlist, for each registered node, from which a notice's is rewritten.
	bytesPerName = 16

	// bytesPerJob is how much text one change may have, for each job that the cluster takes. A list of jobs may fill the body, since users
	// choose their names, and a long one is applied in parts.
	bytesPerJob = 100

	// A reconciliation's nodes, and nodesPerLine for each of its jobs, come to at most longestList.
	// A longer one would stall the leader's loop until the other roots elect a new leader.
	nodesPerLine = 5
	longestList  = 300_000

	// morePerNode is how many more jobs a reconciliation may have on the average node, which are suspended or share it.
	morePerNode = 8
)

// hostlistsOf returns the places where a request names nodes.
func hostlistsOf(r *state.Request) []*string {
	lists := []*string{&r.Nodes}
	for i := range r.Jobs {
		lists = append(lists, &r.Jobs[i].Nodes)
		if dates := r.Notes.Dates; dates != nil && dates.Unsure != nil && dates.Unsure[i] != "" {
			lists = append(lists, &dates.Unsure[i])
		}
	}
	return lists
}

// countNamed counts repeats too. Its cost follows the length of the lists.
func countNamed(lists []*string) (named, length int, _ error) {
	for _, list := range lists {
		count, err := countNodes(*list)
		if err != nil {
			return 0, 0, err
		}
		named, length = named+count, length+len(*list)
		if named > hostlist.MaxNames {
			return 0, 0, problemf(api.CodeInvalid, "the jobs together name over %d nodes", hostlist.MaxNames)
		}
	}
	return named, length, nil
}

func countNodes(list string) (int, error) {
	count, err := hostlist.Count(list)
	if err != nil {
		return 0, problemf(api.CodeInvalid, "%v", err)
	}
	if count > state.MaxNodes {
		return 0, problemf(api.CodeInvalid, "the hostlist names %d nodes, and a cluster has at most %d", count, state.MaxNodes)
	}
	return count, nil
}

func expand(list string) ([]string, error) {
	if _, err := countNodes(list); err != nil {
		return nil, err
	}
	return hostlist.Expand(list)
}

// shortenLists pays for a request's hostlists, and rewrites those that would cost
// the roots' loops more than they need. It returns how many nodes they then name.
func (s *server) shortenLists(ctx context.Context, r *state.Request) (int, error) {
	if r.Kind == state.AddCircuit || r.Kind == state.ImportCircuits {
		return s.divideCircuits(ctx, r)
	}
	c, lists := callerOf(ctx), hostlistsOf(r)
	named, length, err := countNamed(lists)
	if err != nil {
		return 0, err
	}
	if length == 0 && r.Jobs == nil {
		return 0, nil
	}
	if problem := c.bill.payForNodes(ctx, r.Kind, s.weigh(r.Kind, named)); problem != nil {
		return 0, problem
	}
	if err := s.checkShareNodes(ctx, r); err != nil {
		return 0, err
	}
	switch nodes := c.seen.NodeCount; {
	case r.Kind.IsNotice() && (named > nodes || length > nodes*bytesPerName):
		err = s.keepRegistered(ctx, lists)
	case !r.Kind.IsNotice() && length > longList:
		err = s.inTurn(ctx, func() error { return rewriteWithRanges(&r.Nodes) })
	default:
		return named, s.checkSizeNow(ctx, r, named)
	}
	if err != nil {
		return 0, err
	}
	named, _, _ = countNamed(lists) // they were valid before
	return named, s.checkSizeNow(ctx, r, named)
}

// checkShareNodes refuses a share on a node that its job does not have. The node that was meant would be billed by another share, or by none.
func (s *server) checkShareNodes(ctx context.Context, r *state.Request) error {
	type job struct {
		id, nodes string
		shares    []state.Share
	}
	var named []job
	add := func(j job) {
		if slices.ContainsFunc(j.shares, func(share state.Share) bool { return share.Nodes != "" }) {
			named = append(named, j)
		}
	}
	add(job{r.Name, r.Nodes, r.Shares[r.Name]})
	for i, line := range r.Jobs {
		if dates := r.Notes.Dates; dates != nil {
			add(job{line.Name, line.Nodes, dates.Shares[i]})
		} else {
			add(job{line.Name, line.Nodes, r.Shares[line.Name]})
		}
	}
	if len(named) == 0 {
		return nil
	}
	return s.inTurn(ctx, func() error {
		for _, j := range named {
			if node := nodeOutside(j.nodes, j.shares); node != "" {
				return problemf(api.CodeInvalid, "a share of job %q names %s, which is not among the job's nodes", j.id, node)
			}
		}
		return nil
	})
}

// nodeOutside returns a node that a share names and a hostlist lacks, or "". All those lists have been counted.
func nodeOutside(list string, shares []state.Share) (outside string) {
	has := map[string]bool{}
	_ = hostlist.Each(list, func(name []byte) { has[string(name)] = true })
	for _, share := range shares {
		_ = hostlist.Each(share.Nodes, func(name []byte) {
			if outside == "" && !has[string(name)] {
				outside = string(name)
			}
		})
	}
	return outside
}

func (s *server) checkSizeNow(ctx context.Context, r *state.Request, named int) error {
	nodes, err := s.nodeCount(ctx, func(nodes int) bool { return checkSize(r, named, nodes) == nil })
	if err != nil {
		return err
	}
	return checkSize(r, named, nodes)
}

// checkSize bounds one change on a cluster of that many nodes, since every root's loop applies it in one go.
func checkSize(r *state.Request, named, nodes int) error {
	if most := state.MostJobs(nodes); len(r.Jobs) > most {
		return problemf(api.CodeInvalid, "the list has %d jobs, and this cluster takes at most %d", len(r.Jobs), most)
	}
	most := nodes + state.MostJobs(nodes)
	if r.Kind == state.ReconcileJobs {
		most += nodes * morePerNode
	}
	if named > most {
		return problemf(api.CodeInvalid, "the request names %d nodes, and on this cluster one change may name %d", named, most)
	}
	if size := named + nodesPerLine*len(r.Jobs); size > longestList {
		return problemf(api.CodeInvalid, "the list has %d jobs on %d nodes; its nodes plus %d for each job may come to %d, so leave out the smallest jobs",
			len(r.Jobs), named, nodesPerLine, longestList)
	}
	if size, most := r.TextSize(), state.MostJobs(nodes)*bytesPerJob; size > most && r.Kind != state.ReconcileJobs {
		return problemf(api.CodeInvalid, "the request has %d bytes of ids, names and hostlists, and on this cluster one change may have %d", size, most)
	}
	return nil
}

func rewriteWithRanges(list *string) error {
	names, _ := hostlist.Expand(*list) // it has been counted
	for _, name := range names {
		if len(name) > wire.MaxName {
			return problemf(api.CodeInvalid, "a node's name has at most %d bytes, not %q", wire.MaxName, name)
		}
	}
	if shorter := hostlist.Compress(names); len(shorter) < len(*list) {
		*list = shorter
	}
	return nil
}

// keepRegistered leaves out repeats and the nodes that the state would skip. A
// scheduler may have far more nodes than are under this cap.
func (s *server) keepRegistered(ctx context.Context, lists []*string) error {
	registered, err := s.registered.fresh(ctx)
	if err != nil {
		return err
	}
	return s.inTurn(ctx, func() error {
		isRegistered := registered.set()
		for _, list := range lists {
			*list = keepOnly(*list, isRegistered)
		}
		return nil
	})
}

// keepOnly returns the first name if none is wanted, since an empty list would be invalid.
func keepOnly(list string, wanted map[string]bool) string {
	var kept []string
	first := ""
	_ = hostlist.Each(list, func(name []byte) { // it has been counted
		if wanted[string(name)] {
			kept = append(kept, string(name))
		} else if first == "" {
			first = string(name)
		}
	})
	if len(kept) == 0 {
		return first
	}
	return hostlist.Compress(kept)
}

// registry has at least the nodes that were registered after a change.
type registry struct {
	changed uint64
	set     func() map[string]bool
}

// captureRegistry reads after a barrier, or a job could miss nodes whose addition was acknowledged before its notice.
func (s *server) captureRegistry() (registry, error) {
	last, _ := s.registered.latest()
	return afterBarrier(s.root.Context(), s, func(r *root.Root) registry {
		if r.State().Changed == last.changed {
			return last
		}
		return registryOf(r.State())
	})
}

// registryOf includes the nodes that are off, since a job gets those as they come on.
func registryOf(s *state.State) registry {
	names := s.NodeNames()
	for n := range s.OffNodes() {
		names = append(names, n.Name)
	}
	return registry{s.Changed, sync.OnceValue(func() map[string]bool {
		set := make(map[string]bool, len(names))
		for _, name := range names {
			set[name] = true
		}
		return set
	})}
}
