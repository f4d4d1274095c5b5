package state

import (
	"bytes"
	"fmt"
	"testing"
)

func TestAStateWithMapsAlwaysEncodesAlike(t *testing.T) {
	s := must((&Genesis{Limits: Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}).First())
	s.Runs.LastList.Ran = map[string]int64{}
	for job := range 50 {
		s.Runs.LastList.Ran[fmt.Sprint(job)] = 1000
	}
	if backup := s.Snapshot(); !bytes.Equal(must(Restore(backup)).Snapshot(), backup) {
		t.Error("a snapshot that was read and written again has other bytes")
	}
}
