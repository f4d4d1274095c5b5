package main

const (
	comparisonFile = "root/consensus/comparison.go"
	durabilityFile = "root/consensus/durability.go"
	forebearsFile  = "root/consensus/forebears.go"
	lossFile       = "root/consensus/loss.go"
	recoveryFile   = "root/consensus/recovery.go"
	runsFile       = "root/consensus/runs.go"
	replicaFile    = "root/consensus/replica.go"
)

// consensusRules are those of a replica.
var consensusRules = []rule{
	{"a log that lacks a known commit gets no vote", recoveryFile, "if r.lacksCommit(candidate) {", "if false {"},
	{"a log that lacks a known commit does not campaign", "root/consensus/election.go", " && !r.lacksCommit(r.last())", ""},
	{"a leader that lacks a known commit resigns", recoveryFile, "r.leadTerm != 0 && r.lacksCommit(r.last())", "false"},
	{"roots remind each other of commits", recoveryFile, "r.Remind(m.hello.Committed)", ""},
	{"managers remind the roots of commits", "root/root.go", "r.log.Remind(consensus.Commit(hello.Saved))", ""},
	{"a commit that is on no disk is a loss", comparisonFile, " && !c.last.before(c.committed)", ""},
	{"a restarted root waits to be admitted (trap 3)", comparisonFile, "if !without.has(p.id) || p.quiet < missingTicks && !p.foreign {", "if p.quiet < missingTicks {"},
	{"a mark exposes an old copy", "root/consensus/soundness.go", "default:\n\t\treturn Lost", "default:\n\t\treturn s.Soundness"},
	{"a copy of a mark is no mark", "root/consensus/store/mark.go", "markRecord{stamp, m.identity,", "markRecord{stamp, identity{},"},
	{"a run moves the mark before it promises anything", durabilityFile, "r.node != nil && !r.saved.stamped", "false"},
	{"a disk stays lost until it has caught up", recoveryFile, "r.term, r.bar = max(r.term, term), bar", "r.term, r.bar, r.soundness = max(r.term, term), bar, Whole"},
	{"a lost disk does not vote before it has caught up", recoveryFile, "r.voter || r.earlyVoter && !", "r.voter || !"},
	{"an early voter elects no log below the bar", recoveryFile, " && !candidate.before(r.bar)", ""},
	{"a root does not campaign before it has caught up", "root/consensus/election.go", "return r.voter && (!r.stalled()", "return (!r.stalled()"},
	{"an admission waits for its entry's commit", recoveryFile, "p.admitAt != 0 && p.admitAt <= r.applied.Index", "p.admitAt != 0"},
	{"an admission brings a term", recoveryFile, "r.term, r.bar = max(r.term, term), bar", "r.bar = bar"},
	{"an admission is for one run", recoveryFile, "m.toRun == r.run && m.hello.Admit.Index > 0", "m.hello.Admit.Index > 0"},
	{"reports name this run", comparisonFile, " || p.report.Runs[r.config.ID-1] != r.run", ""},
	{"reports name the same runs", comparisonFile, "p.report.Runs[q.id-1] != q.run", "q == nil"},
	{"reports count what is committed but not yet saved", recoveryFile, "later(r.saved.last, r.applied)", "r.saved.last"},
	{"the roots wait when most disks are lost", comparisonFile, "c.whole > r.config.Replicas/2", "c.whole > 0"},
	{"a lost disk goes on without nobody", comparisonFile, "r.soundness == Lost && len(awaited) < len(r.peers)", "false"},
	{"a root that knows a cluster creates none", recoveryFile, "if r.lineage == 0 {\n\t\treport.Create", "if true {\n\t\treport.Create"},
	{"an accepted loss is in every later leader's log", lossFile, "append(binary.BigEndian.AppendUint64([]byte{entryLoss}, from), r.config.LossEntry(acceptance.Terms)...)", "binary.BigEndian.AppendUint64([]byte{0}, from)"},
	{"an accepted loss starts a new lineage", lossFile, "r.enterLineage(r.config.Rand.Uint64()|1, position)", "r.enterLineage(r.lineage, position)"},
	{"an acceptance that was not needed is dropped", comparisonFile, "if r.enough(c) {", "if false {"},
	{"a loss is not accepted again while the new lineage has a leader", lossFile, "r.mayBeCommitting() {", "false {"},
	{"a loss is accepted on the longest log", lossFile, "c.holder == r.config.ID && ", ""},
	{"an invitation to a new lineage is for one run", lossFile, "s.From != 0 && m.toRun == r.run", "s.From != 0"},
	{"a root that has gone on joins no new lineage", lossFile, "r.applied.Index < s.Entry.Index", "true"},
	{"a root that missed a loss follows into the new lineage", replicaFile, "r.followSuccession(m)", ""},
	{"a root that missed a loss stays out if its log is longer", forebearsFile, " || f.Last.before(r.last())", ""},
	{"a root that missed a loss stays out while it takes part", forebearsFile, "r.node == nil && ", ""},
	{"a root that missed a loss counts as lost", forebearsFile, "r.saved.lineage != 0 && r.saved.lineage != r.lineage", "false"},
	{"a disk of format 1 with only a term is lost", "root/consensus/store/format.go", "if old.Last > 0 {", "if true {"},
	{"a mark that cannot be written is not left behind", "root/consensus/store/mark.go", "errors.Is(absent, fs.ErrNotExist)", "absent != err"},
	{"a damaged meta page takes no disk back", "root/consensus/store/store.go", "boltfile.Check(path)", "boltfile.Check(path); errors.Is(err, errDamaged) {\n\t} else if err := err"},
	{"a write to a file that has lost its name is not saved", "root/consensus/store/store.go", "err == nil && !isAt(s.name(FileName), s.file) {\n\t\terr =", "false {\n\t\terr ="},
	{"a root is replaced only beside a majority that has caught up", "operator/cli/replace.go", "case health.Ready:", "default:"},
	{"a new leader's recovery waits for news that was never saved", "root/recovery.go", "min(w.sinceFound, w.sinceNews)", "w.sinceFound"},
	{"a run is admitted only once a majority knows it", recoveryFile, " || !r.isKnownToMajority(p)", ""},
	{"a root saves the runs that it knows", durabilityFile, "stamps, r.runs()}", "stamps, Runs{}}"},
	{"a run that another has overtaken must be admitted again", runsFile, "if r.node != nil {\n\t\tr.drain()", "if false {\n\t\tr.drain()"},
	{"a root never goes back to a peer's earlier run", recoveryFile, "if m.run < p.run {\n\t\tr.hearEarlierRun(m.hello.Runs)\n\t\treturn", "if m.run < p.run {\n\t\tr.switchRun(p, m.run)"},
	{"a run that is not admitted takes an earlier run's word of a rival", runsFile, "rival > r.run && r.node == nil", "rival > r.run && false"},
	{"a succession whose holder starts over is begun again", runsFile, "r.renewAcceptance()\n\tif r.node", "if r.node"},
	{"a succession whose members start over is begun again", runsFile, "if p.invited {", "if false {"},
	{"an acceptance ends once its root is trusted", recoveryFile, "r.config.Acceptance, r.accepted = Acceptance{}, Acceptance{}", ""},
	{"a mark is kept outside the data directory", "root/rootd/open.go", "if within(c.DataDir, path) {", "if false {"},
	{"a root that was not told to create a cluster creates none", "root/rootd/genesis.go", "if s.mayCreate {", "if true {"},
	{"messages to an earlier run are dropped", replicaFile, " || m.toRun != r.run", ""},
	{"messages from another run are dropped", replicaFile, " || m.run != p.run", ""},
	{"a leader forgets a restarted follower's progress", runsFile, "if r.leadTerm == 0 {\n\t\treturn", "if true {\n\t\treturn"},
	{"no vote in the term in which a run starts", replicaFile, " Vote: new(uint64(MaxReplicas + 1)),", ""},
	{"a candidate saves its term before it counts votes", replicaFile, "raftpb.MsgVoteResp && r.awaitsOwnDisk()", "raftpb.MsgVoteResp && false"},
	{"a root promises nothing before its disk has synced", durabilityFile, "r.writing, r.writePromises = true, promises", "r.writing = true; defer r.sendPromises(promises)"},
	{"a disk keeps its id and its number of roots", replicaFile, "stored.Seat.admits(config.seat())", "config.check()"},
	{"a root that counts another number of roots is ignored", replicaFile, "r.countsOtherwise(p) || ", ""},
	{"another cluster's disk is ignored", replicaFile, "if p.foreign {", "if false {"},
	{"a minority of clocks ends no limit", "root/consensus/time.go", "earliest = votes[mayBeWrong].earliest", "earliest = votes[0].earliest"},
	{"a minority of clocks delays no limit", "root/consensus/time.go", "latest = votes[mayBeWrong].latest", "latest = votes[0].latest"},
	{"an outvoted clock stays so when a root dies", "root/consensus/time.go", "return slices.Contains(r.outvoted, v.id)", "return false"},
}
