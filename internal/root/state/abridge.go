package state

import (
	"cmp"
	"maps"
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/root/seating"
)

// A list of 9,000 jobs would take a tenth of a second to apply, and a job that started meanwhile would wait for its watts. So
// the leader reads a long list a little at a time, and logs only how it differs from the state:
//
//   - A line that the state agrees with is replaced by its job's name.
//   - If many jobs are over, they are ended first, in parts; see endparts.go.
//   - New jobs are started ahead, in parts. Each is an entry of its own, and others' entries pass between them.
//   - The abridged list comes last. It ends the jobs that are over, and does all else that a list does.

const (
	// stepNodes is how many nodes one step reads, in about 2 ms, or one part ends. A line counts as lineNodes more.
	stepNodes, lineNodes = 20_000, 10

	// A part starts the jobs of stepsPerPart steps, in about 20 ms, since parts are saved one after the other. A job counts as startNodes more there.
	stepsPerPart, startNodes = 10, 30
)

// Abridgement says what a list leaves out.
type Abridgement struct {
	Part bool     `cbor:",omitempty"` // the request only starts the jobs of its lines, or ends those in Over
	Over []string `cbor:",omitempty" format:"6"`
	Of   string   `cbor:",omitempty" format:"7"` // in a part, the ID of its list
	Kept []string `cbor:",omitempty"`            // jobs that have the nodes of their lines, or have been given them by a part
}

// Abridger abridges one list.
type Abridger struct {
	// Unregistered is false only if every node of the running jobs that it has read is registered.
	Unregistered bool

	list     Request
	unread   int            // so many of the first lines; it reads from the last, as the state does
	rest     []ListedJob    // the lines that stay, the last first
	lastLine map[string]int // of each job, which wins
	requeued map[string]bool
	part     *Request     // has the jobs to start, the last first
	partWork int          // theirs
	sought   bool         // over has been filled
	over     []string     // the jobs that parts have yet to end
	blocked  map[int]bool // the places of nodes on which a line that stays starts a job; no older line may do so before it
	step     int          // stepNodes, except in tests
}

// NewAbridger takes a request that names that many nodes, and a recent JobWork. It returns nil unless that is a list which may take long, and each of its lines is valid.
func NewAbridger(r Request, nodes, jobWork int) *Abridger {
	if r.Kind != ReconcileJobs || r.IfRevision != 0 || max(nodes+lineNodes*len(r.Jobs), jobWork) <= stepNodes || slices.ContainsFunc(r.Jobs, isInvalid) {
		return nil
	}
	r.Notes.Ended = maps.Clone(r.Notes.Ended)
	a := &Abridger{list: r, unread: len(r.Jobs), lastLine: make(map[string]int, len(r.Jobs)), requeued: map[string]bool{}, blocked: map[int]bool{}, step: stepNodes}
	for _, j := range r.Notes.Requeued {
		a.requeued[j.Line.Name] = true
	}
	for i, line := range r.Jobs {
		a.lastLine[line.Name] = i
	}
	return a
}

func isInvalid(line ListedJob) bool {
	return line.Name == "" || checkHostlist(hostlist.Count(line.Nodes)) != nil
}

// Done reports whether all lines have been read.
func (a *Abridger) Done() bool { return a.unread == 0 && a.sought && len(a.over) == 0 }

func (a *Abridger) newPart() *Request {
	list := &a.list
	return &Request{Kind: ReconcileJobs, Actor: list.Actor, Token: list.Token, Began: list.Began, At: list.At, AsOf: list.AsOf, Notes: ListNotes{Abridged: Abridgement{Part: true, Of: list.ID}}}
}

