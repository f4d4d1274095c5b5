package overview

import (
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

func TestASiteWarnsOfAHallsSilentNodes(t *testing.T) {
	hall := func(name string, answering uint32) enclave {
		view := root.EnclaveView{Name: name, Answering: true, Totals: wire.Totals{Answering: answering}, Hall: root.HallView{Nodes: 64}}
		return enclave{EnclaveView: view, hall: &state.Hall{Heard: true}}
	}
	var w warning.List
	(&Summary{enclaves: []enclave{hall("east", 4), hall("west", 64)}}).warnOfHalls(&w)
	if got := w.Describe(); len(got) != 1 || !strings.HasPrefix(got[0].Text, "60 nodes do not answer in east:") {
		t.Errorf("the warnings are %+v", got)
	}
}

func TestAHallsAnswersFollowWhatTheSiteWouldLend(t *testing.T) {
	rivals := &allocate.Rivals{Room: 2000}
	for knot := range rivals.Wants { // a normal job that wants it all
		rivals.Wants[knot] = 2000 * int64(min(max(knot+1-water.KnotsPerTier, 0), water.KnotsPerTier)) / water.KnotsPerTier
	}
	s := &Summary{view: root.View{Loan: &root.LoanView{Watts: 10, Binds: true, Rivals: rivals}}}
	s.Cap, s.Tie = 4000, &state.Tie{Base: wire.Base{Watts: 1000}}
	for priority, want := range map[power.Priority]power.Watts{power.High: 2000, power.Normal: 1000, power.Low: 0} {
		needs := []allocate.Need{{Priority: priority, Span: 2000, Want: 2000, Most: 2000}}
		if room := s.siteModel().room(needs, s.Cap, 1000); max(room-want, want-room) > 20 {
			t.Errorf("a %v job would get %v, not %v", priority, room, want)
		}
	}
	if withheld := s.withheldBySite(); withheld != 1000 {
		t.Errorf("the site is said to keep %v from the minimums", withheld)
	}
	rivals.First = 1500
	low := []allocate.Need{{Priority: power.Low, Span: 2000, Want: 2000, Most: 2000}}
	if room := s.siteModelBeside(s.siteModel(), 0).room(low, s.Cap, 1000); room != 1500 {
		t.Errorf("a low job would get %v of its hall's minimum", room)
	}
}

func TestAHallLooksAheadToItsSitesLimits(t *testing.T) {
	site := &wire.SiteCeiling{Cap: 9000, Coming: []wire.SiteLimit{{Name: "dr", Watts: 7500, From: 1100, Until: 1200}}}
	d := &Detail{Summary: &Summary{Time: time.Unix(1000, 0), view: root.View{Loan: &root.LoanView{Rivals: &allocate.Rivals{Room: 2000}, Site: site}}}}
	d.Cap, d.Tie = 4000, &state.Tie{Base: wire.Base{Watts: 1000}}
	if early, late := d.comingLows(99), d.comingLows(100); len(early) != 0 || len(late) != 1 {
		t.Fatalf("%d limits start within 99 s, and %d within 100 s", len(early), len(late))
	}
	needs := []allocate.Need{{Priority: power.Normal, Span: 2000, Want: 2000, Most: 2000}}
	for second, want := range map[int64]power.Watts{1099: 2000, 1100: 500, 1200: 2000} {
		if room := d.siteModelAt(second).room(needs, d.Cap, 1000); room != want {
			t.Errorf("at %d s a job would get %v, not %v", second, room, want)
		}
	}
}

func TestAHallsAnswersCountItsOwnLoadsAtTheSite(t *testing.T) {
	needs := []allocate.Need{{Priority: power.Normal, Span: 4000, Want: 4000, Most: 4000}}
	for _, c := range []struct {
		rivals                 *allocate.Rivals
		told                   wire.SiteWord
		loads, loadsThen, want power.Watts
	}{
		{&allocate.Rivals{Room: 500}, wire.SiteWord{}, 0, 200, 2300},
		{&allocate.Rivals{Room: 500}, wire.SiteWord{}, 0, 800, 1700},
		{&allocate.Rivals{}, wire.SiteWord{Counts: 500, Unfit: 300}, 800, 800, 1700},
		{&allocate.Rivals{}, wire.SiteWord{Counts: 500, Unfit: 300}, 800, 0, 2500},
		{nil, wire.SiteWord{Counts: 500}, 500, 900, 1600},
	} {
		s := &Summary{view: root.View{Loan: &root.LoanView{Binds: true, Rivals: c.rivals}}}
		s.Tie, s.Schedule.Loaded = &state.Tie{Base: wire.Base{Watts: 3000}, Told: &c.told}, c.loads
		if room := s.siteModelBeside(s.siteModel(), c.loadsThen).room(needs, 9000, 1000); room != c.want {
			t.Errorf("with loads of %v and then %v, a job would get %v, not %v", c.loads, c.loadsThen, room, c.want)
		}
	}
}

func TestASitesLoweringFallsOnTheHallsThatBorrow(t *testing.T) {
	hall := func(name string, draw power.Watts) enclave {
		view := root.EnclaveView{Name: name, Answering: true, Totals: wire.Totals{Draw: draw, Want: draw}, Hall: root.HallView{Ceiling: 9000}}
		return enclave{EnclaveView: view, hall: &state.Hall{Base: 1000}}
	}
	s := &Summary{enclaves: []enclave{hall("east", 5000), hall("west", 800)}}
	s.Cap = 9000
	for limit, want := range map[power.Watts]string{4000: "east", 8000: ""} {
		if got := s.previewSite(&state.Request{Kind: state.SetCap, Watts: limit}, &s.Machine, time.Time{}).Halls; strings.Join(got, ",") != want {
			t.Errorf("a cap of %v would affect %v", limit, got)
		}
	}
}

func TestAHallKnowsWhenOtherHallsWouldLose(t *testing.T) {
	rivals := &allocate.Rivals{Room: 2000}
	for knot := range rivals.Wants {
		rivals.Wants[knot] = 1500
	}
	for has, want := range map[power.Watts]power.Watts{1500: 0, 1800: 300, 9000: 1500} {
		if got := (siteModel{1000, rivals}).othersLack(has); got != want {
			t.Errorf("beside %v the others lack %v, not %v", has, got, want)
		}
	}
}

func TestAMinimumOnAFullSiteFallsOnTheOtherHalls(t *testing.T) {
	hall := func(name string, draw power.Watts) enclave {
		view := root.EnclaveView{Name: name, Answering: true, Totals: wire.Totals{Draw: draw, Want: 5000}, Hall: root.HallView{Ceiling: 9000}}
		return enclave{EnclaveView: view, hall: &state.Hall{Base: 1000}}
	}
	s := &Summary{enclaves: []enclave{hall("east", 1000), hall("west", 5000)}}
	s.Cap = 6000
	for minimum, want := range map[power.Watts]string{4000: "west", 1000: ""} {
		got := s.previewSite(&state.Request{Kind: state.SetMinimum, Name: "east", Watts: minimum}, &s.Machine, time.Time{})
		if strings.Join(got.Halls, ",") != want || got.Displaces != (want != "") {
			t.Errorf("a minimum of %v would affect %v", minimum, got.Halls)
		}
	}
}

func TestASiteIsLiftedByItsLimitAndThenOnlyAsFarAsItsFeed(t *testing.T) {
	for feed, steps := range map[power.Watts]int{9000: 1, 9500: 2} {
		site := &wire.SiteCeiling{Cap: 9000, Feed: feed, Binding: wire.SiteLimit{Name: "dr", Watts: 8000}}
		d := &Detail{Summary: &Summary{view: root.View{Loan: &root.LoanView{Rivals: &allocate.Rivals{Room: 2000}, Site: site}}}}
		d.Tie = &state.Tie{Base: wire.Base{Watts: 1000}}
		a := &attempt{model: &model{}, d: d}
		for range 3 {
			a.liftSite(api.Step{Do: api.RaiseLimit, Name: "dr"})
		}
		if len(a.steps) != steps || a.site.rivals.Room != 2000+feed-8000 {
			t.Errorf("under a feed of %v the steps are %+v, which leave %v", feed, a.steps, a.site.rivals.Room)
		}
	}
}
