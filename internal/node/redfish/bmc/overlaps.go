package bmc

import (
	"cmp"
	"slices"
	"strings"
)

// The kinds of part that a limit may cover. A module is a CPU with its GPUs.
const (
	module, allGPUs, gpu, cpu, memory = "module", "gpus", "gpu", "cpu", "memory"
	unknownPart                       = "part"
)

// coverage reads a kind of part from a PhysicalContext, or failing that from an ID.
func coverage(name string) string {
	has := func(word string) bool { return strings.Contains(strings.ToLower(name), word) }
	switch {
	case has("gpusubsystem"), has("hgx_chassis"):
		return allGPUs
	case has("gpu"), has("accelerator"):
		return gpu
	case has("cpu"):
		return cpu
	case has("processormodule"):
		return module
	case has("memory"):
		return memory
	}
	return unknownPart
}

// byPreference puts first a control that is not kept in flash, and then the newer schemas.
func byPreference(a, b *Limit) int {
	rank := func(l *Limit) int {
		if id := strings.ToLower(idOf(l.Path)); strings.Contains(id, "volatile") && !strings.Contains(id, "nonvolatile") {
			return -1
		}
		return slices.Index([]Kind{Control, EnvironmentMetrics, Power}, l.Kind)
	}
	return cmp.Compare(rank(a), rank(b))
}

// withoutOverlaps takes the widest limits, and one for each part. A limit on a part of an unknown kind might overlap any other.
func withoutOverlaps(parts []*Limit) (chosen []*Limit) {
	has := func(covers string) bool {
		return slices.ContainsFunc(parts, func(l *Limit) bool { return l.Covers == covers && l.unfit == nil })
	}
	for _, l := range slices.SortedStableFunc(slices.Values(parts), byPreference) {
		within := has(module) && l.Covers != module || has(allGPUs) && l.Covers == gpu
		twin := slices.ContainsFunc(chosen, func(o *Limit) bool { return o.part() == l.part() })
		if !within && !twin && l.Covers != unknownPart && l.unfit == nil {
			chosen = append(chosen, l)
		}
	}
	slices.SortStableFunc(chosen, func(a, b *Limit) int { return cmp.Compare(a.Path, b.Path) })
	return chosen
}

// part is the same for a limit and its twin that is kept in flash.
func (l *Limit) part() string {
	return l.home + strings.NewReplacer("nonvolatile", "", "volatile", "").Replace(strings.ToLower(idOf(l.Path)))
}
