package discover

import (
	"slices"

	"wattlease/internal/node/parts"
)

// choose leaves out candidates until no two overlap, and returns the one that only senses the whole node, or nil.
func choose(all []*candidate) (meter *candidate) {
	inUse := func(kinds ...parts.Kind) []*candidate {
		return slices.DeleteFunc(slices.Clone(all), func(c *candidate) bool { return c.unused != "" || !slices.Contains(kinds, c.Kind) })
	}
	leaveOut := func(some []*candidate, why string) {
		for _, c := range some {
			c.unused = why
		}
	}

	nodes := inUse(parts.Node)
	if limits := slices.DeleteFunc(slices.Clone(nodes), (*candidate).Fixed); len(limits) > 0 {
		node := preferNamed(limits)
		leaveOut(all, "the limit of "+node.Name+" covers it")
		node.unused = ""
		return nil
	}
	if len(nodes) > 0 {
		meter = preferNamed(nodes)
		leaveOut(nodes, meter.Name+" senses the same")
	}

	// No interface says which GPUs a module has, so modules are used only if all of them can be capped.
	modules := slices.DeleteFunc(slices.Clone(all), func(c *candidate) bool { return c.Kind != parts.Module })
	if slices.ContainsFunc(modules, func(c *candidate) bool { return c.unused != "" || c.Fixed() }) {
		leaveOut(modules, "not every module can be capped, so their packages and GPUs are used")
	} else if len(modules) > 0 {
		leaveOut(inUse(parts.Package, parts.GPU), "the limit of its module covers it")
	}

	taken := map[string]bool{}
	for _, c := range all {
		if taken[c.Name] {
			c.unused = "another driver serves it"
		} else if c.unused == "" {
			taken[c.Name] = true
		}
	}
	return meter
}

func preferNamed(some []*candidate) *candidate {
	return some[max(slices.IndexFunc(some, func(c *candidate) bool { return c.named }), 0)]
}
