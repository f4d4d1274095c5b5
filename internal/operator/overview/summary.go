// Package overview describes a cluster to operators. Its Capture functions run on
// the root's loop and only copy; everything else works on those copies, anywhere.
package overview

import (
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// maxPending is how many of the oldest pending changes a status lists.
const maxPending = 20

// Stamp holds the saved state's single values and what never changes in place.
type Stamp struct {
	state.Machine
	Floors, Lowest, Held power.Watts
	Most                 power.Watts // every node at the hardware's highest setting
	Excess               power.Watts // what devices draw above their grants; only a Summary has it
	Noticed              uint64
	NodeCount            int
	Pending              []uint64 // revisions
	Accounts             []state.Account
	history, denials     []*state.Change
}

// CaptureStamp costs a step for each enclave.
func CaptureStamp(s *state.State) Stamp {
	stamp := Stamp{
		Machine: s.Machine, Floors: s.Floors(), Lowest: s.LowestCap(), Held: s.Held(), Most: power.Watts(s.NodeCount()) * s.Max,
		Noticed: s.Noticed(), NodeCount: s.NodeCount(), Accounts: s.Accounts, history: s.History, denials: s.Denials,
	}
	for _, p := range s.Pending {
		stamp.Pending = append(stamp.Pending, p.Revision)
	}
	return stamp
}

// Covers reports whether s shows every operator's change that other does, and
// every change that other shows as enforced.
func (s Stamp) Covers(other Stamp) bool {
	return s.Revision >= other.Revision || s.lastRequest() == other.lastRequest() && len(s.Pending) == len(other.Pending)
}

// lastRequest differs from Changed in that it counts jobs that were announced by hand.
func (s Stamp) lastRequest() uint64 {
	if len(s.history) == 0 {
		return s.Changed
	}
	return max(s.Changed, s.history[len(s.history)-1].Result.Revision)
}

// DescribeCap takes the enforced cap from the ledger, which bounds every setting
// of a device that obeys, and adds what the others are seen to draw beyond that.
// After a restore the ledger counts a node's highest setting both as its floor and
// as its lease, which is more than the hardware can take.
func (s Stamp) DescribeCap() api.Cap {
	enforced := max(s.Cap, min(s.Floors+s.Held, s.Most)+s.Excess)
	return api.Cap{CapW: int64(s.Cap), EnforcedW: int64(enforced), FeedW: int64(s.Feed), LowestW: int64(s.Lowest), Revision: s.Changed}
}

// Summary describes the cluster down to its enclaves.
type Summary struct {
	Stamp
	Time time.Time

	view        root.View
	enclaves    []enclave
	nodes, jobs int
	pending     []pending
	departing   []string // those nodes that readings have named so far
}

type enclave struct {
	root.EnclaveView
	manager     uint32
	offer, held power.Watts
	nodes       int
	heard       time.Time // when Totals were current
}

type pending struct {
	state.Pending
	waiting []string
}

// CaptureSummary costs a step for each enclave, for each node that a change waits
// for, and for each node of an enclave that is in trouble.
func CaptureSummary(now clock.Time, r *root.Root) *Summary {
	s := r.State()
	summary := &Summary{Stamp: CaptureStamp(s), Time: time.Now(), view: r.View(now), nodes: s.NodeCount(), jobs: s.JobCount()}
	for i, e := range s.Enclaves {
		view := root.EnclaveView{Name: e.Name}
		if i < len(summary.view.Enclaves) && summary.view.Enclaves[i].Name == e.Name && summary.view.Enclaves[i].Answering {
			view = summary.view.Enclaves[i]
		} else {
			view.Totals = unreported(e)
		}
		if view.Totals.Departing > 0 {
			r.Inspect(now) // only readings name the nodes
			summary.departing = append(summary.departing, departingNodes(fresh(now, r.Readings(e.Name)))...)
		}
		summary.Excess += view.Totals.Excess
		summary.enclaves = append(summary.enclaves, enclave{view, e.Manager.Manager, e.Offer, e.Held, len(e.Members), summary.Time})
	}
	for _, p := range s.Pending[:min(len(s.Pending), maxPending)] {
		summary.pending = append(summary.pending, pending{p, CaptureWaiting(s, p.Revision)})
	}
	return summary
}

// unreported gives an enclave that no manager describes the most that the ledger lets it have.
func unreported(e *state.Enclave) wire.Totals {
	most := e.Held
	for _, n := range e.Members {
		most += n.Reserved
	}
	return wire.Totals{Setting: most, Want: most, Unmeasured: most}
}

func departingNodes(readings root.Readings) (names []string) {
	for i, reading := range readings.Nodes {
		if reading.Departing {
			names = append(names, readings.Names[i])
		}
	}
	return names
}

// CaptureWaiting lists the nodes that the change saved at a revision waits for.
// For a cap the root knows only the enclaves, so those are all of their nodes.
func CaptureWaiting(s *state.State, revision uint64) (nodes []string) {
	i := slices.IndexFunc(s.Pending, func(p state.Pending) bool { return p.Revision == revision })
	if i < 0 {
		return nil
	}
	if s.Pending[i].Kind != state.SetCap {
		return s.Waiting(s.Pending[i])
	}
	for _, e := range s.Enclaves {
		if e.Held > e.Offer {
			for _, n := range e.Members {
				nodes = append(nodes, n.Name)
			}
		}
	}
	return nodes
}

// Reported says whether every enclave's manager has been heard lately.
func (s *Summary) Reported() bool {
	return !slices.ContainsFunc(s.enclaves, func(e enclave) bool { return !e.Answering && e.nodes > 0 })
}

// Follow gives an enclave that is between managers the powers of an earlier
// summary, for as long as its nodes' leases keep them roughly true.
func (s *Summary) Follow(earlier *Summary) {
	for i := range s.enclaves {
		e := &s.enclaves[i]
		if e.Answering {
			continue
		}
		k, found := slices.BinarySearchFunc(earlier.enclaves, e.Name, func(e enclave, name string) int { return strings.Compare(e.Name, name) })
		if found && earlier.enclaves[k].measured() && s.Time.Sub(earlier.enclaves[k].heard) < lease.NodeTerm {
			old := earlier.enclaves[k]
			e.heard, e.Totals = old.heard, old.Totals
			e.Totals.Answering = 0
			s.Excess += e.Totals.Excess
		}
	}
}

func (e enclave) measured() bool { return e.Totals.Draw > 0 }

func (e enclave) usage() api.Usage { return usageOf(e.nodes, e.Totals) }

func usageOf(nodes int, t wire.Totals) api.Usage {
	return api.Usage{
		Nodes: nodes, Answering: min(int(t.Answering), nodes), Throttled: int(t.Throttled), Departing: int(t.Departing),
		SettingW: int64(t.Setting), DrawW: int64(t.Draw + t.Unmeasured), WantW: int64(t.Want), UnmeasuredW: int64(t.Unmeasured),
	}
}

func add(sum *api.Usage, u api.Usage) {
	sum.Nodes += u.Nodes
	sum.Answering += u.Answering
	sum.Throttled += u.Throttled
	sum.SettingW += u.SettingW
	sum.DrawW += u.DrawW
	sum.WantW += u.WantW
	sum.UnmeasuredW += u.UnmeasuredW
	sum.Departing += u.Departing
}

// Usage sums the enclaves.
func (s *Summary) Usage() (sum api.Usage) {
	for _, e := range s.enclaves {
		add(&sum, e.usage())
	}
	return sum
}

// Sample returns the summary as a point of a time series.
func (s *Summary) Sample() api.Sample {
	c, u := s.DescribeCap(), s.Usage()
	return api.Sample{
		UnixMS: s.Time.UnixMilli(), CapW: c.CapW, EnforcedW: c.EnforcedW,
		SettingW: u.SettingW, DrawW: u.DrawW, WantW: u.WantW, UnmeasuredW: u.UnmeasuredW,
	}
}

// Surroundings is what the leader's process knows beyond its state machine.
type Surroundings struct {
	Roots     []api.Root
	CanSave   bool // a majority of them can write their disks
	Datagrams datagram.Stats
}

// Status describes the whole cluster.
func (s *Summary) Status(around Surroundings) api.Status {
	status := api.Status{
		Time: s.Time, Cap: s.DescribeCap(), Usage: s.Usage(), FloorsW: int64(s.Floors), HeldW: int64(s.Held),
		MinW: int64(s.Min), MaxW: int64(s.Max), Enclaves: len(s.enclaves), Jobs: s.jobs,
		Roots: around.Roots, Managers: []api.Manager{}, Pending: []api.Pending{},
	}
	served := map[uint32]int{}
	for _, e := range s.enclaves {
		served[e.manager]++
	}
	for _, m := range s.view.Managers {
		if m.Up {
			status.Managers = append(status.Managers, api.Manager{ID: int(m.Manager), Enclaves: served[m.Manager]})
		}
	}
	slices.SortFunc(status.Managers, func(a, b api.Manager) int { return a.ID - b.ID })
	status.Managers = slices.Compact(status.Managers) // a restarted manager's two runs
	for _, p := range s.pending {
		entry, found := s.Entry(p.Revision)
		if !found {
			entry = api.Entry{Revision: p.Revision, Actor: "the cluster", Action: string(p.Kind), Summary: "finish a change that is not in the history"}
			if p.Kind == state.SetFloor && s.Base != 0 {
				entry.Summary = "confirm floors after the restore, with the highest setting reserved for each node until it answers"
			}
		}
		status.Pending = append(status.Pending, api.Pending{Entry: entry, WaitingFor: hostlist.Compress(p.waiting)})
	}
	status.Warnings = s.warnings(status, around)
	return status
}
