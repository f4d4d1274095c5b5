package sim

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/reuse"
)

// extremes returns the sums of the registered nodes' lowest and highest settings.
func (l *layout) extremes() (all datasheet.Range) {
	for i := range len(l.nodes) - 1 {
		all.Min, all.Max = all.Min+l.sheet(i).Min, all.Max+l.sheet(i).Max
	}
	return all
}

// demandSiteRecovery ends the faults, and demands that every hall is soon under the site again and that they use its whole cap.
func (s *siteStorm) demandSiteRecovery() {
	s.healAll()
	for _, h := range s.halls {
		if h.holding {
			h.freeHeldWatts()
		}
		h.keepRepairing()
		for _, n := range h.world.nodes {
			h.setDemand(n, highest)
		}
	}
	s.keepRepairingSite()
	s.demandSiteOrder()
	if !s.await(reuseLimit+reuse.Delays(s.slowestHall())+reuse.ReactionTime, func() bool { return s.strandedAtSite() == "" }) {
		s.missWatts("after a healthy %v, %s", reuseLimit, s.strandedAtSite())
	}
	if s.await(reuseLimit, func() bool { return !s.unanswered() }) {
		s.checkHistory()
	}
}

func (s *siteStorm) healAll() {
	s.heal()
	for _, h := range s.halls {
		h.heal()
	}
}

func (s *siteStorm) slowestHall() (slowest datasheet.Timing) {
	for _, h := range s.halls {
		slowest = slowest.Slower(h.slowest())
	}
	return slowest
}

// demandSiteOrder demands that soon every hall is under the site, and nothing is pending at either level.
func (s *siteStorm) demandSiteOrder() {
	limit, slowest := reuseLimit, s.slowestHall()
	for _, h := range s.halls {
		if h.rearranged || s.recovered {
			limit = 2 * findingLimit // a site's recovery waits for its halls'
		}
	}
	// A hall that has left must go down to its base, be added again, and settle, and each step waits for its devices.
	if !s.await(limit+3*reuse.Delays(slowest), func() bool { return s.siteDisorder() == "" }) {
		s.fail("reuse", "after a healthy %v, %s", limit, s.siteDisorder())
	}
}

// keepRepairingSite does, from now on, what only the site's operators can.
func (s *siteStorm) keepRepairingSite() {
	s.after(250*time.Millisecond, s.keepRepairingSite)
	for _, h := range s.halls {
		h.clearMended()
	}
	site := s.log.state
	if !site.Created() || s.unanswered() {
		return
	}
	if site.Doubts.Has(state.DoubtsThatFreeze) {
		for _, kind := range confirmations {
			s.ask(state.Request{Kind: kind})
		}
	}
	s.removeLoads()
	for _, l := range site.Schedule.Limits {
		s.ask(state.Request{Kind: state.RemoveLimit, Name: l.Name})
	}
	lowest := site.LowestCap()
	for _, h := range s.halls {
		if !h.log.state.Created() || h.unanswered() {
			continue
		}
		switch tie, ticket := h.log.state.Tie, s.ticket(h.name); {
		case ticket == nil && (tie == nil || !site.Recovering):
			lowest += h.extremes().Min
			s.ask(state.Request{Kind: state.AddHall, Name: h.name, Watts: h.extremes().Min})
		case ticket == nil:
			h.ask(state.Request{Kind: state.LeaveSite, Force: true})
		case tie == nil:
			h.ask(state.Request{Kind: state.JoinSite, Ticket: ticket})
		case tie.HallID != ticket.HallID:
			h.ask(state.Request{Kind: state.LeaveSite, Force: true})
		case site.Enclave(h.name).Hall.Base < site.Enclave(h.name).Hall.Terms.Floors:
			s.ask(state.Request{Kind: state.SetBase, Name: h.name, Watts: site.Enclave(h.name).Hall.Terms.Floors})
		}
	}
	if lowest > site.Feed {
		s.ask(state.Request{Kind: state.SetFeed, Watts: power.Max})
	} else if lowest > site.Cap {
		s.ask(state.Request{Kind: state.SetCap, Watts: min(lowest+s.watts(0, 3000), site.Feed)})
	}
}

// siteDisorder names something that the site and a hall have yet to agree on, if there is anything.
func (s *siteStorm) siteDisorder() string {
	site := s.log.state
	if !site.Created() || site.Recovering || site.Doubts.Has(state.DoubtsThatFreeze) || len(site.Pending) > 0 {
		return fmt.Sprintf("the site is recovering (%t), or waits for %+v", site.Recovering, site.Pending)
	}
	for _, h := range s.halls {
		own, e := h.log.state, site.Enclave(h.name)
		switch {
		case own.Tie == nil || own.Tie.Leaving || e == nil || !e.Hall.Settled() || e.Hall.Terms != own.Terms():
			return fmt.Sprintf("%s has %+v, and the site has not settled that", h.name, own.Tie)
		case len(own.Pending) > 0 || h.missing(nil) != "":
			return fmt.Sprintf("%s waits for %+v %s", h.name, own.Pending, h.missing(nil))
		}
	}
	return ""
}

// strandedAtSite says so if the nodes, which all want their highest settings, have clearly less than the caps leave them.
func (s *siteStorm) strandedAtSite() string {
	var has, reach, unusable, spans power.Watts
	for _, h := range s.halls {
		own := h.log.state
		var leased, most power.Watts
		for _, n := range h.world.nodes {
			if _, saved := n.reserve(own); saved != nil && !n.unpowered {
				leased, most = leased+n.limit()-saved.Published, most+saved.Range().Max-saved.Published
			}
		}
		if spans += most; slices.ContainsFunc(own.Circuits, func(c *state.Circuit) bool { return len(c.Parts) > 0 }) {
			most = leased
		}
		most = own.Floors() + min(most, own.Headroom())
		has, reach = has+own.Floors()+leased, reach+most
		if own.Tie != nil {
			unusable += max(own.Tie.Base.Watts-most, 0)
		}
	}
	if due := min(s.log.state.Cap-unusable, reach); has < due-spans/20 {
		return fmt.Sprintf("the halls have %d W of the %d W that they could use", has, due)
	}
	return ""
}
