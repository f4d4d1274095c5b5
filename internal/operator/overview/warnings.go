package overview

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/root"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
)

// overdue is how long a change may be pending before it is worth a warning. It is
// the bound that a lowering must meet, but for the devices' time to settle and their watchdogs.
const overdue = 5 * time.Second

// warnings collects them, in any order.
type warnings struct{ warning.List }

func (w *warnings) add(kind *warning.Kind, format string, args ...any) {
	w.Add(kind, "", fmt.Sprintf(format, args...))
}

// about adds a warning that begins with some nodes' names, if there are any.
func (w *warnings) about(names []string, kind *warning.Kind, format string, args ...any) {
	if len(names) > 0 {
		nodes := hostlist.Compress(names)
		w.Add(kind, nodes, shorten(nodes)+": "+fmt.Sprintf(format, args...))
	}
}

func (s *Summary) warnings(status api.Status, around Surroundings) []api.Warning {
	w := warnings{}
	s.warnOfRecovery(&w, status.Unconfirmed)
	s.warnOfFloors(&w)
	s.warnOfSchedule(&w)
	s.warnOfCircuits(&w)
	s.warnOfDepartures(&w, status)
	s.warnOfShadow(&w)
	s.warnOfStrays(&w)
	s.warnOfKeys(&w)
	s.warnOfHardware(&w)
	warnOfRoots(&w, around)
	warnOfNetwork(&w, around.Datagrams)
	s.warnOfNeighbourTables(&w, around.Datagrams.NeighbourLimit)
	s.warnOfManagers(&w)
	s.warnOfSilence(&w, status)
	s.warnOfChanges(&w, status)
	s.warnOfScheduler(&w)
	return w.Describe()
}

// warnOfRecovery lists all that a recovery still waits for.
func (s *Summary) warnOfRecovery(w *warnings, unconfirmed []string) {
	var awaited []string
	if s.Unconfirmed.Machines {
		awaited = append(awaited, "no new agent has been heard for about 12 s")
	}
	if len(unconfirmed) > 0 {
		awaited = append(awaited, fmt.Sprintf("you have checked the %s with `wattlease confirm`", strings.Join(unconfirmed, ", ")))
	}
	if s.HeldOff() {
		w.add(warning.HoldOff, "the roots were recovered and may have lost changes, so all nodes stay at their floors until %s", strings.Join(awaited, ", and "))
	}
}

func (s *Summary) warnOfFloors(w *warnings) {
	if s.Floors <= s.Ceiling() || s.CapUnnamed() || s.Unconfirmed.Machines || s.Standing.Advisory() {
		return
	}
	passed := "the cap"
	if s.Ceiling() < s.Cap {
		passed = s.describeCeiling()
	}
	w.add(warning.FloorsOverCap, "the reserved floors, %v, pass %s by %v, so all nodes stay at their floors: "+
		"lower some floors, power nodes down and say `wattlease node off`, or raise %s", s.Floors, passed, s.Floors+s.Schedule.Loaded-s.Gross(), s.grossNoun())
}

func warnOfRoots(w *warnings, around Surroundings) {
	var stalled []string
	for _, r := range around.Roots {
		switch r.State {
		case api.RootMissing:
			w.add(warning.RootMissing, "root %d at %s is missing: start it, or see `wattlease root replace --help`", r.ID, r.Address)
		case api.RootForeign:
			w.add(warning.RootMissing, "root %d holds another cluster's data: see `wattlease root replace --help`", r.ID)
		case api.RootRecovering:
			w.add(warning.RootMissing, "root %d is catching up, and does not count yet", r.ID)
		}
		if r.Slow {
			w.add(warning.RootSlow, "root %d at %s answers slowly, or managers lately reached it badly, so another leads: check its network", r.ID, r.Address)
		}
		if r.RecordsLost && r.State == api.RootLeader {
			w.add(warning.RecordsLost, "no answer can be given from the records of jobs: %v", joblog.ErrLost)
		}
		if r.RecordsUnsaved && !r.DiskStalled {
			w.add(warning.RecordsLost, "root %d at %s cannot write its records of jobs: make room in its data directory, or see its log. "+
				"Until then a restart of it loses those that wait", r.ID, r.Address)
		}
		if r.DiskStalled {
			w.add(warning.RootDiskStalled, "the disk of root %d at %s is full or has stalled: make room in its data directory, and it goes on by itself", r.ID, r.Address)
			stalled = append(stalled, fmt.Sprintf("; make room on root %d at %s", r.ID, r.Address))
		}
	}
	if !around.CanSave {
		w.add(warning.CannotSave, "most roots cannot write their disks, so no change can be saved, not even a lower cap, and no freed watts are reused%s", strings.Join(stalled, ""))
	}
}

func warnOfNetwork(w *warnings, stats datagram.Stats) {
	if len(stats.Mismatches) == 0 {
		return
	}
	first, others := stats.Mismatches[0], make([]string, len(stats.Mismatches)-1)
	for i, m := range stats.Mismatches[1:] {
		others[i] = m.Sender
	}
	also := ""
	if len(others) > 0 {
		also = "; also of another version are " + shorten(strings.Join(others, ", "))
	}
	w.add(warning.VersionMismatch, "at %v, %v, so it is ignored until both run the same%s", first.Peer, first.VersionError, also)
}

