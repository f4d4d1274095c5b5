package state

import (
	"fmt"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// These draw the entries of a drawnLog. They use few names, so that most entries meet earlier ones.

func pick[T any](d *drawnLog, all ...T) T { return all[d.IntN(len(all))] }

func (d *drawnLog) nodes() string {
	f := 1 + d.IntN(12)
	return fmt.Sprintf("n[%d-%d]", f, min(f+pick(d, 0, 0, 1, 3, 7), 13))
}

func (d *drawnLog) job() string { return pick(d, "1", "2", "3", "3+1", "4_1") }
func (d *drawnLog) ago() int64  { return pick[int64](d, 0, 1, 900, 2000, 7000, 30000, 100000, 4000000) }
func (d *drawnLog) line() ListedJob {
	l := ListedJob{Name: d.job(), Nodes: d.nodes(), Priority: power.Priority(d.IntN(3)), Owner: Owner{User: pick(d, "", "", "a", "a", "b")}}
	if j := d.s.jobs[l.Name]; j != nil && d.IntN(3) > 0 {
		l.Nodes, l.Priority = j.Hostlist()(), j.Priority
	}
	return l
}

func (d *drawnLog) period() calendar.Period {
	t := (d.now + d.stepped) / 1000
	return calendar.Period{From: t, Until: t + 1}
}

func (d *drawnLog) jobs() *Request {
	at := d.now + d.stepped
	switch l := d.line(); d.IntN(8) {
	case 0, 1, 2:
		return &Request{Kind: StartJob, Name: l.Name, Nodes: l.Nodes, Priority: l.Priority, Owner: l.Owner}
	case 3:
		return &Request{Kind: EndJob, Name: l.Name}
	case 4:
		return &Request{Kind: pick(d, EndJob, SetJobPriority, SetJobRange), Name: l.Name, Priority: power.Priority(d.IntN(3)), NewRange: RangeChange{Max: new(power.Watts(25))}}
	case 5:
		r := &Request{Kind: DateRuns}
		dates := &Dates{Period: between(at-d.ago()-d.ago()-1, at-d.ago()/4)}
		if dates.Period.From >= dates.Period.Until {
			dates.Period.From = dates.Period.Until - 60000
		}
		for range 1 + d.IntN(3) {
			run := DatedRun{Started: at - d.ago() - 1}
			if d.IntN(2) == 0 {
				run.Ended = min(run.Started+d.ago(), at)
			}
			if d.IntN(3) == 0 {
				f := run.Started + d.ago()
				run.Suspended = []Interval{between(f, f+d.ago())}
			}
			r.Jobs, dates.Runs = append(r.Jobs, d.line()), append(dates.Runs, run)
		}
		r.Notes.Dates = dates
		return r
	}
	r := &Request{Kind: ReconcileJobs, Notes: ListNotes{Ended: map[string]int64{}, Ran: map[string]int64{}, Began: map[string]int64{}, Switched: map[string]int64{}}}
	seen := map[string]bool{}
	for range d.IntN(5) {
		if l := d.line(); !seen[l.Name] {
			r.Jobs, seen[l.Name] = append(r.Jobs, l), true
		}
	}
	if d.IntN(2) == 0 {
		r.Notes.Held = d.IntN(len(r.Jobs)+1) / 2
		r.Notes.Suspended = d.IntN(len(r.Jobs) - r.Notes.Held + 1)
	}
	if d.IntN(3) == 0 {
		r.AsOf = d.s.Revision - uint64(d.IntN(min(4, int(d.index))))
	}
	for range d.IntN(4) {
		switch id := d.job(); d.IntN(4) {
		case 0:
			r.Notes.Ended[id] = at - d.ago()
		case 1:
			r.Notes.Began[id] = at - d.ago()
		default:
			r.Notes.Ran[id] = 1 + d.ago()
			if d.IntN(3) > 0 {
				r.Notes.Began[id] = at - r.Notes.Ran[id] - d.ago()
			}
			if d.IntN(2) > 0 {
				r.Notes.Switched[id] = at - d.ago()
			}
		}
	}
	return r
}

func (d *drawnLog) limits() *Request {
	t := d.period().From
	r := &Request{Kind: pick(d, SetCap, SetCap, SetFeed, AddLimit, AddLimit, ChangeLimit, RemoveLimit, SetLoad, RemoveLoad, SetRamp, ConfirmLimits, ConfirmCircuits, ConfirmTokens),
		Name: pick(d, "x", "y"), Watts: power.Watts(100 + d.IntN(400)), Ramp: pick[power.Rate](d, 0, 0, 1, 60, 6000)}
	switch r.Kind {
	case AddLimit, ChangeLimit:
		r.Times = &Times{From: pick(d, 0, 0, t+20, t-100), For: pick[int64](d, 0, 5, 60, 100000)}
		if r.Kind == AddLimit {
			r.Circuit = pick(d, "", "", "a")
		}
	case SetLoad:
		r.Watts /= 8
		r.Terms = LoadTerms{TTL: new(pick[int64](d, 15, 60)), Fallback: new(power.Watts(d.IntN(100)))}
	}
	return r
}

func (d *drawnLog) members() *Request {
	e := func() string { return pick(d, "e001", "e002", "e003", "e004") }
	r := &Request{Kind: pick(d, SetFloor, SetHardware, MoveNodes, AddNodes, RemoveNodes, NodesOff, NodesOff, NodesOn, NodesOn, RevokeKeys, CreateEnclave, SplitEnclave, MergeEnclaves, EndEnclave, AddCircuit, SetLimit, RemoveCircuit, ImportCircuits),
		Nodes: d.nodes(), To: e(), Name: e(), Names: []string{e(), e()}, Watts: power.Watts(10 + d.IntN(20)), Spare: d.IntN(8) == 0}
	switch r.Kind {
	case SetHardware:
		r.Min, r.Max = pick[power.Watts](d, 0, 5, 15), pick[power.Watts](d, 0, 20, 40)
		r.Hold = pick(d, datasheet.HoldSpec{}, datasheet.HoldSpec{WhenCutOff: "keep"}, datasheet.HoldSpec{ReclaimAfter: "30s", WhenCutOff: "floor"})
	case AddNodes:
		r.To = pick(d, "", r.To)
	case AddCircuit, SetLimit, RemoveCircuit, ImportCircuits:
		r.Name, r.Watts, r.Prune = pick(d, "a", "b", "c"), r.Watts*8, d.IntN(2) == 0
		r.Circuits = []ListedCircuit{{Name: r.Name, Nodes: r.Nodes, Limit: r.Watts}, {Name: "d", Nodes: d.nodes(), Limit: 300}}
	}
	return r
}

func (d *drawnLog) halls() Command {
	s := d.s
	if !s.IsSite {
		if s.Tie == nil || d.IntN(4) == 0 {
			return Command{Request: &Request{Kind: pick(d, JoinSite, JoinSite, LeaveSite), Force: d.IntN(3) == 0, Ticket: &Ticket{HallID: wire.HallID{Hall: "h", Serial: pick[uint64](d, 1, 1, 2)}, Roots: []string{"x"}}}}
		}
		u := &TieUpdate{Joined: s.Tie.Joined, Left: d.IntN(3) == 0, Fit: pick(d, nil, new(s.Spare()))}
		if d.IntN(2) == 0 {
			u.Base = wire.Base{Watts: power.Watts(100 + d.IntN(300)), Version: s.FenceAt(s.Revision)}
		}
		return Command{Update: &Update{Tie: u}}
	}
	name := pick(d, "g", "h")
	if e := s.Enclave(name); e != nil && d.IntN(3) > 0 {
		r := HallReport{HallID: wire.HallID{Hall: name, Serial: e.Hall.Serial + uint64(d.IntN(8)/7*50)}, Leader: wire.Session{Manager: 1, Run: d.index}}
		r.Terms = wire.HallTerms{Base: pick(d, e.Hall.Published, wire.Base{}), Settled: d.IntN(2) == 0, Left: d.IntN(6) == 0, Floors: power.Watts(d.IntN(150)), Capacity: 300, Joining: pick[power.Watts](d, 0, 300)}
		return Command{Update: &Update{Halls: []HallReport{r}}}
	}
	return Command{Request: &Request{Kind: pick(d, AddHall, SetBase, RemoveHall), Name: name, Watts: power.Watts(50 + d.IntN(150)), Force: d.IntN(2) == 0}}
}

func (d *drawnLog) update() *Update {
	s, u := d.s, &Update{Quiet: d.s.QuietSince(), Unproven: pick(d, 0, d.s.Revision)}
	if s.Schedule.Active() {
		u.Now = d.period()
	}
	for _, e := range s.Enclaves {
		h := power.Watts(d.IntN(30))
		u.Leases = append(u.Leases, Lease{Enclave: e.Name, Offer: h / 2, Held: h})
		for _, p := range e.Parts {
			u.PartLeases = append(u.PartLeases, PartLease{Enclave: e.Name, Part: p.ID})
		}
		for _, n := range e.Members {
			if d.IntN(4) > 0 {
				u.Progress = append(u.Progress, Progress{Fence: e.Fence, Step: wire.Step{Node: n.Name, Released: n.Leaving, Floor: n.FloorVersion}})
			}
		}
	}
	if s.IsSite || d.mode == mostlyJobs {
		return u
	}
	node := fmt.Sprint("n", 10+d.IntN(4))
	sheet := datasheet.Sheet{Range: datasheet.Range{Min: pick[power.Watts](d, 5, 10, 15), Max: 30}, Device: datasheet.Ideal}
	u.Heard = Group([]Announcement{{Node: node, Serial: s.KeySerial(node), Addr: address(byte(1 + d.IntN(3))), Hardware: datasheet.Hardware{ID: uint64(1 + d.IntN(3)), Sheet: sheet}, Floor: pick[power.Watts](d, 10, 20)}})
	switch d.IntN(6) {
	case 0:
		u.Handovers = []Handover{{Node: node, ID: uint64(1 + d.IntN(3))}}
	case 1:
		u.Overdraws = []Overdraw{{Node: node, Draw: pick[power.Watts](d, 0, 28)}}
	case 2:
		u.Overheard = []string{fmt.Sprint("n", 10+d.IntN(4))}
	}
	return u
}
