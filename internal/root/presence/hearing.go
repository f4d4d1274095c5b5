// Package presence finds out which machines run, for a root. It does no I/O, and changes no state: the leader puts its findings into the log.
//
// A machine with no lease still draws its floor, so silence frees a floor only if the machine would have been heard. hearing.go
// and overheard.go listen, and probes.go asks. addresses.go, sightings.go and twins.go tell apart the machines under one name.
// recovery.go decides when a restored cluster has heard them all, and newcomers.go whether the leader hears any.
package presence

import (
	"cmp"
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Each of these is as short as the agent's timings allow, since a `node off` waits for it.
const (
	// HeardFor is how long an announcement shows that a machine runs. An agent with no grants sends one every 4 s.
	HeardFor = 5 * time.Second
	// FirstAnnouncement covers the 6 s that an agent takes from its last grant to the first of those.
	FirstAnnouncement = 7 * time.Second
	// AfterRecovery allows for the old epoch's grants too, and for two more announcements:
	// a backup may lack the address at which a machine could be probed.
	AfterRecovery = 20 * time.Second
)

// Listener records which agents have announced themselves to this root. Followers listen too,
// so that an election does not begin the wait for a `node off` anew.
type Listener struct {
	clock.Listening // advanced by each of the root's steps

	state   *state.State
	out     wire.Outbox
	*office // nil unless this root leads

	// Who was heard, in two generations so that old names are dropped in one step.
	current, previous map[speaker]lastHeard
	rotated           clock.Time

	sightings sightings

	released    map[string]clock.Time // when running nodes left their enclaves, and so had their last grants
	lastRelease clock.Time

	overheard overhearing
	newcomers newcomers
	recovery  recoveryWait
}

// office is what a Listener does only while its root leads.
type office struct {
	leader Leader
	probes probes
	moves  moves
	twins  twins
}

// Leader is what a Listener needs of the rest of a leading root.
type Leader interface {
	// Relay sends a probe through managers.
	Relay(to netip.AddrPort, p wire.Probe)
	// ManagersTime reads a clock that runs only while some manager is heard.
	ManagersTime() clock.Time
	// Take takes in an announcement whose address has been checked.
	Take(now clock.Time, a state.Announcement)
	// Record puts an announcement into the log.
	Record(a state.Announcement)
	// ShowsSilent asks for readings of a node, and reports whether recent ones say that it does not answer.
	ShowsSilent(now clock.Time, n *state.Node) bool
}

// New returns a Listener that has heard nothing yet.
func New(s *state.State, out wire.Outbox) *Listener {
	return &Listener{state: s, out: out, sightings: sightings{}}
}

// Lead is called when the root takes office.
func (h *Listener) Lead(l Leader) {
	h.office = &office{leader: l}
	h.recovery.takeOffice()
	h.callNewcomer()
}

// Follow is called when it leaves office.
func (h *Listener) Follow() { h.office = nil }

// speaker is a node's own machine, or all the strays under its name together.
type speaker struct {
	node  string
	stray bool
}

type lastHeard struct {
	at clock.Time
	id uint64

	another clock.Time // when one with another ID was last heard; 0 for not lately
}

// Step comes before each of the root's steps.
func (h *Listener) Step(now clock.Time) {
	h.Advanced = cmp.Or(h.Advanced, now)
	h.Advance(now)
	if h.Since(h.lastRelease) >= FirstAnnouncement {
		h.released = nil
	}
	if h.Since(h.rotated) > 2*HeardFor { // nobody has been heard for HeardFor, so this frees what a whole machine's start took
		h.current, h.previous = nil, nil
	}
}

// Hear takes in an announcement under a valid key, and reports whether this root leads and is to take it in now. It may correct its address.
func (h *Listener) Hear(a *state.Announcement, m *wire.Announce, came Way) bool {
	stray := h.state.Speaker(a) == state.StrayMachine
	if came == Directly {
		h.newcomers.hear(h.Time, h.state, *a)
	}
	h.note(speaker{a.Node, stray}, a.Hardware.ID)
	if h.state.Recovering && h.state.IsNews(a) {
		h.recovery.noteNews(stray)
	}
	return h.checkAddress(a, m, came)
}

// Way is how an announcement has reached this root.
type Way int

// The ways.
const (
	Directly Way = iota
	ThroughManager
)

// HearsOwn reports whether a node's own machine has lately announced itself.
func (h *Listener) HearsOwn(node string) bool {
	_, heard := h.recently(speaker{node, false})
	return heard
}

// MayHearStray reports whether a stray has lately announced itself, and was the last to do so under its name, or this root cannot tell yet.
func (h *Listener) MayHearStray(stray state.Stray) bool {
	if id, heard := h.recently(speaker{stray.Node, true}); heard {
		return stray.Hardware != nil && stray.Hardware.ID == id
	}
	return h.Since(0) < FirstAnnouncement
}

// HearsSeveralStrays reports whether two machines with no lease have lately announced themselves under a name.
func (h *Listener) HearsSeveralStrays(node string) bool {
	last, _ := h.last(speaker{node, true})
	return last.another != 0 && h.Since(last.another) < HeardFor
}

// Runs reports whether this root knows of a running machine under a name. With spare, the node's own does not count.
func (h *Listener) Runs(node string, spare bool) bool {
	_, stray := h.recently(speaker{node, true})
	return stray || h.justReleased(node) || h.HearsOwn(node) && !spare || h.overheardUnder(node, spare)
}

func (h *Listener) note(who speaker, id uint64) {
	before, heard := h.last(who)
	if heard && before.id != id {
		before.another = before.at
	}
	if h.current == nil || h.Since(h.rotated) > HeardFor {
		h.previous, h.current, h.rotated = h.current, map[speaker]lastHeard{}, h.Time
	}
	h.current[who] = lastHeard{h.Time, id, before.another}
}

func (h *Listener) last(who speaker) (last lastHeard, heard bool) {
	if last, heard = h.current[who]; !heard {
		last, heard = h.previous[who]
	}
	return last, heard
}

// recently returns the ID of the machine that was last heard, if that was within HeardFor.
func (h *Listener) recently(who speaker) (id uint64, heard bool) {
	last, heard := h.last(who)
	return last.id, heard && h.Since(last.at) < HeardFor
}

// NoteRequest takes a request that has been applied.
func (h *Listener) NoteRequest(r *state.Request, result state.Result) {
	switch {
	case result.Refusal != nil:
	case r.Kind == state.RevokeKeys, r.Kind == state.RotateKey:
		h.overheard.keyEnded = h.Time
	case r.Kind == state.NodesOff: // its machines may come back at any address
		_ = hostlist.Each(r.Nodes, h.unsettle) // the state has accepted the list
	}
}

// NoteReleases takes the steps of an entry. Only that of a release has Answering set.
func (h *Listener) NoteReleases(steps []state.Progress) {
	for _, p := range steps {
		if !p.Step.Answering {
			continue
		}
		if h.released == nil {
			h.released = map[string]clock.Time{}
		}
		h.released[p.Step.Node], h.lastRelease = h.Time, h.Time
	}
}

// justReleased reports whether a node's agent ran as it left its enclave, and may not have
// announced itself yet. Neither a manager nor the leader hears it in between.
func (h *Listener) justReleased(node string) bool {
	at, released := h.released[node]
	return released && h.Since(at) < FirstAnnouncement
}

// LongEnough reports whether each running agent with no manager has announced itself to this root. After a
// recovery, one that the old epoch's manager still serves is heard by nobody, and its floor would be freed.
// That wait runs from the recovery's entry, which resets the hearing, and may outlast the recovery's own.
func (h *Listener) LongEnough() bool {
	if h.state.Recovering || h.recovery.begun() {
		return h.Since(0) >= AfterRecovery
	}
	return h.Since(0) >= FirstAnnouncement
}
