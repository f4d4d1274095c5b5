package state

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// A node in shadow takes grants like any other, and no setting limits its draw. So a limit over it can only be advisory:
//
//	           a node is in shadow            all nodes enforce
//	 Untried ----------------------> Advisory ------------------> Binding
//	    |                                     <------------------    ^
//	    |                                     an operator says so    |
//	    +--------------- a node enforces, and none is in shadow -----+
//
// No node's word takes a limit out of Binding, or one guard that was started wrongly would lift the cap off
// all other nodes. A node in shadow under such a limit counts at its highest setting instead.

// Stage says whether a limit is promised.
type Stage uint8

// The stages. Their values are stored on disk, from format 3.
const (
	Untried  Stage = iota // none of its nodes has been heard; it is held as a binding one is
	Advisory              // it cuts only nodes in shadow, whose settings limit nothing
	Binding
)

// Standing is the stage of the cap or of a circuit's limit, and how the real draw has compared with it while it was advisory.
type Standing struct {
	Stage    Stage         `cbor:",omitempty"`
	Over     time.Duration `cbor:",omitempty"` // for how long the draw was above it
	MostOver power.Watts   `cbor:",omitempty"`
}

// Advisory reports whether that is the stage.
func (st Standing) Advisory() bool { return st.Stage == Advisory }

// Census counts the members under a limit. One that has just begun to enforce is still in Shadow too, until it has settled.
type Census struct{ Unheard, Shadow, Enforcing int32 }

// InShadow reports whether no setting limits the node's draw. That goes for one that is Unguarded too.
func (n *Node) InShadow() bool { return n.Guard().Shadow || n.Unguarded() }

func (n *Node) census() (c Census) {
	switch {
	case n.Hardware == nil:
		c.Unheard = 1
	case !n.InShadow():
		c.Enforcing = 1
	}
	if n.Uncapped != 0 {
		c.Shadow = 1
	}
	return c
}

// Census counts all members.
func (s *State) Census() Census { return s.floors.Census }

// Census counts the circuit's members.
func (c *Circuit) Census() Census { return c.floors.Census }

// Uncapped returns what machines in shadow may draw above their reserved floors.
func (s *State) Uncapped() power.Watts { return s.floors.uncapped }

// Uncapped returns what the circuit's machines in shadow may draw above their reserved floors.
func (c *Circuit) Uncapped() power.Watts { return c.floors.uncapped }

// drawInShadow returns the most that a machine may draw if it is in shadow, and otherwise 0. h is nil until its agent is heard.
func (s *State) drawInShadow(name string, h *datasheet.Hardware) power.Watts {
	if n := s.registered(name); n != nil && unguarded(n.Sheet, h) {
		return n.Sheet.Max // its agent knows nothing of the real hardware
	}
	if h == nil || !h.Shadow {
		return 0
	}
	return min(h.Max, s.credibleFloor(name))
}

// Lifted reports whether the cap is advisory while some nodes enforce. The ledger then has no limit, so that it cuts none of those.
// A recovery may have lost the end of that stage, so it holds all nodes at their floors as ever.
func (s *State) Lifted() bool { return s.Standing.Advisory() && s.floors.Enforcing > 0 && !s.HeldOff() }

func (c *Circuit) lifted() bool { return c.Standing.Advisory() && c.floors.Enforcing > 0 }

// noteShadow follows a description of the node's own machine, and comes before the node is counted again. A node that has left
// shadow was drawing its highest setting a moment ago. It stays Uncapped until it has acknowledged a grant, which waits for that to settle.
func (s *State) noteShadow(n *Node) {
	draw := s.drawInShadow(n.Name, n.Hardware)
	if draw != 0 {
		s.setOverdraw(n, 0)
	}
	if n.Uncapped = max(n.Uncapped, draw); n.Uncapped > draw {
		s.awaitConfirmation(n)
	}
}

// next returns the stage that follows. Under an advisory cap, nodes that nobody has heard are most likely in shadow.
func (st Stage) next(c Census, capAdvisory bool) Stage {
	switch {
	case st == Untried && (c.Shadow > 0 || capAdvisory && c.Unheard > 0):
		return Advisory
	case st == Untried && c.Enforcing > 0, st == Advisory && c.Enforcing > 0 && c.Shadow+c.Unheard == 0:
		return Binding
	}
	return st
}

