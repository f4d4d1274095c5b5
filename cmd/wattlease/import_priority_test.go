package main

import (
	"maps"
	"strings"
	"testing"

	"wattlease/internal/base/power"
)

func TestImportRefusesTwoPrioritiesForAPartition(t *testing.T) {
	command := importCommand{Device: "ideal", logFlags: logFlags{Priority: []string{"a=high", "a=low"}}}
	if err := command.Run(); err == nil || !strings.Contains(err.Error(), `"a" is both high and low`) {
		t.Errorf("got %v, want a refusal that names the partition", err)
	}
	got, err := partitionPriorities([]string{"a=high", "b=low"})
	if want := (map[string]power.Priority{"a": power.High, "b": power.Low}); err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}
