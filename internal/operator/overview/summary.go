// Package overview describes a cluster to operators. Its Capture functions run on
// the root's loop and only copy; everything else works on those copies, anywhere.
package overview

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root"
	"wattlease/internal/root/draws"
	"wattlease/internal/root/state"
)

// maxPending is how many of the oldest pending changes of each kind a status lists.
const maxPending = 20

// Summary describes the cluster down to its enclaves.
type Summary struct {
	Stamp
	Time  time.Time
	Ahead time.Duration // by how much Time is ahead of a majority of the roots' clocks

	view             root.View
	now              calendar.Period // by the roots' clocks, if they have been heard; the log's time may lag
	stalled          bool            // no lease is renewed until the log has caught up with that
	enclaves         []enclave
	nodes, off, jobs int
	settle           time.Duration // the longest of any node
	capacity         capacity
	pending          []pending
	asides           map[string]power.Watts // what each overdrawn node can draw above its floor
	untested         map[string]power.Watts // the same for each in quarantine
	peaking          []string               // the nodes that keep passing their settings, each time too briefly to be overdrawn
	departingBMCs    map[string]bool        // the departing and mended nodes that are capped through their BMCs
	unguarded        unguarded
	unlimited        unlimited
	trials           trials
	sightings        sightings
	simulations      simulations
	holds            silentHolds
	shortfalls       []shortfall
	failedSensors    []string     // the nodes that have one
	lastSecond       draws.Second // see Reconcile
	agents
	surprises
	circuitCounts
	shortage *state.Shortage   // nil unless jobs' minimums have given way
	clash    *state.RangeClash // nil unless one has given way to a maximum
}

// capacity is what all registered nodes can be set to together. It is worked out anew
// only when they may have changed.
type capacity struct {
	most    power.Watts
	doubt   float64 // the state's SensorDoubt
	changed uint64
	nodes   int
}

func (c capacity) update(s *state.State) capacity {
	nodes := s.NodeCount() + s.OffCount()
	if c.changed == s.Changed && c.nodes == nodes {
		return c
	}
	return capacity{sumOfMaxima(s), s.SensorDoubt(), s.Changed, nodes}
}

func sumOfMaxima(s *state.State) (most power.Watts) {
	for _, e := range s.Enclaves {
		for _, n := range e.Members {
			most += n.Sheet.Max
		}
	}
	for n := range s.OffNodes() {
		most += n.Sheet.Max
	}
	return most
}

type enclave struct {
	root.EnclaveView
	manager     wire.Session
	hall        *state.Hall // nil unless the cluster is a site
	offer, held power.Watts
	nodes       int
	heard       time.Time // when Totals were current
}

type pending struct {
	state.Pending
	waiting, circuits []string
}

// AgreedTime returns Time as a majority of the roots would give it. Requests are dated so.
func (s *Summary) AgreedTime() time.Time { return s.Time.Add(-s.Ahead) }

