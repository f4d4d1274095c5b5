package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
)

// MaxLimits is how many named limits there may be, those that are still to come included.
const MaxLimits = 100

// limitsForOperators is how many of those places no grid token can take, so that one gone wrong does not shut operators out.
const limitsForOperators = 20

// CapRamp names the limit that takes the machine gently from one cap to another. On the way down the
// cap stays as it was until that limit starts; on the way up the limit is the old cap, and has just ended.
const CapRamp = "cap"

// NamedLimit holds the whole machine, or one circuit, under Watts for some time.
type NamedLimit struct {
	Name  string
	Watts power.Watts
	Ramp  power.Rate `cbor:",omitempty"` // at which it is approached and left; 0 for at once
	Times
	Actor, Reason string `cbor:",omitempty"`

	// Left is the seconds that remain of a limit that was given a length while the clocks
	// disagreed. Its Until is then counted from the later clock, and is only a bound.
	Left int64 `cbor:",omitempty"`

	Circuit string `cbor:",omitempty"` // empty for the whole machine
	Share   string `cbor:",omitempty"` // how Watts was asked for, such as "20% under the cap of 24MW"
	Changed int64  `cbor:",omitempty"` // when its spell began, if that was after From; see spells.go
	Rise    Rise   `cbor:",omitzero"`

	Top     power.Watts `cbor:",omitempty"` // the highest cap since it got a ramp; its last rise ends there
	Removed bool        `cbor:",omitempty"` // a removal has left only its rise
	Editor  string      `cbor:",omitempty"` // who last gave it other watts, hours or a reason
}

// Times say when a limit is in effect. In a request, a From of 0 is now, and an Until of 0 is For later, or never.
type Times struct {
	From, Until int64            `cbor:",omitempty"`
	For         int64            `cbor:",omitempty"`
	Zone        string           `cbor:",omitempty"` // in which its times are printed
	Daily       *calendar.Hours  `cbor:",omitempty"` // it is in effect only in these
	Offsets     calendar.Offsets `cbor:",omitempty"` // of Zone, with Daily
}

func (l NamedLimit) name() string { return l.Name }

// Limit returns the limit with that name.
func (sc *Schedule) Limit(name string) (NamedLimit, bool) { return find(sc.Limits, name) }

// Periods returns, in order, those in which it is in effect that are nearest to a time, on both sides of it.
func (t *Times) Periods(near int64) (periods []calendar.Period) {
	if t.Daily == nil {
		return []calendar.Period{{From: t.From, Until: t.Until}}
	}
	for _, p := range t.Daily.Around(min(max(near, t.From), t.Until), t.Offsets) {
		p.From, p.Until = max(p.From, t.From), min(p.Until, t.Until)
		if p.From < p.Until {
			periods = append(periods, p)
		}
	}
	return periods
}

// Next returns the first period that has not ended by a time.
func (t *Times) Next(after int64) (next calendar.Period, found bool) {
	periods := t.Periods(after)
	i := slices.IndexFunc(periods, func(p calendar.Period) bool { return p.Until > after })
	if i < 0 {
		return next, false
	}
	return periods[i], true
}

// touches reports whether it is in effect anywhere in a window.
func (t *Times) touches(window calendar.Period) bool {
	return slices.ContainsFunc(t.Periods(window.From), func(p calendar.Period) bool { return p.Gap(window) == 0 })
}

// Ended reports whether it is never in effect again. Its ramp may still be.
func (t *Times) Ended(window calendar.Period) bool {
	_, found := t.Next(window.From)
	return !found
}

// comesAgain reports whether a daily limit starts at some time after a window.
func (t *Times) comesAgain(window calendar.Period) bool {
	return t.Daily != nil && slices.ContainsFunc(t.Periods(window.Until), func(p calendar.Period) bool { return p.From > window.Until })
}

// Lowest returns the least that the limit allows anywhere in a window, its ramps included, or power.Max.
func (l *NamedLimit) Lowest(window calendar.Period) power.Watts {
	lowest := l.Rise.at(window.From, l.Ramp)
	for _, p := range l.Periods(window.From) {
		if gap := p.Gap(window); gap == 0 {
			return min(lowest, l.Watts)
		} else if l.Ramp != 0 && !l.Rise.covers(p) {
			lowest = min(lowest, l.Watts+l.Ramp.Over(gap))
		}
	}
	return lowest
}

