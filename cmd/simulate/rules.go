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
var rules = slices.Concat(protocolRules, nodeRules, guardRules, redfishRules, managerRules, rootRules, stateRules, holdRules, siteRules, meterRules, consensusRules)

// hostilePolicy makes every share arbitrary. The real policy asks for little that
// the ledger would have to refuse, which hides whether the ledger would.
var hostilePolicy = []rule{
	{"hostile shares for nodes", "policy/allocate/pool.go", "return power.Watts(s.pool.needs[s.index].share)", "n := s.pool.needs[s.index]; return power.Watts([...]int32{0, n.share, n.most, n.most / 2}[(uint64(s.pool.level*240)+uint64(n.dither))*0x9e3779b97f4a7c15>>62])"},
	{"hostile shares for enclaves", "policy/allocate/machine.go", "\ttaken(level)\n", "\ttaken(level)\nfor i := range claims { claims[i].Share *= power.Watts(1 + (int(level*30)+i)%2) }\n"},
}
