package cli

import (
	"testing"

	"wattlease/internal/operator/api"
)

func TestANodeWithAnUntestedPartHasNotPassed(t *testing.T) {
	result := judgeTests(7, []api.Node{{Name: "n1", State: api.NodeOK, Tested: true, PartlyTested: true}, {Name: "n2", State: api.NodeOK, Tested: true}})
	if result != (testResult{Revision: 7, Passed: "n2", Partly: "n1"}) || result.err() == nil {
		t.Errorf("got %+v and %v", result, result.err())
	}
}

func TestANodeWhoseTestWasDroppedHasNotPassed(t *testing.T) {
	result := judgeTests(7, []api.Node{{Name: "n1", State: api.NodeOK}})
	if result != (testResult{Revision: 7, Undecided: "n1"}) || result.err() == nil {
		t.Errorf("got %+v and %v", result, result.err())
	}
}