// CaptureSummary costs a step for each enclave and circuit, for each node that a change waits
// for, and for each node of an enclave that is in trouble. earlier may be nil.
func CaptureSummary(now clock.Time, r *root.Root, earlier *Summary) *Summary {
	s := r.State()
	summary := &Summary{
		Stamp: CaptureStamp(s), Time: time.Now(), view: r.View(now), nodes: s.NodeCount(), off: s.OffCount(), jobs: s.JobCount(),
		asides: captureAsides(s), untested: captureUntested(s), agents: captureAgents(s), surprises: captureSurprises(r),
	}
	if earlier != nil {
		summary.capacity = earlier.capacity
	}
	if clocks, known := r.Now(); known {
		summary.now, summary.stalled = clocks, s.Schedule.Active() && !s.Covers(clocks)
	}
	summary.capacity = summary.capacity.update(s)
	summary.trials = captureTrials(s, summary.strays)
	summary.simulations = captureSimulations(s, summary.strays)
	summary.addStraysDepartures(s)
	summary.addUnlimitedStrays()
	overdrawn := withOverdraws(s)
	for i, e := range s.Enclaves {
		view := viewOf(e, i, summary.view)
		summary.addUnconfirmed(e, &view.Totals)
		if view.Totals.Departing > 0 || overdrawn[e.Name] {
			summary.addDepartures(e, fresh(now, r.Readings(e.Name)), &view.Totals)
		}
		summary.addUnlimited(s, e, &view.Totals)
		if view.Totals.FailedSensors > 0 {
			summary.addFailedSensors(fresh(now, r.Readings(e.Name)))
		}
		summary.settle = max(summary.settle, e.Settle())
		summary.Excess += view.Totals.Excess
		summary.enclaves = append(summary.enclaves, enclave{view, e.Manager, e.Hall, e.Offer, e.Held, len(e.Members), summary.Time})
		summary.jobs += view.Hall.Jobs
	}
	summary.circuitCounts, summary.breaches = countCircuits(now, r, summary.view.Level, summary.sightings), summary.captureBreaches(s)
	holds := r.SilentHolds(now)
	summary.clash = r.State().OverruledMinimum()
	summary.shortage = captureShortage(now, r, summary.view.Level, holds, summary.withheldBySite())
	summary.holds, summary.shortfalls = copySilentHolds(holds), copyShortfalls(r.Shortfalls())
	for _, p := range listedPending(s) {
		captured := pending{Pending: p, waiting: awaited(s, p.Revision, holds.Nodes)}
		for _, l := range s.WaitingLimits(p) {
			captured.circuits = append(captured.circuits, l.Circuit)
		}
		summary.pending = append(summary.pending, captured)
	}
	return summary
}

// listedPending bounds each kind by itself, so that a crowd of one kind hides no other's warning.
// A cap that is still on its ramp, or a limit that is still to come, is going as asked, and is listed with the limits.
func listedPending(s *state.State) (listed []state.Pending) {
	counts := map[state.Kind]int{}
	for _, p := range s.Pending {
		repeated := p.Kind == state.LeaveSite && len(listed) > 0 && listed[len(listed)-1].Revision == p.Revision // its lower cap is pending too
		if !repeated && !p.Coming && !s.OnItsRamp(p) && counts[p.Kind] < maxPending {
			counts[p.Kind]++
			listed = append(listed, p)
		}
	}
	return listed
}

// viewOf returns what its manager has said of the enclave at that position. With no
// manager, it gives the enclave the most that one would.
func viewOf(e *state.Enclave, position int, all root.View) root.EnclaveView {
	if position < len(all.Enclaves) {
		if view := all.Enclaves[position]; view.Name == e.Name && view.Answering {
			return view
		}
	}
	most, hall := e.Held, root.HallView{}
	if e.Hall != nil && position < len(all.Enclaves) && e.Hall.Heard { // one that has left may still draw its base
		most, hall.Nodes = most+e.Hall.Floors(), all.Enclaves[position].Hall.Nodes
	}
	for _, n := range e.Members {
		most += n.Published
	}
	return root.EnclaveView{Name: e.Name, Totals: wire.Totals{Setting: most, Want: most, Unmeasured: most}, Hall: hall}
}

// CaptureWaiting lists the nodes that the change saved at a revision waits for.
// For a cap or a limit the root knows only the enclaves or parts, so those are all of their nodes.
func CaptureWaiting(s *state.State, revision uint64) (nodes []string) {
	i := slices.IndexFunc(s.Pending, func(p state.Pending) bool { return p.Revision == revision })
	if i < 0 { // it may be a reading
		return overdrawnUnder(s, nil)
	}
	if hall := s.Pending[i].Hall; hall != "" {
		for _, e := range s.Enclaves {
			if e.Name == hall || e.Joining() > 0 {
				nodes = append(nodes, e.Name)
			}
		}
		return nodes
	}
	if limits := s.WaitingLimits(s.Pending[i]); len(limits) > 0 {
		return append(waitingForLimits(s, limits), overdrawnUnder(s, limits)...)
	}
	if kind := s.Pending[i].Kind; kind != state.SetCap && kind != state.AddLimit && kind != state.SetRamp {
		return s.Waiting(s.Pending[i])
	}
	cutting := s.AwaitsCuts(s.Pending[i]) // later rebalances make cuts too
	for _, e := range s.Enclaves {
		if cutting && (e.Held > e.Offer || e.Joining() > 0) {
			if e.Hall != nil {
				nodes = append(nodes, e.Name)
			}
			for _, n := range e.Members {
				nodes = append(nodes, n.Name)
			}
		}
	}
	if s.Pending[i].Kind == state.SetRamp {
		nodes = append(nodes, captureTrials(s, s.Strays()).names...)
	}
	return append(nodes, overdrawnUnder(s, nil)...)
}

