package main

// partRules keep a real node's hardware from being believed to hold a limit that it does not.
var partRules = []rule{
	{"a part that is only watched is never written", "node/parts/checked.go", "case c.access == ReadOnly:", "case false:"},
	{"a part is written only within its range", "node/parts/checked.go", "case limit < d.Min || limit > d.Max:", "case false:"},
	{"a part's ignored write is an error", "node/parts/checked.go", "case got != limit:", "case got < limit:"},
	{"a part's wrapped write is an error", "node/parts/checked.go", "case got != limit:", "case got > limit:"},
	{"a part's draw from before a gap is no reading", "node/parts/mean.go", "> longestGap {", "< 0 {"},
	{"a part's RAPL limit counts only while it is on", "node/parts/rapl/rapl.go", " || enabled == 0", " || enabled > 1"},
	{"a part's RAPL limit is the higher of its two", "node/parts/rapl/rapl.go", "highest = max(highest, limit)", "highest = limit"},
	{"a part's hwmon number is not kept", "node/parts/hwmon/hwmon.go", "attr.Resolve(link)", "attr.Dir(link), error(nil)"},
	{"a part's NVML limit is the higher of asked and enforced", "node/parts/nvml/nvml.go", "max(asked, enforced)", "min(asked, enforced)"},
	{"a part on the bus that NVML misses stops enforcing", "node/parts/nvml/bus.go", "present > found", "present < 0"},
	{"a part that is unfit stops enforcing", "node/parts/discover/discover.go", "failure = inv.Unfit", "failure = nil"},
	{"a part that is named must be found", "node/parts/discover/discover.go", "maps.Clone(o.Ranges)", "map[string]bool{}"},
}
