package overview

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/water"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// describeHalls returns nil unless the cluster is a site.
func (s *Summary) describeHalls() (halls []api.Hall) {
	for _, e := range s.enclaves {
		if h := e.hall; h != nil {
			halls = append(halls, api.Hall{
				Name: e.Name, State: e.hallState(), Usage: e.usage(), Jobs: e.Hall.Jobs, BaseW: int64(h.Base), MinimumW: int64(h.Minimum), ReservedW: int64(h.Floors()),
				LoanW: int64(e.offer), HeldW: int64(e.held), FloorsW: int64(h.Terms.Needed()), CeilingW: int64(e.Hall.Ceiling), Reclaim: h.Terms.Linger.Hold.Spec().ReclaimAfter,
			})
		}
	}
	return halls
}

func (e enclave) hallState() string {
	switch {
	case e.hall.Outside():
		return api.HallOutside
	case !e.Answering:
		return api.HallSilent
	case e.hall.Terms.Base.Watts == 0, e.hall.Terms.Joining != 0:
		return api.HallJoining
	case e.Hall.Alone:
		return api.HallAlone
	}
	return api.HallBorrowing
}

// unfit reports whether a hall has yet to come down to what the site holds for it.
func (e enclave) unfit() bool { return e.Answering && e.Totals.Setting > e.hall.Floors()+e.held }

// describeSite returns nil unless the cluster is a hall.
func (s *Summary) describeSite() *api.Site {
	tie, loan := s.Tie, s.view.Loan
	if tie == nil || tie.Parted || loan == nil {
		return nil
	}
	site := &api.Site{
		Hall: tie.Hall, Roots: tie.Roots, State: api.HallBorrowing,
		BaseW: int64(tie.Base.Watts), LoanW: int64(loan.Watts), Binds: loan.Binds, SilenceMS: loan.Silence.Milliseconds(),
	}
	switch {
	case tie.Leaving:
		site.State = api.HallLeaving
	case tie.Base.Watts == 0:
		site.State = api.HallJoining
	case loan.Stage == offers.Alone:
		site.State = api.HallAlone
	}
	return site
}

func (s *Summary) siteBinds() bool { return s.view.Loan != nil && s.view.Loan.Binds }

// siteModel is what a hall's site would let it have.
type siteModel struct {
	sure   power.Watts      // the base, and the present loan too if the rivals are unknown
	rivals *allocate.Rivals // or nil
}

func (s *Summary) siteModel() siteModel {
	switch loan := s.view.Loan; {
	case loan != nil && loan.Rivals != nil:
		return siteModel{s.Tie.Base.Watts, loan.Rivals}
	case s.siteBinds():
		return siteModel{sure: s.Tie.Base.Watts + loan.Watts}
	}
	return siteModel{sure: power.Max}
}

// lending returns the model of a site that has so much room above its bases.
func (m siteModel) lending(room power.Watts) siteModel {
	m.rivals = new(*m.rivals)
	m.rivals.Room = max(room, 0)
	return m
}

// siteModelAt also counts the limits that the site has said it will have by some second.
func (s *Summary) siteModelAt(second int64) siteModel {
	m := s.siteModel()
	if ends := s.keptLoanEnds(); ends != 0 && second >= ends {
		return siteModel{sure: s.Tie.Base.Watts}
	}
	if m.rivals != nil && s.view.Loan.Site != nil {
		site := s.view.Loan.Site
		m = m.lending(m.rivals.Room - (site.Gross() - site.GrossAt(second)))
	}
	return m
}

// siteModelBeside takes the hall's own loads off a model, if they come to that much. They use up what the site lends, and then this hall's base.
func (s *Summary) siteModelBeside(m siteModel, loads power.Watts) siteModel {
	switch {
	case s.Tie == nil || s.Tie.Told == nil || m.sure == power.Max:
	case m.rivals == nil:
		m.sure -= max(loads-s.Credit(), 0)
	default:
		room := m.rivals.Room - s.Tie.Told.Unfit - (loads - s.Schedule.Loaded)
		m = m.lending(room)
		m.sure += max(min(room, 0), -loads)
	}
	return m
}