// Reported says whether every enclave's manager has been heard lately.
func (s *Summary) Reported() bool {
	return !slices.ContainsFunc(s.enclaves, func(e enclave) bool { return !e.Answering && (e.nodes > 0 || e.hall != nil && !e.hall.Outside()) })
}

// Follow gives an enclave that is between managers the powers of an earlier
// summary, for as long as its nodes' leases keep them roughly true and no node has joined it.
func (s *Summary) Follow(earlier *Summary) {
	for i := range s.enclaves {
		e := &s.enclaves[i]
		if e.Answering || e.hall != nil && e.hall.Outside() {
			continue
		}
		k, found := slices.BinarySearchFunc(earlier.enclaves, e.Name, func(e enclave, name string) int { return strings.Compare(e.Name, name) })
		if found && e.nodes <= earlier.enclaves[k].nodes && earlier.enclaves[k].measured() && s.Time.Sub(earlier.enclaves[k].heard) < lease.NodeTerm {
			old := earlier.enclaves[k]
			excess := max(e.Totals.Excess, old.Totals.Excess)
			s.Excess += excess - e.Totals.Excess
			e.heard, e.Totals = old.heard, old.Totals.AtMost(e.Totals.Setting)
			e.Totals.Answering, e.Totals.Excess = 0, excess
			if e.hall != nil && old.Totals.Draw <= old.hall.Floors()+old.held { // its last word may have given watts back
				e.Totals.Draw = min(e.Totals.Draw, e.hall.Floors()+e.held-e.Totals.Unmeasured)
			}
		}
	}
}

func (e enclave) measured() bool { return e.Totals.Draw > 0 }

func (e enclave) usage() api.Usage { return usageOf(e.nodes+e.Hall.Nodes, e.Totals) }

func usageOf(nodes int, t wire.Totals) api.Usage {
	return api.Usage{
		Nodes: nodes, Answering: min(int(t.Answering), nodes), Throttled: int(t.Throttled), Departing: int(t.Departing),
		SettingW: int64(t.Setting), DrawW: int64(t.Draw + t.Unmeasured), WantW: int64(t.Want), UnmeasuredW: int64(t.Unmeasured),
	}
}

func addUsage(sum *api.Usage, u api.Usage) {
	sum.Nodes += u.Nodes
	sum.Answering += u.Answering
	sum.Throttled += u.Throttled
	sum.SettingW += u.SettingW
	sum.DrawW += u.DrawW
	sum.WantW += u.WantW
	sum.UnmeasuredW += u.UnmeasuredW
	sum.Departing += u.Departing
}

// Usage sums the enclaves, and the machines outside them that may be drawing their floors.
func (s *Summary) Usage() api.Usage {
	sum := unleased(floorsOf(s.strays))
	for _, stray := range s.strays {
		if stray.Overdraw != 0 {
			addUsage(&sum, unleased(max(stray.Overdraw-stray.Floor, 0)))
			sum.Departing++
		}
	}
	for _, e := range s.enclaves {
		addUsage(&sum, e.usage())
	}
	return sum
}

// EnclaveTotals lists the enclaves by name, without their members and floors.
func (s *Summary) EnclaveTotals() []api.Enclave {
	enclaves := make([]api.Enclave, len(s.enclaves))
	for i, e := range s.enclaves {
		enclaves[i] = api.Enclave{Name: e.Name, Manager: int(e.manager.Manager), Usage: e.usage(), OfferW: int64(e.offer), HeldW: int64(e.held)}
		if e.hall != nil {
			enclaves[i].Manager = 0
		}
	}
	return enclaves
}

