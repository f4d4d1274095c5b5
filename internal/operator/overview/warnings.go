package overview

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/root/state"
)

// overdue is how long a change may be pending before it is worth a warning. It is
// the bound that a lowering must meet, but for the devices' time to settle.
const overdue = 5 * time.Second

// warnings collects them, the gravest first. Their codes are listed in docs/monitoring.md.
type warnings []api.Warning

func (w *warnings) add(code, format string, args ...any) {
	*w = append(*w, api.Warning{Code: code, Text: fmt.Sprintf(format, args...)})
}

// about adds a warning that begins with some nodes' names, if there are any.
func (w *warnings) about(names []string, code, format string, args ...any) {
	if len(names) > 0 {
		nodes := hostlist.Compress(names)
		*w = append(*w, api.Warning{Code: code, Text: shorten(nodes) + ": " + fmt.Sprintf(format, args...), Nodes: nodes})
	}
}

func (s *Summary) warnings(status api.Status, around Surroundings) []api.Warning {
	w := warnings{}
	s.warnOfCap(&w)
	s.warnOfSchedule(&w)
	s.warnOfCircuits(&w)
	s.warnOfDepartures(&w, status)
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
	return w
}

func (s *Summary) warnOfCap(w *warnings) {
	switch {
	case s.capUnnamed:
		w.add("cap_unnamed", "the roots were recovered and may have lost a lowering, so all nodes stay at their floors until you name the cap "+
			"with `wattlease cap set`. The last one known was %v", s.FormerCap)
	case s.Floors > s.Ceiling() && !s.Recovering:
		passed := "the cap"
		if s.Ceiling() < s.Cap {
			passed = s.describeCeiling()
		}
		w.add("floors_over_cap", "the reserved floors, %v, pass %s by %v, so all nodes stay at their floors: "+
			"lower some floors, power nodes down and say `wattlease node off`, or raise %s", s.Floors, passed, s.Floors+s.Schedule.Loaded-s.Gross(), s.grossNoun())
	}
	if s.Recovering {
		w.add("hold_off", "the roots were recovered, so all nodes stay at their floors until no new agent has been heard for about 12 s. "+
			"That wait begins once one agent has been heard, or every node is off")
	}
	if s.Cap > s.capacity.most {
		w.add("cap_above_hardware", limitsNothing, s.Cap, s.capacity.most)
	}
}

func warnOfRoots(w *warnings, around Surroundings) {
	if !around.CanSave {
		w.add("cannot_save", "most roots cannot write their disks, so no change can be saved, not even a lower cap, and no freed watts are reused")
	}
	for _, r := range around.Roots {
		switch r.State {
		case api.RootMissing:
			w.add("root_missing", "root %d at %s is missing: start it, or see `wattlease root replace --help`", r.ID, r.Address)
		case api.RootForeign:
			w.add("root_foreign", "root %d holds another cluster's data: see `wattlease root replace --help`", r.ID)
		case api.RootOtherVersion:
			w.add("root_other_version", "root %d runs another version of wattlease, and takes no part: upgrade and restart it", r.ID)
		case api.RootRecovering:
			w.add("root_recovering", "root %d is catching up, and does not count yet", r.ID)
		}
		if r.Slow {
			w.add("root_slow", "root %d at %s answers slowly, or managers lately reached it badly, so another leads: check its network", r.ID, r.Address)
		}
		if r.DiskStalled {
			w.add("root_disk_stalled", "the disk of root %d at %s is full or has stalled: make room in its data directory, and it goes on by itself", r.ID, r.Address)
		}
		if r.RecordsProblem != "" {
			w.add("records_unwritten", "root %d at %s cannot write its records of jobs: %s", r.ID, r.Address, r.RecordsProblem)
		}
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
	w.add("version_mismatch", "at %v, %v, so it is ignored until both run the same%s", first.Peer, first.VersionError, also)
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
		w.add("neighbour_table_small", "the kernel's neighbour table is too small for %s: %s", shorten(strings.Join(machines, ", ")), datagram.NeighbourAdvice)
	}
}

func (s *Summary) warnOfManagers(w *warnings) {
	const distant = 100 * time.Millisecond
	for _, m := range s.view.Managers {
		if m.Up && m.Slow {
			w.add("manager_slow", "manager %d at %s answers late or loses messages, so others take its enclaves: check its network and its CPU", m.Manager, m.Addr)
		} else if m.Up {
			w.about(m.Unreached, "manager_misses_nodes", "manager %d at %s does not reach nodes such as these, which another does: check its network", m.Manager, m.Addr)
		}
	}
	if s.view.Lag >= distant {
		w.add("roots_distant", "most managers wait %v or more for the leading root, so freed watts are reused late: check their network, and the managers' CPU",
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
	if len(status.Managers) == 0 {
		w.add("no_managers", "no manager answers, so every node falls to its floor: start `wattlease manager`")
	} else if len(unserved) > 0 {
		w.add("enclaves_unserved", "no manager answers for %s yet, so those nodes' readings are old or unknown", briefList(unserved))
	}
	if silent > 0 {
		w.add("nodes_silent", "%s not answer and will stay at the floor: `wattlease node list --state silent` names them", text.Count(silent, "node does", "nodes do"))
	}
}

func (s *Summary) warnOfChanges(w *warnings, status api.Status) {
	for _, p := range status.Pending {
		age := s.AgreedTime().Sub(p.Time)
		isRecovery := p.Time.IsZero() || p.Action == string(state.Restored) // which has warnings of its own
		if isRecovery || age <= overdue+s.settle {
			continue
		}
		said := fmt.Sprintf("revision %d was saved %s ago and is not yet enforced", p.Revision, age.Round(time.Second))
		switch {
		case p.Action == string(state.SetCap) || p.Action == string(state.AddLimit):
			w.add("cap_overdue", "%s", said)
		case p.Circuits != "":
			w.add("limit_overdue", "%s, so %s may still be over the limit", said, shorten(p.Circuits))
		default:
			w.add("change_overdue", "%s", said)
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
		w.add("scheduler_quiet", "the scheduler has sent no list of jobs for %s, so jobs and priorities may be out of date: "+
			"check wattlease-slurm-reconcile.timer, or revoke the token %s if it is gone for good", age.Round(time.Second), last.Actor)
	}
}
