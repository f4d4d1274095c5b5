package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/hostlist"
)

// A list of 9,000 jobs would take a tenth of a second to apply, and a job that started meanwhile would wait for its watts. So
// the leader reads a long list a little at a time, and logs only how it differs from the state:
//
//   - A line that the state agrees with is replaced by its job's name.
//   - New jobs are started ahead, in parts. Each is an entry of its own, and others' entries pass between them.
//   - The abridged list comes last. It ends the jobs that are over, and does all else that a list does.

// stepNodes is how many nodes one step reads, in about 3 ms; applying them as a part takes 8. A line counts as lineNodes more.
const stepNodes, lineNodes = 20_000, 10

// Abridgement says what a list leaves out.
type Abridgement struct {
	Part bool     `cbor:",omitempty"` // the request only starts the jobs of its lines
	Kept []string `cbor:",omitempty"` // jobs that have the nodes of their lines, or have been given them by a part
}

// Abridger abridges one list.
type Abridger struct {
	// Unregistered is false only if every node of the running jobs that it has read is registered.
	Unregistered bool

	list    Request
	unread  int             // so many of the first lines; it reads from the last, as the state does
	rest    []ListedJob     // the lines that stay, the last first
	named   map[string]bool // by later lines, which win
	blocked map[int]bool    // the places of nodes on which a line that stays starts a job; no older line may do so before it
	step    int             // stepNodes, except in tests
}

// NewAbridger takes a request that names that many nodes. It returns nil unless that is a long list, and each of its lines is valid.
func NewAbridger(r Request, nodes int) *Abridger {
	if r.Kind != ReconcileJobs || r.IfRevision != 0 || nodes+lineNodes*len(r.Jobs) <= stepNodes || slices.ContainsFunc(r.Jobs, ListedJob.isInvalid) {
		return nil
	}
	return &Abridger{list: r, unread: len(r.Jobs), named: make(map[string]bool, len(r.Jobs)), blocked: map[int]bool{}, step: stepNodes}
}

func (line ListedJob) isInvalid() bool {
	return line.Name == "" || checkHostlist(hostlist.Count(line.Nodes)) != nil
}

// Done reports whether all lines have been read.
func (a *Abridger) Done() bool { return a.unread == 0 }

// Step reads some lines. If it returns a part, that must be saved before the next step.
func (a *Abridger) Step(s *State) *Request {
	list, find := &a.list, finder{state: s}
	list.AsOf = cmp.Or(list.AsOf, s.Revision)
	whole := s.Format() < Format4 || s.Answered(list.ID)
	part := Request{Kind: ReconcileJobs, Actor: list.Actor, Token: list.Token, Began: list.Began, At: list.At, AsOf: list.AsOf}
	part.Notes.Abridged.Part, part.Notes.Began = true, map[string]int64{}
	deferred := map[string]bool{}
	for _, d := range s.Runs.Deferred {
		deferred[d.Line.Name] = true
	}
	for read := 0; !a.Done() && read < a.step; read += lineNodes + len(find.found) {
		a.unread--
		line := list.Jobs[a.unread]
		fate := lineStays
		if !whole && a.unread < len(list.Running()) {
			fate = a.judge(&find, line, deferred[line.Name])
		}
		a.named[line.Name], a.Unregistered = true, a.Unregistered || whole
		if fate == lineStays {
			a.rest = append(a.rest, line)
			continue
		}
		list.Notes.Abridged.Kept = append(list.Notes.Abridged.Kept, line.Name)
		if fate == lineStarts {
			part.Jobs = append(part.Jobs, line)
			part.AddRange(line.Name, list.Ranges[line.Name])
			part.AddShares(line.Name, list.Shares[line.Name])
			if began := list.Notes.Began[line.Name]; began != 0 {
				part.Notes.Began[line.Name] = began
			}
		}
	}
	if slices.Reverse(part.Jobs); len(part.Jobs) == 0 {
		return nil
	}
	return &part
}

type lineFate uint8

const (
	lineStays lineFate = iota
	lineAgrees
	lineStarts
)

// judge takes the line of a running job. Anything out of the ordinary stays in the list.
func (a *Abridger) judge(find *finder, line ListedJob, deferred bool) lineFate {
	s, old := find.state, find.state.jobs[line.Name]
	places, refusal := find.placesOfJob(line.Name, line.Nodes)
	a.Unregistered = a.Unregistered || find.unregistered > 0
	j := s.jobOf(line, a.list.Ranges[line.Name], a.list.Shares[line.Name], places, a.list.At, 0, true)
	plain := refusal == nil && find.off == 0 && len(places) > 0 && !deferred && !a.named[line.Name] &&
		!slices.ContainsFunc(j.named, func(n *Node) bool { return len(n.Sharing()) > MaxJobsPerNode/2 })
	switch continues := j.continues(old); {
	case plain && continues && !j.hasNewsOf(old):
		return lineAgrees
	case plain && old == nil && a.mayStartAhead(s, line.Name, places):
		return lineStarts
	case !continues:
		for _, place := range places {
			a.blocked[place] = true
		}
	}
	return lineStays
}

func (a *Abridger) mayStartAhead(s *State, job string, places []int) bool {
	notes := &a.list.Notes
	dated := notes.Ran[job] != 0 || notes.Ended[job] != 0 || notes.Began[job] != 0 && s.Runs.LastList.Epoch == s.Epoch
	hasRoom := len(s.jobs)+len(a.list.Jobs) <= MostJobs(len(s.nodes)) // though those that are over have not ended yet
	return !dated && hasRoom && !slices.ContainsFunc(places, func(place int) bool { return a.blocked[place] })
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
