package main

import (
	"go/parser"
	"go/token"
	"slices"
	"testing"
)

func TestEveryRuleStillMatchesTheSource(t *testing.T) {
	for _, r := range slices.Concat(rules, hostilePolicy) {
		sources, err := edit("../..", []rule{r})
		for path, source := range sources {
			_, err = parser.ParseFile(token.NewFileSet(), path, source, 0)
		}
		if err != nil {
			t.Errorf("%s: %v", r.name, err)
		}
	}
}
