package overview

import (
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

func TestAPreviewCountsIdleNodesAtTheirDraw(t *testing.T) {
	d := crowded("1", "2", "idle")
	for i := 20; i < 30; i++ {
		d.members[i].Reading = wire.Reading{Setting: 1000, Draw: 400, Want: 1000, Answering: true}
	}
	if p := d.Preview(&state.Request{Kind: state.SetCap, Watts: 90_000}, nil); p.DrawAfterW != 64_000 {
		t.Errorf("got %+v", p)
	}
}

func TestAPreviewOfALaterLimitTakesTheLoadsAsTheyAre(t *testing.T) {
	const now = 1_800_000_000
	d := crowded("1", "2", "3")
	d.Schedule.Loads, d.Schedule.Loaded = []state.Load{{Name: "cooling", Watts: 1000, TTL: 30, Fallback: 20_000}}, 1000
	r := state.Request{Kind: state.AddLimit, Name: "dr", Watts: 50_000, Times: &state.Times{From: now + 100}, Now: calendar.Period{From: now, Until: now}}
	if p := d.Preview(&r, nil); p.CeilingW != 49_000 {
		t.Errorf("got %+v", p)
	}
}

func TestAPreviewGivesMoreToNodesWhoseMaximumIsRaised(t *testing.T) {
	d := crowded("1", "2", "held")
	for i := 20; i < 30; i++ {
		m := &d.members[i]
		m.limits.Max, m.Want = 1200, 1200
		m.registered = &datasheet.Sheet{Range: m.limits, Device: datasheet.Ideal}
	}
	if p := d.Preview(&state.Request{Kind: state.SetHardware, Max: 3000}, d.all[20:].names()); len(p.Effects) != 3 {
		t.Errorf("got %+v", p)
	}
}

func TestUnannouncedWorkIsSwitchedOffBeforeAHighJob(t *testing.T) {
	d := crowded("unannounced", "high", "higher")
	for i := range 10 {
		d.members[i].job = nil
	}
	d.members[10].job.Priority, d.members[20].job.Priority = power.High, power.High
	d.Finish(nil)
	var advice api.Problem
	if d.AdviseSwitchingOff(&advice, 3001, true); advice.SwitchOffCount != 4 || strings.Contains(advice.Message, "job") {
		t.Errorf("got %q", advice.Message)
	}
}

func TestARampedCapIsOverdueOnlyAfterItsRamp(t *testing.T) {
	for now, want := range map[int64]bool{103: false, 110: true} {
		s := &Summary{}
		s.Time, s.history = time.Unix(now, 0), []*state.Change{{Request: state.Request{Kind: state.SetCap, At: 1000}, Result: state.Result{Revision: 4}}}
		s.pending = []pending{{Pending: state.Pending{Revision: 4, Arrived: 100}}}
		if got := slices.ContainsFunc(s.Status(Surroundings{}).Warnings, func(w api.Warning) bool { return w.Code == "cap_overdue" }); got != want {
			t.Errorf("after %d s: overdue is %t", now, got)
		}
	}
}

func TestSmallFallsAreToldTogetherAndOnce(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	w, lapses := Watcher{}, []lapse{{48, at(1), at(5)}, {48, at(10), at(14)}}
	if early := w.scatteredFalls(lapses, at(16), 64); early.Title != "" {
		t.Errorf("while the second may still grow: %+v", early)
	}
	event := w.scatteredFalls(lapses, at(30), 64)
	w.told = append(w.told, event.At)
	if again := w.scatteredFalls(lapses, at(31), 64); !strings.Contains(event.Title, "96 falls") || again.Title != "" {
		t.Errorf("got %q, and then %q", event.Title, again.Title)
	}
}

func TestALaterStartNamesTheEndThatStays(t *testing.T) {
	sc := state.Schedule{Limits: []state.NamedLimit{{Name: "dr", Times: state.Times{From: 60, Until: 7200}}}}
	for length, want := range map[int64]bool{0: true, 7140: false} {
		note := cautionOfLaterStart(&sc, &state.Request{Kind: state.ChangeLimit, Name: "dr", Times: &state.Times{From: 3600, For: length}})
		if strings.Contains(note, "02:00 UTC") != want {
			t.Errorf("for %d s: got %q", length, note)
		}
	}
}

func TestASiteSaysWhereDevicesDisobey(t *testing.T) {
	s := &Summary{enclaves: []enclave{{nodes: 9}}}
	s.IsSite, s.enclaves[0].Name, s.enclaves[0].Answering, s.enclaves[0].Totals = true, "east", true, wire.Totals{Answering: 9, Departing: 2}
	var w warning.List
	s.warnOfDepartures(&w, api.Status{Usage: s.Usage()})
	if said := w.Describe(); len(said) != 1 || !strings.Contains(said[0].Text, "east") || !strings.Contains(s.NoteOfDepartures(), "2 devices") {
		t.Errorf("got %+v and %q", said, s.NoteOfDepartures())
	}
}
