package overview

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// overdue is how long a change may be pending before it is worth a warning. It is
// the bound that a lowering must meet, but for the devices' time to settle.
const overdue = 5 * time.Second

func (s *Summary) warnings(status api.Status, around Surroundings) []api.Warning {
	var w warning.List
	s.warnOfBreaches(&w)
	s.warnOfCap(&w)
	s.warnOfSchedule(&w)
	s.warnOfCircuits(&w)
	s.warnOfMinimums(&w)
	s.warnOfDepartures(&w, status)
	s.warnOfTrials(&w)
	s.warnOfSensors(&w)
	s.warnOfStrays(&w)
	s.warnOfKeys(&w)
	s.warnOfHardware(&w)
	s.warnOfSimulations(&w)
	warnOfRoots(&w, around)
	warnOfNetwork(&w, around.Datagrams)
	s.warnOfNeighbourTables(&w, around.Datagrams.NeighbourLimit)
	s.warnOfManagers(&w)
	warnOfUpgrade(&w, s.view, around.Roots)
	s.warnOfHolds(&w)
	if s.IsSite {
		s.warnOfHalls(&w)
	} else {
		s.warnOfSite(&w, status.Site)
		s.warnOfSilence(&w, status)
	}
	s.warnOfChanges(&w, status)
	s.warnOfScheduler(&w)
	around.Bills.warn(&w, s.Time)
	return w.Describe()
}

func (s *Summary) warnOfCap(w *warning.List) {
	if s.Rehearsal {
		w.Add(warning.Rehearsal, "this cluster was restored with --rehearse, so it hears no node, and nothing that is saved here reaches the machine")
	}
	switch {
	case s.capUnnamed && s.RecoveredIn == 0:
		w.Add(warning.CapUnnamed, "the cluster was created with no --cap, so all nodes stay at their floors until you name the cap "+
			"with `wattlease cap set`. The file said %v", s.FormerCap)
	case s.capUnnamed:
		w.Add(warning.CapUnnamed, "the roots were recovered and may have lost a lowering, so all nodes stay at their floors until you name the cap "+
			"with `wattlease cap set`. The last one known was %v", s.FormerCap)
	case s.Floors > s.Ceiling() && !s.Recovering && s.IsSite:
		w.Add(warning.FloorsOverCap, "the halls' bases, %v, pass %s, so nothing is lent, and a hall goes under its base only for its own loads: lower some bases with `wattlease hall base`", s.Floors, s.describeCeiling())
	case s.Floors > s.Ceiling() && !s.Recovering:
		passed := "the cap"
		if s.Ceiling() < s.Cap {
			passed = s.describeCeiling()
		}
		w.Add(warning.FloorsOverCap, "the reserved floors, %v, pass %s by %v, so all nodes stay at their floors: "+
			"lower some floors, power nodes down and say `wattlease node off`, or raise %s", s.Floors, passed, s.Floors+s.Schedule.Loaded-s.Gross(), s.grossNoun())
	}
	if s.IsSite {
		return
	}
	if s.Recovering {
		w.Add(warning.HoldOff, "the roots were recovered, so all nodes stay at their floors until no new agent has been heard for about 12 s. "+
			"That wait begins once one agent has been heard, or every node is off")
	}
	if s.Cap-s.Schedule.Loaded > s.capacity.most {
		w.Add(warning.CapAboveHardware, limitsNothing, s.Cap, s.capacity.most)
	}
}

func warnOfRoots(w *warning.List, around Surroundings) {
	if !around.CanSave {
		w.Add(warning.CannotSave, "most roots cannot write their disks, so no change can be saved, not even a lower cap, and no freed watts are reused")
	}
	for _, r := range around.Roots {
		switch r.State {
		case api.RootMissing:
			w.Add(warning.RootMissing, "root %d at %s is missing: start it, or see `wattlease root replace --help`", r.ID, r.Address)
		case api.RootForeign:
			w.Add(warning.RootForeign, "root %d holds another cluster's data: see `wattlease root replace --help`", r.ID)
		case api.RootOtherVersion:
			w.Add(warning.RootOtherVersion, "root %d runs another version of wattlease, and takes no part: upgrade and restart it", r.ID)
		case api.RootRecovering:
			w.Add(warning.RootRecovering, "root %d is catching up, and does not count yet", r.ID)
		}
		if r.Slow {
			w.Add(warning.RootSlow, "root %d at %s answers slowly, or managers have lately had trouble reaching it, so another root leads: check its network", r.ID, r.Address)
		}
		if r.DiskStalled {
			w.Add(warning.RootDiskStalled, "the disk of root %d at %s is full or has stalled: make room in its data directory, and it goes on by itself", r.ID, r.Address)
		} else if r.DiskLow {
			w.Add(warning.RootDiskLow, "the disk of root %d at %s is nearly full: make room in its data directory, or it will stop writing its records of jobs", r.ID, r.Address)
		}
		if r.RecordsProblem != "" {
			w.Add(warning.RecordsUnwritten, "root %d at %s cannot write its records of jobs: %s", r.ID, r.Address, r.RecordsProblem)
		}
	}
}