// NewLimit returns the limit that a request of the kind AddLimit makes.
func (r *Request) NewLimit() NamedLimit {
	l := NamedLimit{Name: r.Name, Watts: r.Watts, Ramp: r.Ramp, Actor: r.Actor, Reason: r.Reason, Circuit: r.Circuit, Share: r.Share}
	if r.Times != nil {
		l.Times = *r.Times
	}
	if l.For != 0 {
		l.Until, l.For = cmp.Or(l.From, r.Now.Until)+l.For, 0
	}
	l.From, l.Until = cmp.Or(l.From, r.Now.From), cmp.Or(l.Until, calendar.Forever)
	return l
}

func (s *State) planAddLimit(r *Request) (func(), *Refusal) {
	l := r.NewLimit()
	if refusal := cmp.Or(checkName("a limit", l.Name), l.check(r.Now), s.checkRoomForLimit(&l)); refusal != nil {
		return nil, refusal
	}
	return func() {
		if t := r.Times; t != nil && t.For != 0 && t.From == 0 && disagree(r.Now) {
			l.Left = t.For + waver
		}
		s.beginSpell(&l)
		if old, found := s.Schedule.Limit(l.Name); found { // a spent one, whose rise this limit takes over, unless that would slow it
			s.endSpell(old)
			if l.Ramp >= old.Ramp {
				l.Rise = Rise{Watts: old.Lowest(s.Schedule.Window), Since: s.Schedule.Window.From}
			}
		}
		s.saveLimit(l)
	}, s.checkFloorsFit(&l)
}

// saveLimit puts a new or changed limit in the schedule. If the limit applies now, this entry waits until it is met.
func (s *State) saveLimit(l NamedLimit) {
	s.markReplaced(func(p Pending) bool { return p.Coming && p.Limit == l.Name && s.Schedule.undoesComing(&l) })
	s.promise(&l)
	s.Schedule.Limits = with(s.Schedule.Limits, l)
	s.updateCeiling()
	if p := s.waitForLimit(l); p.Cap < power.Max || p.Coming {
		s.Pending = append(s.Pending, p)
	}
}

// waitForLimit returns this entry's wait for a saved limit to be met.
func (s *State) waitForLimit(l NamedLimit) Pending {
	l.Rise.Watts = 0 // nobody waits for that
	p := Pending{Revision: s.Revision, Kind: AddLimit, Cap: l.Lowest(s.Schedule.Window), Limit: l.Name, Circuit: l.Circuit}
	if l.Circuit != "" {
		p.Limits = []AwaitedLimit{{Circuit: l.Circuit, Limit: p.Cap}}
	}
	p.Coming = p.Cap > l.Watts && !l.Ended(s.Schedule.Window) && s.Format() >= Format5 && s.prospects().mayBeBroken(&l)
	return p
}

// check refuses a limit that makes no sense in any cluster.
func (l *NamedLimit) check(now calendar.Period) *Refusal {
	switch refusal := checkRamp(l.Ramp); {
	case refusal != nil:
		return refusal
	case l.Name == CapRamp:
		return refuse(Invalid, "a limit cannot be named %q, which stands for the cap itself", l.Name)
	case l.Watts <= 0 || l.Watts > power.Max:
		return refuse(Invalid, "a limit must be above 0 W and at most %v, not %v", power.Max, l.Watts)
	case l.Ended(now):
		return refuse(Invalid, "limit %s would never be in effect: by the roots' clocks, its time is over; check the day and the zone", l.Name)
	case l.Circuit != "" && l.Ramp != 0: // no floor could be reserved in a circuit whose limit kept falling
		return refuse(Invalid, "a limit on a circuit takes no ramp; `wattlease ramp set` bounds how fast the whole machine's draw rises")
	}
	return nil
}

func (s *State) checkRoomForLimit(l *NamedLimit) *Refusal {
	old, found := s.Schedule.Limit(l.Name)
	exists := found && (s.Format() < Format5 || !s.spent(old))
	switch count := len(without(s.Schedule.Limits, CapRamp)); {
	case exists && s.Format() >= Format4: // replacing it would silently cancel somebody else's
		return refuse(Conflict, "a limit named %s exists; add this one under another name, or change that one with `wattlease limit set`", l.Name)
	case exists:
		return refuse(Conflict, "a limit named %s exists; add this one under another name, and remove that one if it is no longer wanted", l.Name)
	case count >= MaxLimits:
		return refuse(Conflict, "a cluster has at most %d limits, those still to come included; remove one first", MaxLimits)
	case count >= MaxLimits-limitsForOperators && s.roleOf(l.Actor) == gridRole:
		return refuse(Conflict, "the cluster has %d limits, and keeps its last %d places for operators; remove one first", count, limitsForOperators)
	}
	return nil
}

