package root

import (
	"hash/crc32"
	"maps"
	"net/netip"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// A parallel job runs at the pace of its poorest enclave, and each enclave sees only its own part of the job. So managers send
// their parts, and the leader answers with the whole jobs. A hall does the same with its site. None of this reaches the log.

// jobParts is the last list of parts from one sender.
type jobParts struct {
	list  wire.JobPartList
	heard clock.Time
}

// jobSums adds up the parts of each job.
type jobSums struct {
	byJob     map[uint32]jobSum
	recounted clock.Time
}

// jobSum has the sums of a job's parts, each weighted by its nodes. Its top and its lag fall only at a recount.
type jobSum struct {
	nodes, want, draw, pinned, slack, unseen int64
	top, lag                                 wire.Fraction
}

// with adds a part, or with a sign of -1 takes it out again.
func (s jobSum) with(p wire.JobPart, sign int64) jobSum {
	n := sign * int64(p.Nodes)
	return jobSum{
		s.nodes + n, s.want + n*int64(p.Want), s.draw + n*int64(p.Draw), s.pinned + n*int64(p.Pinned),
		s.slack + n*int64(p.Slack), s.unseen + n*int64(p.Unseen), max(s.top, p.Top), max(s.lag, p.Lag),
	}
}

func (s jobSum) asPart(job uint32) wire.JobPart {
	mean := func(sum int64) wire.Fraction { return wire.Fraction((sum + s.nodes/2) / max(s.nodes, 1)) }
	return wire.JobPart{Job: job, Nodes: uint32(s.nodes), Want: mean(s.want), Draw: mean(s.draw), Top: s.top, Pinned: mean(s.pinned), Slack: mean(s.slack), Unseen: mean(s.unseen), Lag: s.lag}
}

func (s *jobSums) count(parts wire.JobPartList, sign int64) {
	for _, p := range parts {
		s.byJob[p.Job] = s.byJob[p.Job].with(p, sign)
	}
}

// recountJobs leaves out the parts of silent senders, and of tenures that have ended.
func (l *leader) recountJobs(now clock.Time) {
	s := &l.jobSums
	if s.byJob != nil && now.Sub(s.recounted) < wire.JobPartGap {
		return
	}
	s.byJob, s.recounted = make(map[uint32]jobSum, len(s.byJob)), now
	countIfFresh := func(parts *jobParts) {
		if now.Sub(parts.heard) >= wire.JobPartLife {
			parts.list = nil
		}
		s.count(parts.list, 1)
	}
	for _, e := range l.enclaves {
		countIfFresh(&e.tenure.jobParts)
	}
	countIfFresh(&l.otherHalls.parts)
}

// replaceParts takes in a sender's new list.
func (l *leader) replaceParts(now clock.Time, parts *jobParts, list wire.JobPartList) {
	l.recountJobs(now)
	l.jobSums.count(parts.list, -1)
	parts.list, parts.heard = append(parts.list[:0], list...), now
	l.jobSums.count(parts.list, 1)
}

// receiveJobParts answers with those of the jobs that have a part elsewhere too.
func (e *enclave) receiveJobParts(now clock.Time, from netip.AddrPort, parts wire.JobPartList) {
	l := e.leader
	l.replaceParts(now, &e.tenure.jobParts, parts)
	var answer wire.JobPartList
	for _, p := range parts {
		sum := l.jobSums.byJob[p.Job]
		switch {
		case sum.nodes == int64(p.Nodes):
		case e.Hall != nil:
			answer = append(answer, sum.with(p, -1).asPart(p.Job))
		default:
			answer = append(answer, sum.asPart(p.Job))
		}
	}
	switch {
	case len(answer) == 0:
	case e.Hall != nil:
		l.root.out.Send(from, &wire.OtherHallsJobParts{HallID: wire.HallID{Hall: e.Name, Serial: e.Hall.Serial}, Leader: e.Manager, Parts: answer})
	default:
		l.root.out.Send(from, &wire.WholeJobs{Tenure: e.tenure.Tenure, Parts: answer})
	}
	l.tellSiteOfJobs(now)
}

// ledHall returns a hall, if that session is the leader that the site follows.
func (l *leader) ledHall(id wire.HallID, leader wire.Session) *enclave {
	if e := l.byName[id.Hall]; e != nil && e.Hall.Serial == id.Serial && e.Manager == leader {
		return e
	}
	return nil
}

// otherHalls is what a hall's leader knows of its jobs' parts in other halls.
type otherHalls struct {
	parts     jobParts
	siteNames map[uint32]uint32 // by tag, for the jobs that the site was last told of
	told      clock.Time
}

// sameStart is the length of the periods in one of which all halls must have started a job.
const sameStart = 5 * time.Minute

// siteName returns what all halls call a job. Its start keeps apart the jobs of two schedulers that give out the same names.
func siteName(j *state.Job) uint32 {
	return crc32.ChecksumIEEE([]byte(j.Name)) + uint32(j.At/sameStart.Milliseconds())
}

// tellSiteOfJobs sends the hall's parts of its largest jobs.
func (l *leader) tellSiteOfJobs(now clock.Time) {
	b, o := l.borrower, &l.otherHalls
	if b == nil || !b.hearsSite(now) || now.Sub(o.told) < wire.JobPartGap {
		return
	}
	own := jobSums{byJob: map[uint32]jobSum{}}
	for _, e := range l.enclaves {
		own.count(e.tenure.jobParts.list, 1)
	}
	var parts wire.JobPartList
	for _, tag := range slices.Sorted(maps.Keys(own.byJob)) {
		parts = append(parts, own.byJob[tag].asPart(tag))
	}
	parts, o.told = parts.Largest(), now
	l.nameForSite(parts)
	for i := range parts {
		parts[i].Job = o.siteNames[parts[i].Job]
	}
	l.root.out.Send(b.from, &wire.HallJobParts{HallID: l.state.Tie.HallID, Leader: b.session(), Parts: parts})
}

// nameForSite searches the jobs only if one of these is new. A job that has just ended goes by its tag.
func (l *leader) nameForSite(parts wire.JobPartList) {
	o := &l.otherHalls
	if !slices.ContainsFunc(parts, func(p wire.JobPart) bool { return o.siteNames[p.Job] == 0 }) {
		return
	}
	o.siteNames = map[uint32]uint32{}
	for _, p := range parts {
		o.siteNames[p.Job] = p.Job
	}
	for j := range l.state.Jobs() {
		if tag := wire.JobTag(j.Key()); o.siteNames[tag] != 0 {
			o.siteNames[tag] = siteName(j)
		}
	}
}

// receiveOtherHallsParts counts them as if they were one more enclave's.
func (l *leader) receiveOtherHallsParts(now clock.Time, from netip.AddrPort, m *wire.OtherHallsJobParts) {
	if b := l.borrower; b == nil || from != b.from || m.Leader != b.session() {
		return
	}
	var parts wire.JobPartList
	for tag, name := range l.otherHalls.siteNames {
		if i := slices.IndexFunc(m.Parts, func(p wire.JobPart) bool { return p.Job == name }); i >= 0 {
			parts = append(parts, m.Parts[i])
			parts[len(parts)-1].Job = tag
		}
	}
	l.replaceParts(now, &l.otherHalls.parts, parts)
}
