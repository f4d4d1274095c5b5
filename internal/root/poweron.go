package root

import (
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/root/state"
)

// overtakeOff comes before a request that switches nodes on or adds them. It has the log refuse the earlier requests
// to switch any of them off that still wait for probes. Their callers may have given up, and one that was saved
// later would free the floors of machines that are booting, and so are still silent.
func (l *leader) overtakeOff(nodes string) {
	ls := l.root.leadership
	if len(ls.offChecks) == 0 && !l.agents.IsProbing() {
		return
	}
	on := map[string]bool{}
	_ = hostlist.Each(nodes, func(name []byte) { on[string(name)] = true }) // the state refuses a bad list
	ls.offChecks = slices.DeleteFunc(ls.offChecks, func(c *offCheck) bool {
		both := slices.DeleteFunc(slices.Clone(c.names), func(name string) bool { return !on[name] })
		if len(both) == 0 {
			return false
		}
		c.request.Overtaken = hostlist.Brief(both)
		ls.propose(state.Command{Request: &c.request}, c.done)
		return true
	})
	l.agents.SwitchOn(on)
}
