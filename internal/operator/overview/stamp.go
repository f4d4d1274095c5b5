package overview

import (
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// Stamp holds the saved state's single values and what never changes in place.
type Stamp struct {
	state.Machine
	Floors, Lowest, Held power.Watts
	LevelsWithinBase     bool
	Excess               power.Watts // what devices draw above their grants; see WithDepartures
	Noticed, Metered     uint64
	NodeCount            int // the registered ones, on or off
	JobsPerNode          int
	JobWork              int
	Accounts             []state.Account
	Endings              state.Endings
	Format               state.Format
	TokenTime            time.Time // what they expire by; set only where tokens are checked
	OnTrust              uint64    // likewise: the fingerprint of the token that works only because the cluster file names it, or 0

	CircuitNodes hostlist.Groups

	Overdrawn bool // some node was last seen above its grant

	overdraws        state.Overdraws
	enforcement      state.Enforcement
	mended           map[string]bool // the overdrawn nodes whose readings are within their grants again
	capUnnamed       bool
	departing        []string // the nodes that readings or the state name, but for the mended ones
	history, denials []*state.Change
	events           []*state.Change
	outcomes         *state.Outcomes
}

// CaptureStamp costs a step for each enclave and each pending change.
func CaptureStamp(s *state.State) Stamp {
	return Stamp{
		Machine: s.Machine, Floors: s.Floors(), Lowest: s.LowestCap(), Held: s.Held(), LevelsWithinBase: s.LevelsWithinBase(),
		Noticed: s.Noticed(), Metered: s.Metered(), NodeCount: s.NodeCount() + s.OffCount(), JobsPerNode: s.JobsPerNode(), JobWork: s.JobWork(),
		Accounts: s.Accounts, Endings: s.Endings, Format: s.Format(), Overdrawn: s.AnyOverdrawn(), overdraws: s.Overdraws(), enforcement: s.CeilingEnforcement(), capUnnamed: s.CapUnnamed(),
		history: s.History, denials: s.Denials, events: s.Events, outcomes: s.Outcomes(), CircuitNodes: s.CircuitNodes(),
	}
}

// Covers reports whether s shows every operator's change and meter's reading that other does, and
// every one that other shows as enforced.
func (s Stamp) Covers(other Stamp) bool {
	return s.Revision >= other.Revision || s.lastRequest() == other.lastRequest() && s.Metered == other.Metered && s.outcomes.Waiting() == other.outcomes.Waiting()
}

// lastRequest differs from Changed in that it counts jobs that were announced by hand.
func (s Stamp) lastRequest() uint64 {
	if len(s.history) == 0 {
		return s.Changed
	}
	return max(s.Changed, s.history[len(s.history)-1].Result.Revision)
}

// WithDepartures adds what a recent summary knows of devices that do not follow their grants.
func (s Stamp) WithDepartures(recent *Summary) Stamp {
	s.Excess, s.mended = recent.Excess, recent.mended
	return s
}

// Progress says what has become of the change saved at a revision. It leaves out what
// the ledger waits for.
func (s Stamp) Progress(revision uint64) api.Progress {
	outcome := s.outcomes.Of(revision)
	return api.Progress{
		Revision: revision, Enforced: outcome.Enforced && !outcome.Watched, Watched: outcome.Watched,
		ReplacedBy: outcome.ReplacedBy, Missed: outcome.Missed, Lost: outcome.Lost, Forgotten: outcome.Forgotten,
	}
}

// BoundsMachine reports whether the change at a revision is in the history, and set the cap or a limit on the whole machine.
func (s Stamp) BoundsMachine(revision uint64) bool {
	i, found := state.FindChange(s.history, revision)
	if !found {
		return false
	}
	r := &s.history[i].Request
	return r.Kind == state.SetCap || r.Kind == state.AddLimit && r.Circuit == ""
}

// Saved reports whether a change may have been saved at a revision.
func (s Stamp) Saved(revision uint64) bool {
	return revision <= s.Revision && !s.outcomes.Of(revision).Unsaved
}

// DescribeCap describes the cap and the ceiling, and says whether they are enforced.
func (s Stamp) DescribeCap() api.Cap {
	verdict := s.enforcement.With(state.Sighting{Excess: s.Excess, Mended: len(s.mended)})
	c := api.Cap{
		CapW: int64(s.Cap), EnforcedW: int64(verdict.Watts), Standing: api.Standing(verdict.Standing), FeedW: int64(s.Feed), LowestW: int64(s.neededFloors() + s.CapRoom(state.Lasting).Loads),
		Revision: s.Changed, Recovering: s.Recovering, Overdrawn: s.overdraws.Machines,
		CeilingW: int64(s.Ceiling()), BindingLimit: s.BindingLimit(), LoadsW: int64(s.Schedule.Loaded),
	}
	if ramp, found := s.Schedule.Limit(state.CapRamp); found {
		if !ramp.Ended(s.Schedule.Window) {
			c.FallingToW = int64(ramp.Watts)
		}
		if c.FallingToW != 0 || s.CapNow() < s.Cap { // a rise that a lower cap has cut short is listed for another second
			c.CapRampAtW, c.CapRampWPerMin = int64(s.CapNow()), int64(ramp.Ramp)
		}
	}
	c.Approaching, c.Watching = s.approaching(), s.describeWatching("", verdict)
	if s.capUnnamed {
		c.FormerW = int64(s.FormerCap)
	}
	return c
}