// keptLoanEnds returns the second at which a hall that has lost its site will give up the loan that it keeps, or 0.
func (s *Summary) keptLoanEnds() int64 {
	if loan := s.view.Loan; loan != nil && loan.Stage == offers.Alone && loan.Watts > 0 && s.Tie.Told != nil {
		return s.Tie.Told.Falls
	}
	return 0
}

// room returns what some nodes would share, under the site and a ceiling, beside the watts that are taken anyway.
func (m siteModel) room(needs []allocate.Need, ceiling, taken power.Watts) power.Watts {
	has := m.sure
	if m.rivals != nil {
		has += m.rivals.Loan(needs, m.sure-taken, ceiling-taken)
	}
	return max(min(has, ceiling)-taken, 0)
}

// othersLack returns what the other halls would want in vain, if this one had so many watts.
func (m siteModel) othersLack(has power.Watts) power.Watts {
	if m.rivals == nil {
		return 0
	}
	return max(m.rivals.Wants.At(water.TierPeak)-max(m.rivals.Room-max(has-m.sure, 0), 0), 0)
}

// withheldBySite returns by how much the site leaves the jobs' minimums less than the hall's own ceiling does.
func (s *Summary) withheldBySite() power.Watts {
	m := s.siteModelBeside(s.siteModel(), s.Schedule.Loaded)
	if m.rivals != nil { // the present loan may be lower for other reasons, such as a ramp
		m.sure += max(s.view.Loan.Watts, m.rivals.Leave(water.Minimums))
	}
	return max(s.Ceiling()-m.sure, 0)
}

func (s *Summary) warnOfHalls(w *warning.List) {
	var doubted []string
	for _, e := range s.enclaves {
		if e.hall.Doubted && e.unfit() {
			w.Add(warning.HoldOff, "the site was recovered, so it lends nothing until hall %s is down to its base; `wattlease status` there names any silent nodes that hold more", e.Name)
		} else if e.hall.Doubted {
			doubted = append(doubted, e.Name)
		}
		switch state, hold := e.hallState(), e.hall.Terms.Linger.Hold; {
		case state == api.HallSilent && e.hall.Terms.Joining != 0:
			w.Add(warning.HallCutOff, "hall %s fell silent before it fitted its base and its loan, so it may still draw %v: check its roots and the link, or run `wattlease hall remove --force` if it has no power", e.Name, e.hall.Terms.Joining)
		case state == api.HallSilent && hold != 0 && e.held > 0:
			w.Add(warning.HallCutOff, "hall %s is not heard, and its loan of %v stays held beside its base, since it has nodes with %v: check its roots and the link", e.Name, e.held.Round(), hold)
		case state == api.HallAlone && hold != 0 && e.held > 0:
			w.Add(warning.HallCutOff, "hall %s borrows no more, but %v stays held beside its base, since it has nodes with %v: `wattlease status` there says why", e.Name, e.held.Round(), hold)
		case state == api.HallSilent:
			w.Add(warning.HallCutOff, "hall %s is not heard, so it gets only its base of %v: check its roots and the link", e.Name, e.hall.Base)
		case state == api.HallAlone:
			w.Add(warning.HallCutOff, "hall %s does not hear the site in time, so it gets only its base of %v: check the link", e.Name, e.hall.Base)
		}
		if short := e.Hall.MinimumShort; short > 0 && !s.Recovering {
			w.Add(warning.MinimumsUnmet, "hall %s gets only %v of its minimum of %v, since the halls' minimums and bases pass the ceiling: lower one, or raise the cap", e.Name, max(e.hall.Minimum-short, e.hall.Base).Round(), e.hall.Minimum)
		}
		if floors := e.hall.Terms.Needed(); floors > e.hall.Base {
			w.Add(warning.FloorsOverBase, "the floors of hall %s, %v, pass its base of %v: raise the base with `wattlease hall base`", e.Name, floors, e.hall.Base)
		}
	}
	s.warnOfSilenceInHalls(w)
	if len(doubted) > 0 && s.Recovering {
		w.Add(warning.HoldOff, "the site was recovered, so it lends nothing until it has heard the base of %s. If a hall is gone for good or has never joined, run `wattlease hall remove --force`", briefList(doubted))
	} else if s.Recovering {
		w.Add(warning.HoldOff, "the site was recovered, so it lends nothing until no further hall has been heard for about 12 s")
	}
	if name := s.view.Stranger; name != "" {
		w.Add(warning.HallUncounted, "a cluster asks for watts as hall %s, which is not on record or belongs to another cluster, so its draw is not counted: run `wattlease site leave --force` there, and add a hall for it. If it is that hall, restored on other roots, run `wattlease site join` there", name)
	}
}

