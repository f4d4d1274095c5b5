package peers

import (
	"sync/atomic"

	"wattlease/internal/root/consensus"
)

// Place is where a root was last reached.
type Place struct {
	Address  string // as its cluster file has it, with a host name perhaps
	Endpoint string // the same with an IP address, once the root has been reached
}

// address is where another root may be. One that was added to a running cluster is where the log says. Any other is where
// the cluster file says, or else where it has said itself, so it can move without the others being restarted.
type address struct {
	listed  string // empty if the file has none
	added   atomic.Pointer[string]
	claimed atomic.Pointer[string]
	reached atomic.Pointer[Place]
}

// candidates returns the addresses to try, the last one that worked first.
func (a *address) candidates() []string {
	added, claimed := a.added.Load(), a.claimed.Load()
	switch {
	case added != nil:
		return []string{*added}
	case claimed == nil || *claimed == a.listed:
		return []string{a.listed}
	case a.listed == "":
		return []string{*claimed}
	case a.place().Address == *claimed:
		return []string{*claimed, a.listed}
	default:
		return []string{a.listed, *claimed}
	}
}

// isSuperseded reports whether the log has given the root's number to a machine at another address.
func (a *address) isSuperseded(address string) bool {
	added := a.added.Load()
	return added != nil && *added != address
}

// refuses reports whether a caller was removed, and would displace the root that has its number, as a twin.
// This root's log may be the old one, though, and then the caller's hello shows that.
func (a *address) refuses(claimed string, m consensus.Message, receiver Receiver) bool {
	return a.isSuperseded(claimed) && !m.ShowsMove(receiver.Replicas(), claimed)
}

func (a *address) place() Place {
	if reached := a.reached.Load(); reached != nil && !a.isSuperseded(reached.Address) {
		return *reached
	}
	if added := a.added.Load(); added != nil {
		return Place{*added, *added}
	}
	return Place{a.listed, a.listed}
}

// Add takes a root's address from the log.
func (l *Links) Add(id int, address string) {
	if r := l.routes[id]; r != nil && (r.added.Load() == nil || r.isSuperseded(address)) {
		r.added.Store(new(address))
	}
}

// Find says where a root is. Everything that calls another root should ask here, and not
// the cluster file. It is safe for concurrent use.
func (l *Links) Find(id int) Place {
	if r := l.routes[id]; r != nil {
		return r.place()
	}
	return Place{l.config.Addrs[id-1], l.config.Addrs[id-1]}
}
