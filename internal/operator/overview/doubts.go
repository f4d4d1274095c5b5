package overview

import (
	"fmt"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/root/state"
)

const limitsNothing = "a cap of %v limits nothing: all nodes together take at most %v"

// Doubt says why a valid request looks like a slip of the hand, or returns "". It
// runs on the loop.
func Doubt(s *state.State, r *state.Request) string {
	switch {
	case r.Kind == state.SetCap && s.FeedInDoubt:
		return "the first cap after a recovery is also the feed; if the building delivers more, an admin can say so with `wattlease feed set`"
	case r.Kind == state.SetCap && r.Watts > s.Cap: // a lowering must not wait for the sum
		if most := sumOfMaxima(s); r.Watts > most {
			return fmt.Sprintf(limitsNothing, r.Watts, most)
		}
	case r.Kind == state.SetFeed && r.Watts > s.Feed:
		if most := sumOfMaxima(s); r.Watts > most {
			return fmt.Sprintf("a feed of %v guards against nothing: all nodes together take at most %v", r.Watts, most)
		}
	case r.Kind == state.RemoveNodes && namesMember(s, r.Nodes):
		return "their floors stay reserved until you have powered them down and said `wattlease node off`"
	case r.Kind == state.EndJob && s.Job(r.Name) == nil:
		return fmt.Sprintf("no running job has the id %q", r.Name)
	}
	return ""
}

func namesMember(s *state.State, nodes string) (found bool) {
	_ = hostlist.Each(nodes, func(name []byte) { found = found || s.Node(string(name)) != nil }) // the state refuses a bad list
	return found
}