func (s *Summary) warnOfSilenceInHalls(w *warning.List) {
	var halls []string
	silent := 0
	for _, e := range s.enclaves {
		if u := e.usage(); e.Answering && u.Answering < u.Nodes {
			halls, silent = append(halls, e.Name), silent+u.Nodes-u.Answering
		}
	}
	w.AboutUnnamed(silent, warning.NodesSilent, "%s not answer in %s: `wattlease status` there says why", text.Count(silent, "node does", "nodes do"), briefList(halls))
}

// overdrawnHalls names the halls with devices that ignore their grants, and those with machines that are simulated by default.
func (s *Summary) overdrawnHalls() (disobeying, untold []string) {
	for _, e := range s.enclaves {
		if int(e.hall.Terms.Overdrawn) > e.Hall.Untold {
			disobeying = append(disobeying, e.Name)
		}
		if e.Hall.Untold > 0 {
			untold = append(untold, e.Name)
		}
	}
	return disobeying, untold
}

func (s *Summary) warnOfSite(w *warning.List, site *api.Site) {
	if site == nil {
		return
	}
	advice := fmt.Sprintf("check the site's roots (%s), the link, and that its `wattlease status` lists hall %s", shorten(strings.Join(site.Roots, ", ")), site.Hall)
	silent, base := s.view.Loan.Silence > time.Second, s.Tie.Base.Watts
	switch {
	case site.State == api.HallJoining && s.Tie.Joining && silent:
		w.Add(warning.SiteUnheard, "the site has not answered, so only this cluster's own cap holds: %s", advice)
	case site.State == api.HallJoining && !s.Tie.Joining && !s.Recovering && !s.Doubts.Has(state.DoubtsThatFreeze):
		w.Add(warning.HoldOff, "the roots were recovered, so all nodes stay at their floors until the site has named the base: %s. If none of the earlier roots is left, run `wattlease site join` again", advice)
	case site.State == api.HallLeaving && silent:
		w.Add(warning.SiteUnheard, "the site has not heard that this hall is leaving; if the site is gone for good, run `wattlease site leave --force`")
	case site.State == api.HallAlone && site.LoanW > 0:
		w.Add(warning.SiteUnheard, "the site does not answer in time, so this hall keeps its loan of %v, and follows no new limit of the site: %s", s.view.Loan.Watts.Round(), advice)
	case site.State == api.HallAlone:
		w.Add(warning.SiteUnheard, "the site does not answer in time, so this hall shares only its base of %v: %s", base, advice)
	}
	if floors := s.neededFloors(); floors > base && base != 0 && !s.LevelsWithinBase {
		w.Add(warning.FloorsOverBase, "the floors, %v, pass this hall's base of %v, so no floor can rise: run `wattlease hall base` at the site", floors, base)
	} else if over := s.loadsOverBase(); over > 0 {
		w.Add(warning.FloorsOverBase, "this hall's loads pass by %v what its base and the site have room for, with all its nodes at their floors: "+
			"check the link to the site, raise the site's cap, or lower another hall's base", over.Round())
	}
}

// loadsOverBase leaves out what the site is about to make room for.
func (s *Summary) loadsOverBase() power.Watts {
	room := s.BaseRoom(state.Now)
	if told := s.Tie.Told; told != nil && s.view.Loan.Stage != offers.Alone {
		room.Loads = min(room.Loads, told.Unfit)
	}
	if room.Limit == 0 || room.Loads == 0 {
		return 0
	}
	return -room.Beside(s.Floors)
}