func (s *State) checkFloorsFit(l *NamedLimit) *Refusal {
	c := s.Circuit(l.Circuit)
	switch floors, loads := s.Needed(c), s.RoomUnder(c, Now).Loads; {
	case c != nil:
		return besideLoad(checkLimitAbove(c, l.Watts, floors+loads), loads)
	case l.Circuit != "":
		return noSuchCircuit(l.Circuit)
	case l.Watts < floors+loads:
		return s.underFloors(l.Name, l.Watts, floors, loads)
	}
	return nil
}

// limitToChange returns the limit that a request names, unless its actor may not change that one.
func (s *State) limitToChange(r *Request) (NamedLimit, *Refusal) {
	switch l, found := s.Schedule.Limit(r.Name); {
	case !found:
		return l, refuse(NotFound, "no limit is named %.60q; `wattlease limit list` shows them", r.Name)
	case r.Name == CapRamp:
		return l, refuse(Invalid, "that is the cap on its way to another value; `wattlease cap set` ends the ramp")
	case l.Actor != r.Actor && s.roleOf(r.Actor) == gridRole:
		return l, refuse(NotOwner, "the token %s has the role %s, and may change only the limits that it added", r.Actor, gridRole)
	default:
		return l, nil
	}
}

// planRemoveLimit leaves a limit that has a ramp at that ramp's rate. Removing it again ends the ramp.
func (s *State) planRemoveLimit(r *Request) (func(), *Refusal) {
	sc := &s.Schedule
	l, refusal := s.limitToChange(r)
	return func() {
		s.markReplaced(func(p Pending) bool { return p.Limit == l.Name })
		s.endSpell(l)
		sc.Limits = without(sc.Limits, l.Name)
		again := l.Ended(sc.Window)
		if s.Format() >= Format5 {
			again, l.Removed = l.Removed, true
		}
		if l.Ramp != 0 && !again {
			l.Watts, l.Left, l.Rise, l.Times = l.Lowest(sc.Window), 0, Rise{}, Times{Until: sc.Window.From, Zone: l.Zone}
			sc.Limits = with(sc.Limits, l)
		}
		s.updateCeiling()
	}, refusal
}

// markRemovedLimits is for a state from before format 5, in which a removed limit is one with no start.
func (s *State) markRemovedLimits() {
	for _, l := range s.Schedule.Limits {
		l.Removed = l.From == 0 && l.Name != CapRamp
		s.Schedule.Limits = with(s.Schedule.Limits, l)
	}
}

// fallsToCap reports whether the limit CapRamp is on its way down.
func (l *NamedLimit) fallsToCap() bool { return l.Until == calendar.Forever }

// rampCap goes to a new cap from wherever the last one and its ramp have got to.
func (s *State) rampCap(r *Request) {
	sc, present := &s.Schedule, s.Cap
	if s.CapUnnamed() { // the nodes are at their floors
		present = max(s.LowestCap(), 1)
	}
	present = s.underCapRamp(present)
	ramp := NamedLimit{Name: CapRamp, Watts: min(present, r.Watts), Ramp: r.Ramp, Actor: r.Actor, Reason: r.Reason}
	if r.Watts < present {
		ramp.From, ramp.Until = sc.Window.Until+r.Ramp.Seconds(present-r.Watts), calendar.Forever
		if s.Format() >= Format5 { // whole seconds would start the fall above the present cap
			ramp.Rise = Rise{Watts: present, Since: ramp.From}
		}
		s.awaitCap(Pending{Kind: SetCap, Cap: r.Watts, Limit: CapRamp})
	} else {
		ramp.Until = sc.Window.From
		s.setCap(SetCap, r.Watts)
	}
	sc.Limits = with(sc.Limits, ramp)
	s.updateCeiling()
}

// endCapRamp comes before a cap that is set at once. A ramp that rises outlasts a lowering,
// which would otherwise raise the ceiling.
func (s *State) endCapRamp(next power.Watts) {
	sc := &s.Schedule
	ramp, found := sc.Limit(CapRamp)
	if found && (ramp.fallsToCap() || next >= s.Cap) {
		sc.Limits = without(sc.Limits, CapRamp)
		sc.sum()
	}
}
