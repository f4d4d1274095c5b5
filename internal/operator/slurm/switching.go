package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// lookPeriod spaces the looks at nodes that are shutting down.
const lookPeriod = 2 * time.Second

// SwitchOff says `node off` for each of these nodes once it has fallen silent, so that one which
// stays up keeps no other's floor reserved. It goes on until all are off or ctx ends.
// A node that is switched on meanwhile stays on: Slurm may boot it while its ResumeFailProgram still runs.
func SwitchOff(ctx context.Context, roots *client.Client, list string) error {
	if _, err := hostlist.Count(list); err != nil {
		return err
	}
	began := time.Now()
	var last error
	for {
		err := switchOffSilent(ctx, roots, began, list)
		refused := client.OutcomeOf(err) == client.Refused && !mayPass(err)
		if err == nil || refused {
			return err
		}
		if ctx.Err() == nil || last == nil { // an earlier cause says more than the deadline does
			last = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w; floors stay reserved until `wattlease node off`", last)
		case <-time.After(lookPeriod):
		}
	}
}

// An agent without a valid key is silent whether or not it runs. If its node failed to power
// down, the floor that it draws would be leased to others.
var errNoValidKey = &api.Problem{
	Code:    api.CodeRefused,
	Message: "with no valid key in use, silence does not show that a node is down; its floor stays reserved until `wattlease node off`",
}

// stillHeard is the cause of a refusal that ends once the agents have stopped.
const stillHeard = "still_heard"

// overtaken is the cause of a refusal for a `node on` that is not yet saved. The next refusal names its nodes.
const overtaken = "conflict"

// mayPass reports whether a refusal is worth another try.
func mayPass(err error) bool {
	problem, ok := errors.AsType[*api.Problem](err)
	return ok && (problem.Cause == stillHeard || problem.Cause == overtaken)
}

// switchOffSilent returns nil if all the nodes are now off, but for silent ones that were switched on after began.
func switchOffSilent(ctx context.Context, roots *client.Client, began time.Time, list string) error {
	nodes, err := managed(ctx, roots, list)
	if err != nil {
		return err
	}
	var silent, answering, keyless []string
	for _, n := range nodes {
		switch {
		case len(n.Unserved) == 0 && (n.State == api.NodeOff || n.MovingTo == api.MovingOff):
		case n.Key != "":
			keyless = append(keyless, n.Name)
		case n.State == api.NodeSilent || n.State == api.NodeOff: // one that is off has a floor reserved if it was heard, or after a recovery
			silent = append(silent, n.Name)
		default:
			answering = append(answering, n.Name)
		}
	}
	err = switchOffUnheard(ctx, roots, began, silent)
	switch {
	case err != nil:
		return err
	case len(answering) > 0:
		return &api.Problem{Code: api.CodeRefused, Cause: stillHeard, Message: "agents still answer on " + api.Shorten(hostlist.Compress(answering), 200)}
	case len(keyless) > 0:
		return fmt.Errorf("%s: %w", api.Shorten(hostlist.Compress(keyless), 200), errNoValidKey)
	}
	return nil
}

// switchOffUnheard says `node off`, and says it again without the nodes that the roots hear, or that were switched on after began.
// A node is listed as silent when its manager does not hear it, though the leader may. It returns the last refusal for a node that is heard.
func switchOffUnheard(ctx context.Context, roots *client.Client, began time.Time, names []string) (refusal error) {
	for len(names) > 0 {
		_, err := roots.NodesOffSince(ctx, began, api.NodesOff{Change: api.Change{Reason: reason}, Nodes: hostlist.Compress(names)})
		problem, ok := errors.AsType[*api.Problem](err)
		if !ok || problem.Heard == "" && problem.SwitchedOn == "" {
			return cmp.Or(err, refusal)
		}
		staying := map[string]bool{}
		_ = hostlist.Each(cmp.Or(problem.Heard, problem.SwitchedOn), func(name []byte) { staying[string(name)] = true }) // the roots wrote it
		rest := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return staying[name] })
		if len(rest) == len(names) {
			return err
		}
		if names = rest; problem.Heard != "" {
			refusal = err
		}
	}
	return refusal
}

const reason = "Slurm's power saving"

// SwitchOn says `node on`, and returns nil only once the nodes' floors are reserved, so that they may be powered.
func SwitchOn(ctx context.Context, roots *client.Client, list string) error {
	nodes, err := managed(ctx, roots, list)
	if err != nil || len(nodes) == 0 {
		return err
	}
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	saved, err := roots.NodesOn(ctx, api.NodesOn{Change: api.Change{Reason: reason}, Nodes: hostlist.Compress(names)})
	if err != nil {
		return err
	}
	for ctx.Err() == nil {
		progress, err := roots.Progress(ctx, saved.Revision, time.Second)
		switch {
		case progress.Enforced:
			return nil
		case progress.Done():
			return fmt.Errorf("revision %d did not take effect: %w", saved.Revision, &client.UnenforcedError{Progress: progress})
		case client.OutcomeOf(err) == client.Refused:
			return err
		}
	}
	return fmt.Errorf("the floors are not yet free: revision %d is %w", saved.Revision, &client.UnenforcedError{})
}

// managed returns the registered nodes of a hostlist, and those of the circuits that it names. Slurm may have others.
func managed(ctx context.Context, roots *client.Client, list string) ([]api.Node, error) {
	names, err := hostlist.Expand(list)
	if err != nil {
		return nil, err
	}
	all, err := roots.Nodes(ctx, "", "")
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	listed := func(name string) bool {
		_, found := slices.BinarySearch(names, name)
		return found
	}
	return slices.DeleteFunc(all, func(n api.Node) bool {
		return n.Enclave == "" || !listed(n.Name) && !listed(n.Circuit) && !slices.ContainsFunc(n.OuterCircuits, listed)
	}), nil
}