func warnOfNetwork(w *warning.List, stats datagram.Stats) {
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
	w.Add(warning.VersionMismatch, "at %v, %v, so it is ignored until both run the same%s. Restart the older one with the newer version; an upgrade without a stop goes through %s",
		first.Peer, first.VersionError, also, wire.OldestRelease)
}

func (s *Summary) warnOfNeighbourTables(w *warning.List, leaderLimit uint64) {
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
		w.Add(warning.NeighbourTableSmall, "the kernel's neighbour table is too small for %s: %s", shorten(strings.Join(machines, ", ")), datagram.NeighbourAdvice)
	}
}

func (s *Summary) warnOfManagers(w *warning.List) {
	const distant = 100 * time.Millisecond
	for _, m := range s.view.Managers {
		if m.Up && m.Slow {
			w.Add(warning.ManagerSlow, "manager %d at %s answers late or loses messages, so others take its enclaves: check its network and its CPU", m.Manager, m.Addr)
		} else if m.Up {
			w.About(m.Unreached, warning.ManagerMissesNodes, "manager %d at %s cannot reach these nodes, though another manager can: check its network", m.Manager, m.Addr)
		}
	}
	if s.view.Lag >= distant {
		w.Add(warning.RootsDistant, "most managers wait %v or more for the leading root, so freed watts are reused late: check their network, and the managers' CPU",
			s.view.Lag.Round(10*time.Millisecond))
	}
}

func (s *Summary) warnOfSilence(w *warning.List, status api.Status) {
	var unserved []string
	silent := 0
	for _, e := range s.enclaves {
		if e.Answering {
			silent += e.nodes - e.usage().Answering
		} else if e.nodes > 0 {
			unserved = append(unserved, e.Name)
		}
	}
	if len(status.Managers) == 0 {
		w.Add(warning.NoManagers, "no manager answers, so every node falls to its floor or keeps its setting: start `wattlease manager`")
	} else if len(unserved) > 0 {
		w.Add(warning.EnclavesUnserved, "no manager answers for %s yet, so those nodes' readings are old or unknown", briefList(unserved))
	}
	silent -= len(s.holds.names) + s.unlimited.unheard
	w.AboutUnnamed(silent, warning.NodesSilent, "%s not answer and will get no lease: `wattlease node list --state silent` names them", text.Count(silent, "node does", "nodes do"))
}

func (s *Summary) warnOfChanges(w *warning.List, status api.Status) {
	for i, p := range status.Pending {
		age, allowed := s.AgreedTime().Sub(p.Time), overdue+s.settle
		if s.pending[i].Fitted != 0 { // it waits only for the sensors, which may need three more readings to rule out a dip
			allowed += 3 * datasheet.MaxSample
		}
		if arrived := s.pending[i].Arrived; arrived != 0 {
			allowed += time.Unix(arrived, 0).Sub(p.Time)
		}
		isRecovery := p.Time.IsZero() || p.Action == string(state.Restored) // which has warnings of its own
		if isRecovery || age <= allowed {
			continue
		}
		said := fmt.Sprintf("revision %d was saved %s ago and is not yet enforced", p.Revision, age.Round(time.Second))
		if s.pending[i].Applied != 0 {
			said = fmt.Sprintf("limit %s was applied %s ago and is not yet enforced", s.pending[i].Limit, age.Round(time.Second))
		}
		switch {
		case p.Action == string(state.SetCap) || s.pending[i].Kind == state.AddLimit && s.pending[i].Circuit == "":
			w.Add(warning.CapOverdue, "%s", said)
		case p.Circuits != "":
			w.Add(warning.LimitOverdue, "%s, so %s may still be over the limit", said, shorten(p.Circuits))
		default:
			w.Add(warning.ChangeOverdue, "%s", said)
		}
	}
}

// warnOfScheduler goes by reconciliations, which come every 30 s even while no job starts or ends.
func (s *Summary) warnOfScheduler(w *warning.List) {
	const quiet = 2 * time.Minute
	last := s.Reconciled
	age := s.AgreedTime().Sub(time.UnixMilli(last.At))
	hasToken := slices.ContainsFunc(s.Accounts, func(a state.Account) bool { return a.Name == last.Actor })
	if hasToken && age > quiet {
		w.Add(warning.SchedulerQuiet, "the scheduler has sent no list of jobs for %s, so jobs and priorities may be out of date: "+
			"check wattlease-slurm-reconcile.timer, or revoke the token %s if it is gone for good", age.Round(time.Second), last.Actor)
	}
}
