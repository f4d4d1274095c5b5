package overview

import (
	"strings"
	"testing"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/wire"
)

func TestIdleNodesAreSwitchedOffFirstAndUnannouncedWorkLast(t *testing.T) {
	d := crowded("unannounced", "normal", "low")
	var want []string
	for i := range 10 {
		d.members[i].job = nil
	}
	for _, i := range []int{8, 9, 20, 21} {
		want = append(want, d.members[i].name)
	}
	d.members[20].job.Priority = power.Low
	d.sent[0].Nodes[8], d.sent[0].Nodes[9] = wire.Reading{Setting: 1100, Draw: 1000, Want: 1050, Answering: true}, wire.Reading{Setting: 1000}
	d.Finish(nil)

	var named, unnamed, hopeless api.Problem
	d.AdviseSwitchingOff(&named, 3001, true)
	d.AdviseSwitchingOff(&unnamed, 3001, false)
	d.AdviseSwitchingOff(&hopeless, 29_999, true)
	if named.SwitchOff != hostlist.Compress(want) || !strings.Contains(named.Message, "4 nodes, 2 of them idle") || !strings.HasSuffix(named.Message, "from job low") {
		t.Errorf("got %q, want %v", named.Message, want)
	}
	if unnamed.SwitchOffCount != 4 || unnamed.SwitchOff != "" || strings.Contains(unnamed.Message, "job") || hopeless.Message != "" {
		t.Errorf("got %+v and %+v", unnamed, hopeless)
	}
}