func (s *State) stageOf(c *Circuit) Stage {
	return c.Standing.Stage.next(c.Census(), s.Standing.Advisory())
}

// followStages comes before the offers are fitted. A limit that ends being advisory is a lowering like any other, and is awaited as one.
func (s *State) followStages() {
	if s.format < 3 {
		return
	}
	was := s.Standing.Stage
	s.Standing.Stage = was.next(s.Census(), false)
	if s.Standing.Advisory() != (was == Advisory) {
		s.touchAllCircuits()
	}
	if was == Advisory && s.Standing.Stage == Binding {
		s.awaitCap(Pending{Kind: SetCap, Cap: s.Cap, Begun: true})
	}
	var begun []AwaitedLimit
	for _, c := range s.touched {
		was := c.Standing.Stage
		c.Standing.Stage = s.stageOf(c)
		if was == Advisory && c.Standing.Stage == Binding {
			begun = append(begun, AwaitedLimit{Circuit: c.Name, Limit: c.Limit})
		}
	}
	if len(begun) > 0 {
		slices.SortFunc(begun, func(a, b AwaitedLimit) int { return cmp.Compare(a.Circuit, b.Circuit) }) // touched has no fixed order
		s.setLimits(SetLimit, begun)
		s.Pending[len(s.Pending)-1].Begun = true
	}
}

// planShadow takes an operator's word that some nodes are meant to be in shadow, and makes each limit over them advisory.
func (s *State) planShadow(nodes []*Node) (func(), *Refusal) {
	if s.format < 3 {
		return nil, refuse(Conflict, "no node can be in shadow until every root runs this version; `wattlease status` shows the versions")
	}
	if i := slices.IndexFunc(nodes, func(n *Node) bool { return !n.member() || n.Hardware != nil && n.Uncapped == 0 }); i >= 0 {
		return nil, refuse(Conflict, "node %s enforces, or is off; put it in shadow first, or leave it out", nodes[i].Name)
	}
	advise := func(st *Standing) {
		if !st.Advisory() {
			*st = Standing{Stage: Advisory}
		}
	}
	return func() {
		advise(&s.Standing)
		for _, n := range nodes {
			for c := range n.Circuit.Outward() {
				advise(&c.Standing)
			}
		}
		s.touchAllCircuits()
	}, nil
}

// markAdvised notes in the history which changes are of advisory limits: the request of this entry, which may be nil,
// and those that still wait. Such a change waits only for the limits that are not advisory, and is never called enforced.
func (s *State) markAdvised(r *Request) {
	advisory := func(l AwaitedLimit) bool {
		c := s.Circuit(l.Circuit)
		return c != nil && c.Standing.Advisory()
	}
	for _, p := range s.Pending {
		ofCap := s.Standing.Advisory() && (p.Kind.setsCap() || p.Kind == AddLimit)
		if ofCap || len(s.touched) > 0 && (slices.ContainsFunc(p.Limits, advisory) || slices.ContainsFunc(p.Cuts, advisory)) {
			s.markAdvisory(p.Revision)
		}
	}
	if !s.Standing.Advisory() {
		return
	}
	if r != nil && slices.Contains([]Kind{AddLimit, RemoveLimit, SetLoad, RemoveLoad, SetRamp, ShadowNodes}, r.Kind) {
		s.markAdvisory(s.Revision)
	}
	s.Schedule.Outcomes.advise()
}

func (s *State) markAdvisory(revision uint64) {
	if i, found := s.findChange(revision); found && !s.History[i].Advisory && s.History[i].Result.Refusal == nil {
		marked := *s.History[i]
		marked.Advisory = true
		s.History = slices.Clone(s.History) // snapshots and readers share it
		s.History[i] = &marked
	}
}

// Overrun says that the real draw has been above an advisory limit for some more time.
type Overrun struct {
	_       struct{} `cbor:",toarray"`
	Circuit string   // empty for the ceiling
	For     time.Duration
	By      power.Watts
}

func (s *State) recordOverruns(overruns []Overrun) {
	for _, o := range overruns {
		st := &s.Standing
		if c := s.Circuit(o.Circuit); c != nil {
			st = &c.Standing
		} else if o.Circuit != "" {
			continue
		}
		st.Over, st.MostOver = st.Over+o.For, max(st.MostOver, o.By)
	}
}