// Sample returns the summary as a point of a time series.
func (s *Summary) Sample() api.Sample {
	c, u := s.DescribeCap(), s.Usage()
	return api.Sample{
		UnixMS: s.Time.UnixMilli(), CapW: cmp.Or(c.CapRampAtW, c.CapW), CeilingW: c.CeilingW, EnforcedW: c.EnforcedW,
		SettingW: u.SettingW, DrawW: u.DrawW, WantW: u.WantW, UnmeasuredW: u.UnmeasuredW, Nodes: u.Nodes, Answering: u.Answering,
	}
}

// Surroundings is what the leader's process knows beyond its state machine.
type Surroundings struct {
	Roots     []api.Root
	CanSave   bool // a majority of them can write their disks
	Datagrams datagram.Stats
	Bills     BillsRoom
}

// Status describes the whole cluster.
func (s *Summary) Status(around Surroundings) api.Status {
	status := api.Status{
		Time: s.Time, Cap: s.DescribeCap(), Schedule: s.DescribeSchedule(), Usage: s.Usage(), FloorsW: int64(s.Floors), HeldW: int64(s.Held), SilentHeldW: int64(s.holds.watts),
		MinW: int64(s.Min), MaxW: int64(s.Max), Enclaves: len(s.enclaves), Off: s.off, Jobs: s.jobs, Circuits: s.circuits, Binding: s.binding,
		Roots: around.Roots, Managers: s.describeManagers(), Agents: s.describeVersions(), Pending: s.describePending(),
	}
	status.IsSite, status.Halls, status.Site = s.IsSite, s.describeHalls(), s.describeSite()
	status.Simulated = s.describeSimulated()
	status.Warnings = s.warnings(status, around)
	return status
}

// describeManagers lists those that are up, by id.
func (s *Summary) describeManagers() []api.Manager {
	served := map[wire.Session]int{}
	for _, e := range s.enclaves {
		served[e.manager]++
	}
	managers := []api.Manager{}
	for _, m := range s.view.Managers {
		for _, loop := range m.Further {
			served[m.Session] += served[loop]
		}
		if m.Up {
			managers = append(managers, api.Manager{ID: int(m.Manager), Enclaves: served[m.Session], Address: m.Addr, Version: m.Version})
		}
	}
	slices.SortStableFunc(managers, func(a, b api.Manager) int { return a.ID - b.ID })
	return managers
}

func (s *Summary) managerIsUp(session wire.Session) bool {
	return slices.ContainsFunc(s.view.Managers, func(m root.ManagerView) bool { return m.Has(session) && m.Up })
}

func (s *Summary) areSiblings(a, b wire.Session) bool {
	return slices.ContainsFunc(s.view.Managers, func(m root.ManagerView) bool { return m.Has(a) && m.Has(b) })
}

func (s *Summary) historyBegins() time.Time { return entry(s.history[0]).Time }

func (s *Summary) describePending() []api.Pending {
	described := []api.Pending{}
	for _, p := range s.pending {
		entry, found := s.Entry(p.Revision)
		if !found {
			entry = api.Entry{Revision: p.Revision, Actor: api.TheCluster, Action: string(p.Kind), Summary: "finish a change that is not in the history"}
			if p.Kind == state.AddNodes && s.Dropped == 0 && s.RecoveredIn == 0 {
				entry.Summary = "create the cluster"
			}
			if p.SavedAt != 0 {
				entry.Time = time.UnixMilli(p.SavedAt).UTC()
			} else if p.Revision <= s.Dropped && len(s.history) > 0 { // it is older than all that the history has
				entry.Time = s.historyBegins()
			}
		}
		if p.Applied != 0 {
			entry.Time = time.Unix(p.Applied, 0).UTC()
		}
		described = append(described, api.Pending{Entry: entry, WaitingFor: hostlist.Compress(p.waiting), Circuits: hostlist.Compress(p.circuits)})
	}
	return described
}