func (s *Summary) warnOfNeighbourTables(w *warnings, leaderLimit uint64) {
	var machines []string
	if leaderLimit != 0 {
		machines = append(machines, fmt.Sprintf("the leading root (%d entries)", leaderLimit))
	}
	for _, m := range s.view.Managers {
		if m.Up && m.NeighbourLimit != 0 {
			machines = append(machines, fmt.Sprintf("manager %d (%d entries)", m.Manager, m.NeighbourLimit))
		}
	}
	if len(machines) > 0 {
		w.add(warning.NeighbourTableSmall, "the kernel's neighbour table is too small for %s: %s", shorten(strings.Join(machines, ", ")), datagram.NeighbourAdvice)
	}
}

func (s *Summary) warnOfManagers(w *warnings) {
	const distant = 100 * time.Millisecond
	for _, m := range s.view.Managers {
		if m.Up && m.Slow {
			w.add(warning.ManagerSlow, "manager %d at %s answers late or loses messages, so others take its enclaves: check its network and its CPU", m.Manager, m.Addr)
		} else if m.Up {
			w.about(m.Unreached, warning.ManagerSlow, "manager %d at %s does not reach nodes such as these, which another does: check its network", m.Manager, m.Addr)
		}
	}
	if s.view.Lag >= distant {
		w.add(warning.RootSlow, "most managers wait %v or more for the leading root, so freed watts are reused late: check their network, and the managers' CPU",
			s.view.Lag.Round(10*time.Millisecond))
	}
}

func (s *Summary) warnOfSilence(w *warnings, status api.Status) {
	var unserved []string
	silent := 0
	for _, e := range s.enclaves {
		if e.Answering {
			silent += e.nodes - e.usage().Answering
		} else if e.nodes > 0 {
			unserved = append(unserved, e.Name)
		}
	}
	awaiting := slices.IndexFunc(s.view.Enclaves, func(e root.EnclaveView) bool { return e.AwaitsUpgrade })
	switch {
	case len(status.Managers) == 0:
		w.add(warning.EnclavesUnserved, "no manager answers, so every node falls to its floor: start `wattlease manager`")
	case awaiting >= 0:
		w.add(warning.EnclavesUnserved, "enclaves with real nodes, such as %s, stay at their floors, since every manager is too old to wait for a watchdog: upgrade one", s.view.Enclaves[awaiting].Name)
	case len(unserved) > 0:
		w.add(warning.EnclavesUnserved, "no manager answers for %s yet, so those nodes' readings are old or unknown", briefList(unserved))
	}
	// The nodes that a recovery has not heard, and those with no key, have warnings of their own.
	explained := len(unserved) == 0 && (silent == len(s.unheard) || silent == s.keyless)
	if silent > 0 && !explained {
		w.add(warning.NodesSilent, "%s not answer and will stay at the floor: `wattlease node list --state silent` names them", text.Count(silent, "node does", "nodes do"))
	}
}

// warnOfChanges names the oldest overdue change of each sort. Those behind it mostly wait for the same nodes.
func (s *Summary) warnOfChanges(w *warnings, status api.Status) {
	said := map[*warning.Kind]bool{}
	for _, p := range status.Pending {
		age := s.AgreedTime().Sub(p.Time)
		isRecovery := p.Time.IsZero() || p.Action == string(state.Restored) // which has a warning of its own
		kind, effect := warning.ChangeOverdue, ""
		if p.Action == string(state.SetCap) || p.Action == string(state.AddLimit) {
			kind = warning.CapOverdue
		} else if p.Circuits != "" {
			kind, effect = warning.LimitOverdue, fmt.Sprintf(", so %s may still be over the limit", shorten(p.Circuits))
		}
		couldHold := age
		if s.view.Listened != nil { // nothing is enforced while a recovery listens
			couldHold = min(age, *s.view.Listened)
		}
		if !isRecovery && couldHold > overdue+s.linger && !said[kind] {
			said[kind] = true
			w.add(kind, "revision %d was saved %s ago and is not yet enforced%s", p.Revision, age.Round(time.Second), effect)
		}
	}
}

// warnOfScheduler goes by reconciliations, which come every 30 s even while no job starts or ends.
func (s *Summary) warnOfScheduler(w *warnings) {
	const quiet = 2 * time.Minute
	last := s.Reconciled
	age := s.AgreedTime().Sub(time.UnixMilli(last.At))
	hasToken := slices.ContainsFunc(s.Accounts, func(a state.Account) bool { return a.Name == last.Actor })
	if hasToken && age > quiet {
		w.add(warning.SchedulerQuiet, "the scheduler has sent no list of jobs for %s, so jobs and priorities may be out of date: "+
			"check wattlease-slurm-reconcile.timer, or revoke the token %s if it is gone for good", age.Round(time.Second), last.Actor)
	}
}