// Step reads some lines. If it returns a part, that must be saved before the next step.
func (a *Abridger) Step(s *State) *Request {
	list, find := &a.list, finder{state: s}
	list.AsOf = cmp.Or(list.AsOf, s.Revision)
	if !a.sought {
		a.sought, a.over = true, a.findOver(s)
	}
	if len(a.over) > 0 {
		return a.endingPart(s)
	}
	if a.part == nil {
		a.part, a.partWork = a.newPart(), 0
		a.part.Notes.Began = map[string]int64{}
	}
	whole, part, deferred := s.Format() < Format4 || s.Answered(list.ID), a.part, s.deferredNames()
	for read := 0; a.unread > 0 && read < a.step; read += lineNodes + len(find.found) {
		a.unread--
		line := list.Jobs[a.unread]
		fate := lineStays
		if !whole && a.unread < len(list.Running()) {
			fate = a.judge(&find, line, deferred[line.Name], len(part.Jobs))
		}
		a.Unregistered = a.Unregistered || whole
		if fate == lineStays {
			a.rest = append(a.rest, line)
			continue
		}
		list.Notes.Abridged.Kept = append(list.Notes.Abridged.Kept, line.Name)
		if fate == lineStarts {
			part.Jobs, a.partWork = append(part.Jobs, line), a.partWork+startNodes+len(find.found)
			part.AddRange(line.Name, list.Ranges[line.Name])
			part.AddShares(line.Name, list.Shares[line.Name])
			if began := list.Notes.Began[line.Name]; began != 0 {
				part.Notes.Began[line.Name] = began
			}
		}
	}
	if len(part.Jobs) == 0 || a.unread > 0 && a.partWork < a.step*stepsPerPart {
		return nil
	}
	a.part = nil
	slices.Reverse(part.Jobs)
	return part
}

type lineFate uint8

const (
	lineStays lineFate = iota
	lineAgrees
	lineStarts
)

// judge takes the line of a running job. Anything out of the ordinary stays in the list.
func (a *Abridger) judge(find *finder, line ListedJob, deferred bool, ahead int) lineFate {
	s, old := find.state, find.state.jobs[line.Name]
	places, refusal := find.placesOfJob(line.Name, line.Nodes)
	a.Unregistered = a.Unregistered || find.unregistered > 0
	crowded := func(place int) bool { return len(s.seats[place].Sharing()) > seating.MaxJobsPerNode/2 }
	plain := refusal == nil && find.off == 0 && len(places) > 0 && !deferred && a.lastLine[line.Name] == a.unread && (!s.seating.AnyShared() || !slices.ContainsFunc(places, crowded))
	if old == nil && plain && a.mayStartAhead(s, line.Name, places, ahead) {
		return lineStarts
	}
	if j := s.jobOf(line, a.list.Ranges[line.Name], a.list.Shares[line.Name], places, a.list.At, 0, true); !j.Continues(old) {
		for _, place := range places {
			a.blocked[place] = true
		}
	} else if plain && !j.HasNewsOf(old) {
		return lineAgrees
	}
	return lineStays
}

// mayStartAhead takes how many jobs the present part starts already.
func (a *Abridger) mayStartAhead(s *State, job string, places []int, ahead int) bool {
	notes := &a.list.Notes
	dated := notes.Ran[job] != 0 || notes.Ended[job] != 0 || a.requeued[job] || notes.Began[job] != 0 && s.Runs.LastList.Epoch == s.Epoch
	hasRoom := len(s.jobs)+ahead+a.unread+len(a.rest) < MostJobs(len(s.nodes)) // though those that are over have not ended yet
	return !dated && hasRoom && (len(a.blocked) == 0 || !slices.ContainsFunc(places, func(place int) bool { return a.blocked[place] }))
}

// Rest returns the abridged list, once the Abridger is done.
func (a *Abridger) Rest() Request {
	list := a.list
	list.Jobs, list.Ranges, list.Shares = slices.Clone(a.rest), nil, nil
	slices.Reverse(list.Jobs)
	for _, line := range list.Jobs {
		list.AddRange(line.Name, a.list.Ranges[line.Name])
		list.AddShares(line.Name, a.list.Shares[line.Name])
	}
	return list
}
