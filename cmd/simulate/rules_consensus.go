package main

// consensusRules are those of a replica.
var consensusRules = []rule{
	{"a root that restarts waits to be admitted (trap 3)", "root/consensus/replica.go", "r.compareLogs()", "r.compareLogs(); for _, p := range r.peers { if r.node == nil && p.report.Last.Index > 0 { r.admit(r.term, r.last()) } }"},
	{"a root promises nothing before its disk has synced", "root/consensus/durability.go", "r.writing, r.writePromises = true, promises", "r.writing = true; defer r.keep(promises)"},
}
