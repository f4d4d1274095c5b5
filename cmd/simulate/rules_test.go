package main

import (
	"go/parser"
	"go/token"
	"slices"
	"testing"
)

func TestEveryRuleStillMatchesTheSource(t *testing.T) {
	for _, r := range slices.Concat(rules, hostilePolicy) {
		source, err := r.remove("../..")
		if err == nil {
			_, err = parser.ParseFile(token.NewFileSet(), r.file, source, 0)
		}
		if err != nil {
			t.Errorf("%s: %v", r.name, err)
		}
	}
}
