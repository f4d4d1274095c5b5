package peers

import "sync/atomic"

// Place is where a root was last reached.
type Place struct {
	Address  string // as its cluster file has it, with a host name perhaps
	Endpoint string // the same with an IP address, once the root has been reached
}

// address is where another root may be: where the cluster file says, or else where
// it has said itself. So a root can move without the others being restarted.
type address struct {
	listed  string
	claimed atomic.Pointer[string]
	reached atomic.Pointer[Place]
}

// candidates returns the addresses to try, the last one that worked first.
func (a *address) candidates() []string {
	claimed := a.claimed.Load()
	switch {
	case claimed == nil || *claimed == a.listed:
		return []string{a.listed}
	case a.place().Address == *claimed:
		return []string{*claimed, a.listed}
	default:
		return []string{a.listed, *claimed}
	}
}

func (a *address) place() Place {
	if reached := a.reached.Load(); reached != nil {
		return *reached
	}
	return Place{a.listed, a.listed}
}

// Find says where a root is. Everything that calls another root should ask here, and not
// the cluster file. It is safe for concurrent use.
func (l *Links) Find(id int) Place {
	if r := l.routes[id]; r != nil {
		return r.place()
	}
	return Place{l.config.Addrs[id-1], l.config.Addrs[id-1]}
}