// contacts tells of the halls that have stopped borrowing since the last summary, or begun again. In a hall that is the hall itself.
func (w *Watcher) contacts(s *Summary) string {
	if s.Time.Sub(w.elected) < offers.GiveUpAfter { // a new leader has yet to hear from the other level
		w.borrowing = map[string]bool{}
		return ""
	}
	halls := s.describeHalls()
	if site := s.describeSite(); site != nil {
		halls = []api.Hall{{Name: site.Hall, State: site.State}}
	}
	var changes []string
	for _, h := range halls {
		switch was, known := w.borrowing[h.Name]; {
		case h.State == api.HallBorrowing && known && !was:
			changes = append(changes, "hall "+h.Name+" borrows from the site again")
		case (h.State == api.HallAlone || h.State == api.HallSilent) && was:
			changes = append(changes, "hall "+h.Name+" and the site lost contact")
		case h.State == api.HallOutside || h.State == api.HallJoining || h.State == api.HallLeaving:
			delete(w.borrowing, h.Name)
			continue
		}
		w.borrowing[h.Name] = h.State == api.HallBorrowing
	}
	return shorten(strings.Join(changes, "; "))
}

// previewSite estimates a change at a site, which knows its halls' totals and no job.
func (s *Summary) previewSite(r *state.Request, then *state.Machine, at time.Time) *api.Preview {
	ceiling, floors, usage := then.CeilingAfter(r), s.neededFloors(), s.Usage()
	var unusable, wanted, claimed power.Watts // claimed is what one hall would gain at others' cost
	var borrowers, waiting []string
	if r.Kind == state.AddHall {
		floors, unusable = floors+r.Watts, r.Watts
	}
	for _, e := range s.enclaves {
		base, want := e.hall.Base, e.Totals.Want
		if e.Name == r.Name && (r.Kind == state.SetBase || r.Kind == state.RemoveHall) {
			floors, base = floors+r.Watts-base, r.Watts
		}
		if e.Answering {
			want = min(want, e.Hall.Ceiling, cmp.Or(e.Hall.Usable, want))
		}
		unusable, wanted = unusable+max(base-want, 0), wanted+want
		if e.Name == r.Name && (r.Kind == state.SetMinimum || r.Kind == state.SetBase) {
			claimed = max(base, min(want, r.Watts)) - max(e.hall.Base, e.Totals.Draw)
		} else if want > base {
			borrowers = append(borrowers, e.Name)
		}
		if e.Totals.Throttled > 0 {
			waiting = append(waiting, e.Name)
		}
	}
	preview := &api.Preview{
		Summary: Describe(r), CapW: int64(s.Cap), CeilingW: int64(ceiling), FloorsW: int64(floors), Effects: []api.Effect{}, OfSite: true,
		DrawBeforeW: usage.DrawW, DrawAfterW: int64(min(wanted, max(ceiling, floors)-unusable)),
	}
	preview.FollowMS = followTime(datasheet.Timing{Settle: s.settle}).Milliseconds() // a site knows no more of its halls' devices
	if !at.IsZero() {
		preview.At, preview.DrawBeforeW = at, int64(min(wanted, max(then.Ceiling(), floors)-unusable))
	}
	switch change, noise := preview.DrawAfterW-preview.DrawBeforeW, preview.DrawBeforeW/100; {
	case change < -noise:
		preview.Halls = borrowers
	case claimed > power.Watts(noise) && wanted > max(ceiling, floors)-unusable:
		preview.Halls, preview.Displaces = borrowers, len(borrowers) > 0
	case change > noise:
		preview.Halls = waiting
	}
	if r.Kind == state.SetCap {
		preview.CapW = int64(r.Watts)
	}
	return preview
}

// describeHallRequest returns "" for a request that is not about a hall or its site.
func describeHallRequest(r *state.Request) (described string) {
	switch r.Kind {
	case state.AddHall:
		described = fmt.Sprintf("add hall %s with a base of %v", r.Name, r.Watts)
	case state.SetBase:
		described = fmt.Sprintf("set the base of %s to %v", r.Name, r.Watts)
	case state.SetMinimum:
		described = fmt.Sprintf("set the minimum of %s to %v", r.Name, r.Watts)
	case state.RemoveHall:
		described = "remove hall " + r.Name
	case state.JoinSite:
		described = fmt.Sprintf("join the site at %s as hall %s", shorten(strings.Join(r.Ticket.Roots, ", ")), r.Ticket.Hall)
	case state.LeaveSite:
		described = "leave the site, with no higher cap than the base"
	}
	if r.Force {
		described += ", by force"
	}
	return described
}
