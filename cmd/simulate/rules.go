package main

import "slices"

// rule is a safety rule, and an edit of the source that removes it. The edit is
// laid over the source for one build, so production code has no switch for it.
type rule struct {
	name     string
	file     string // under internal/
	old, new string // old occurs once in the file
}

// rules must follow the code: a test fails when one no longer matches.
var rules = slices.Concat(partRules, guardRules, leaseRules, offerRules, stateRules, scheduleRules, keyRules, shadowRules, realNodeRules, billRules, consensusRules)
