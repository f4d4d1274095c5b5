package overview

import (
	"reflect"
	"strings"
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// twoHungryJobs are "0" and "1", of ten nodes each, under a cap that binds.
func twoHungryJobs(pinned bool) *Detail {
	d := machine(1, 20)
	d.Cap = 40_000
	for i := range d.members {
		d.members[i].limits, d.sent[0].Nodes[i].Want = datasheet.Range{Max: 3100}, 3000
		d.members[i].job.Pinned, d.members[i].job.Owner.User = pinned, "ana"
	}
	d.Finish(nil)
	return d
}

func TestAStartsPreviewLeavesAPinnedPriority(t *testing.T) {
	d, nodes := twoHungryJobs(true), []string{}
	for _, m := range d.members[10:] {
		nodes = append(nodes, m.name)
	}
	start := &state.Request{Kind: state.StartJob, Name: "0", Priority: power.High}
	if got := d.Preview(start, nodes).Effects; len(got) != 0 {
		t.Errorf("a start that changes nothing has the effects %+v", got)
	}
	start.Owner.User = "bob"
	if got := d.Preview(start, nodes).Effects; len(got) == 0 {
		t.Error("another user's job has inherited the pin")
	}
}

func TestARepeatedStartsPreviewAssumesNoNewDemand(t *testing.T) {
	d, nodes := twoHungryJobs(false), []string{}
	for i := 10; i < 20; i++ {
		d.members[i].Want, nodes = 1500, append(nodes, d.members[i].name)
	}
	start := &state.Request{Kind: state.StartJob, Name: "0", Priority: d.members[10].job.Priority}
	for _, start.Priority = range []power.Priority{start.Priority, power.High} {
		if got := d.Preview(start, nodes).Effects; len(got) != 0 {
			t.Errorf("as %v, a job that has all that it wants has the effects %+v", start.Priority, got)
		}
	}
	if got := d.Preview(start, nodes[1:]).Effects; len(got) == 0 {
		t.Error("a new run on other nodes is not assumed to want more")
	}
}

func TestAStartsPreviewTakesTheJobFromItsOldNodes(t *testing.T) {
	d := twoHungryJobs(false)
	d.members[10].job.Priority = power.High // of job 0
	start := d.after(&d.Machine, &state.Request{Kind: state.StartJob, Name: "0", Priority: power.High}, []string{"n000000"})
	var has []string
	for _, m := range start.members {
		if m.job != nil && m.job.Name == "0" {
			has = append(has, m.name)
		}
	}
	if !reflect.DeepEqual(has, []string{"n000000"}) {
		t.Errorf("the job would have %v", has)
	}
}

func TestAStartThatAPinOverrulesSaysSo(t *testing.T) {
	s := state.New()
	s.Apply(1, state.Command{Genesis: &state.Genesis{Limits: state.Limits{Min: 1200, Max: 3100}, Cap: 200_000, Nodes: "n[1-64]"}})
	start := &state.Request{Kind: state.StartJob, Name: "a", Nodes: "n1", Priority: power.High, Reason: "by hand"}
	s.Apply(2, state.Command{Request: start})
	if note := Caution(s, start); note != "" {
		t.Errorf("with no pin, the note is %q", note)
	}
	s.Apply(3, state.Command{Request: &state.Request{Kind: state.SetJobPriority, Name: "a", Priority: power.Low}})
	if note := Caution(s, start); !strings.Contains(note, "keeps the priority low") {
		t.Errorf("the note is %q", note)
	}
}
