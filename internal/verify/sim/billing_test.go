package sim

import (
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/joblog"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/generate"
	"wattlease/internal/verify/scenario"
)

var (
	firstBillingSeed = flag.Uint64("billing.first", 0, "the first seed of TestBillingSeeds")
	billingSeeds     = flag.Uint64("billing.count", 3, "how many seeds it runs")
)

const (
	billingDay, billingRest = 60 * time.Second, 50 * time.Second

	hookPatience, listGap = 500 * time.Millisecond, 10 * time.Second
	meterGap, offerGap    = 10 * time.Millisecond, 3 * time.Second
)

// billingRun plays a drawn day in which each root keeps its records in a real file. Beside the day's faults, it loses
// notices, damages files and cuts all roots' power. A user reads the bills throughout, and each is checked against the devices.
type billingRun struct {
	*playback
	t       *testing.T
	jobs    []scenario.Job // the day's, and their guests
	step    time.Duration  // that the roots' clocks have made
	lost    billing.Period // from a backup until the first entry after its last restore
	listed  int64          // the date of the last list that the backup has
	noLists bool           // the scheduler sends only notices
	noDates bool           // its lists never date a job that has a guessed end
	clerks  []*clerk
	books
	drawn   [][]float64                    // by node, the joules up to each meterGap
	stopped []bool                         // by node, whether its agent has been killed or paused
	started map[string]bool                // the jobs that the log has had
	undated map[string][]billing.Period    // by job, the time up to each list that has withheld its end, since the list before
	read    map[billing.Key]billing.Record // the last bill of each ended run
}

// clerk is one root's records.
type clerk struct {
	*joblog.Keeper
	root    *rootProcess
	dir     string
	early   []byte              // an old copy of its file
	damage  func([]byte) []byte // befalls the file at the next start
	records io.Reader           // a backup's, for the next start
}

func TestBillingSeeds(t *testing.T) {
	t.Parallel()
	for seed := *firstBillingSeed; seed < *firstBillingSeed+*billingSeeds; seed++ {
		runBillingSeed(t, seed)
	}
}

// These once lost a run between two restores, cut a gap short, gave a job's energy to one whose end nobody knew, or froze a kept record.
func TestBillingSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{971007427, 971008334, 971009030, 971006774, 974005971, 980000163, 980000070, 980000106, 980000558, 980000731, 980001630, 980001951, 980001998, 981000206, 981002214,
		981000890, 981002234, 981002762, 981002966, 982001114, 982001438, 982002194} {
		runBillingSeed(t, seed)
	}
}

func runBillingSeed(t *testing.T, seed uint64) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		t.Parallel()
		b, twists := newBilling(t, drawBillingDay(t, seed), seed), twistsOf(seed)
		b.drawBooks(seed)
		b.playAndCheck(func() {
			if twists.guests {
				b.drawGuests()
			}
			b.playAccounting()
			b.playScheduler(pick(b.world, 0, 0.2, 0.5))
			b.drawDiskFaults()
			if twists.step {
				b.drawStep()
			}
			if twists.restore {
				b.drawRestore(seed)
			}
		})
		b.checkTwistsHappened(seed)
	})
}

// playAndCheck calls plan as the day begins.
func (b *billingRun) playAndCheck(plan func()) {
	defer b.close()
	defer b.closeFiles()
	if b.startAll(); !b.await(joinLimit, b.serving) {
		b.t.Fatal("the nodes did not all join")
	}
	b.begin()
	b.every(meterGap, b.meter)
	plan()
	b.every(2*time.Second, func() { b.readBills() })
	if b.run(billingDay + billingRest); b.failure != nil {
		b.t.Fatal(b.failure)
	}
	b.checkUsage()
	b.checkSharing()
	b.checkAgainstSchedule()
	b.checkGuessedEnds()
	b.checkRootsAgree()
}

// closeFiles is no Cleanup, since package testing would keep that, and with it the whole world, until the last seed has ended.
func (b *billingRun) closeFiles() {
	for _, c := range b.clerks {
		if c.Keeper != nil {
			_ = c.Close() // nothing reads the file again
		}
	}
}

func drawBillingDay(t *testing.T, seed uint64) *scenario.Scenario {
	nodes := 128
	if twistsOf(seed) != (twists{}) {
		nodes = 64 // which halves the cost
	}
	day, err := generate.Scenario(generate.Options{
		Seed: seed, Nodes: nodes, Duration: billingDay, Workload: generate.Mixed, Device: []string{"ideal", "inband"}[seed%2],
		Operators: 1, Moves: 1, Faults: 8, Case: generate.NoCase,
	})
	if err != nil {
		t.Fatal(err)
	}
	for i, e := range day.Events {
		if !e.Do.IsRequest() && e.For == 0 {
			day.Events[i].For = billingDay - e.At // all faults end with the day
		}
	}
	return day
}

func newBilling(t *testing.T, day *scenario.Scenario, seed uint64) *billingRun {
	for i := range day.Jobs {
		day.Jobs[i].Unannounced = true // playScheduler tells of them
	}
	b := &billingRun{playback: newPlayback(day, seed, nil), t: t, jobs: slices.Clone(day.Jobs), started: map[string]bool{}, undated: map[string][]billing.Period{}, read: map[billing.Key]billing.Record{}}
	if testing.Verbose() && *billingSeeds == 1 {
		b.trace = os.Stdout
	}
	b.snapshotAfter, b.drawn = pick(b.world, 0, 2000), make([][]float64, len(b.nodes))
	b.stopped = make([]bool, len(b.nodes))
	for _, r := range b.roots {
		c := &clerk{root: r}
		r.equip, b.clerks = func(config *root.Config) { b.open(c, config) }, append(b.clerks, c)
		b.every(offerGap, c.whileRunning(func() { _ = b.gather(c); c.offer(b.dates) }))
		b.every(30*time.Second, c.whileRunning(func() { _ = c.Save(true) }))
	}
	return b
}

func (b *billingRun) every(gap time.Duration, f func()) {
	var again func()
	again = func() {
		f()
		b.after(gap, again)
	}
	b.after(gap, again)
}

// offer tells the root what its file knows and the log may not. Only dates can use time that no file has.
func (c *clerk) offer(dates bool) {
	r := c.root.root
	r.Inherit(c.Inheritances())
	if since := r.State().Book().LostSince(); since != 0 && r.Leading() {
		kept, _ := c.FromEarlierEpochs(since) // it is tried again
		r.Yield(kept)
		if extent, err := c.Extent(); dates && err == nil && c.Whole() == nil {
			for _, lost := range extent.Lost {
				r.Unrecorded(lost.From, lost.Until)
			}
			r.UnrecordedAfter(kept)
		}
	}
}

func (c *clerk) whileRunning(f func()) func() {
	return func() {
		if c.root.running() {
			f()
		}
	}
}

// open gives a root that starts a copy of its file as it is, so that it keeps nothing that it had not written.
func (b *billingRun) open(c *clerk, config *root.Config) {
	dir, creating := b.t.TempDir(), c.Keeper == nil
	if !creating {
		file := c.file()
		_ = c.Close() // what that saves is not used
		if c.damage != nil {
			file, c.damage = c.damage(file), nil
		}
		if file != nil && os.WriteFile(filepath.Join(dir, joblog.FileName), file, 0o600) != nil {
			b.t.Fatal("a root's file cannot be written")
		}
	}
	k := joblog.Open(dir, slog.New(slog.DiscardHandler), creating)
	for id := range len(b.clerks) - 1 {
		k.Meet(id)
	}
	k.Clock = func() time.Time { return b.wallTime().Add(b.step) }
	// Nothing can make up for a step that is on no disk, so until the log has it, a root that starts is taken to have seen it.
	config.KeptClock = k.LastClock()
	before := time.Duration(b.log.state.Book().Stepped) * time.Millisecond
	if !b.log.state.Created() {
		before = time.Duration(state.SteppedIn(b.genesis.Backup, config.KeptClock)) * time.Millisecond
	}
	config.Date = func() (time.Time, time.Duration) { return k.Clock(), b.step - before }
	if c.records != nil && k.Import(c.records) != nil {
		b.t.Fatal("a backup's records cannot be restored")
	}
	c.records = nil
	c.Keeper, c.dir = k, dir
	config.Applied = func(s *state.State) {
		k.Applied(s)
		for j := range s.Jobs() {
			b.started[j.Name] = true
		}
	}
}

func (c *clerk) file() []byte {
	data, _ := os.ReadFile(filepath.Join(c.dir, joblog.FileName))
	return data
}

// gather copies from the roots that c can reach.
func (b *billingRun) gather(c *clerk) error {
	var others []joblog.Fetch
	for _, other := range b.clerks {
		cuts := func(r *rule) bool {
			return r.loss == 1 && (r.match(&c.root.process, &other.root.process, nil) || r.match(&other.root.process, &c.root.process, nil))
		}
		fetch := func(after joblog.Cursor) ([]byte, error) {
			if !other.root.running() || slices.ContainsFunc(b.rules, cuts) {
				return nil, os.ErrDeadlineExceeded
			}
			return other.Feed(after), nil
		}
		if other != c {
			others = append(others, fetch)
		}
	}
	for id, fetch := range others {
		_ = c.CopyFrom(id, fetch) // Whole says what is still missing
	}
	return c.Whole()
}

// playScheduler sends notices as Slurm's hook does, but for some that it loses, and a list every listGap.
func (b *billingRun) playScheduler(loss float64) {
	send := func(r state.Request) {
		q := b.ask(r)
		q.At += b.step.Milliseconds()
		b.after(hookPatience, func() { q.dropped = true })
	}
	noticed := b.shares
	if b.bareNotices {
		noticed = nil
	}
	for _, job := range b.jobs {
		line := b.lineOf(job)
		if !b.chance(loss) {
			b.after(job.Start, func() {
				send(state.Request{Kind: state.StartJob, Name: line.Name, Nodes: line.Nodes, Priority: line.Priority, Shares: noticed})
			})
		}
		if !b.chance(loss) {
			b.after(endOf(job), func() { send(state.Request{Kind: state.EndJob, Name: line.Name}) })
		}
	}
	b.every(listGap, func() {
		list := state.Request{Kind: state.ReconcileJobs, AsOf: b.log.state.Revision, Shares: b.shares, Notes: state.ListNotes{Ended: map[string]int64{}, Began: map[string]int64{}}}
		for _, job := range b.jobs {
			if now := b.now.Sub(b.zero); endOf(job) <= now {
				list.Notes.Ended[job.ID] = b.dateOf(endOf(job)) + b.step.Milliseconds()
			} else if job.Start <= now {
				list.Jobs = append(list.Jobs, b.lineOf(job))
				if b.dates && b.log.state.Job(job.ID) == nil {
					list.Notes.Began[job.ID] = b.dateOf(job.Start)
				}
			}
		}
		for id := range list.Notes.Ended {
			if b.noDates && slices.ContainsFunc(b.log.state.Book().RunsOf(id), func(r *billing.Run) bool { return r.EndGuessed }) {
				delete(list.Notes.Ended, id)
				b.undated[id] = append(b.undated[id], billing.Period{From: b.log.state.Runs.LastList.At, Until: b.wallTime().UnixMilli()})
			}
		}
		if !b.noLists {
			send(list)
		}
	})
}

func endOf(job scenario.Job) time.Duration { return min(job.End, billingDay) }

func (b *billingRun) lineOf(job scenario.Job) state.ListedJob {
	return state.ListedJob{Name: job.ID, Nodes: b.scenario.Machine.Hostlist(job.Nodes), Priority: job.Priority}
}

func (b *billingRun) dateOf(at time.Duration) int64 {
	return firstWallTime.Add(b.later + time.Duration(b.zero) + at).UnixMilli()
}

// drawDiskFaults damages one root's file twice, and may cut the power of all.
func (b *billingRun) drawDiskFaults() {
	c := pick(b.world, b.clerks...)
	b.after(b.span(0, 10*time.Second), func() { c.early = c.file() })
	for range 2 {
		kind, where := b.rng.IntN(4), b.rng.Float64()
		b.after(b.span(10*time.Second, billingDay+10*time.Second), func() {
			b.note("%s's records suffer damage of kind %d", c.root, kind)
			c.damage = func(file []byte) []byte {
				place := int(where * float64(len(file)))
				flipped := slices.Clone(file)
				for i := place % 512; i < len(flipped); i += 512 { // most of a file is unused
					flipped[i] ^= 4
				}
				return [][]byte{flipped, file[:place], c.early, nil}[kind]
			}
			b.after(b.span(0, 3*time.Second), c.root.down())
		})
	}
	if b.chance(0.5) {
		b.after(b.span(0, billingDay+10*time.Second), func() {
			for _, r := range b.roots {
				b.after(b.span(0, 5*time.Second), r.down())
			}
		})
	}
}

func (b *billingRun) meter() {
	for i, n := range b.nodes {
		sum := float64(min(n.device.Demand(b.now), n.device.Bound(b.now))) * meterGap.Seconds()
		if before := b.drawn[i]; len(before) > 0 {
			sum += before[len(before)-1]
		}
		b.drawn[i], b.stopped[i] = append(b.drawn[i], sum), b.stopped[i] || !n.running()
	}
}

// joules returns what some nodes drew between two dates.
func (b *billingRun) joules(nodes []int, from, until int64) (sum float64) {
	for _, node := range nodes {
		sum += b.joulesBy(node, until) - b.joulesBy(node, from)
	}
	return sum
}

// joulesBy reads a node's meter at a date, which may lie between two of its readings.
func (b *billingRun) joulesBy(node int, date int64) float64 {
	drawn := b.drawn[node-1]
	place := min(max(float64(date-b.dateOf(0))/float64(meterGap.Milliseconds())-1, 0), float64(len(drawn)-1))
	before, after := drawn[int(place)], drawn[int(math.Ceil(place))]
	return before + (after-before)*(place-math.Floor(place))
}

// readBills asks the leader for every job, as `job show` does. It reports whether it got an answer.
func (b *billingRun) readBills() (usage joblog.Usage, answered bool) {
	c := b.clerks[b.log.leader]
	if !c.root.running() || !c.root.root.Leading() || c.root.root.State().Revision < b.log.state.Revision || b.gather(c) != nil {
		return usage, false
	}
	usage, err := c.Usage(joblog.ByUser, 0, math.MaxInt32)
	if err != nil {
		return usage, false
	}
	for _, job := range b.jobs {
		if c.root.root.State().Book().Saving(job.ID, billing.Forever) {
			continue // `job show` would wait for that
		}
		runs, _ := c.Runs(job.ID) // Usage has just read the file
		for _, r := range runs {
			listed := b.log.state.Runs.LastList.At
			if billing.IsMonthsEnd(r.Ended) && listed <= r.Ended {
				continue // the roots take it to run on, and only the next list can show that its end notice was lost
			}
			known := job
			if billing.IsMonthsEnd(r.Ended) && listed <= b.lost.Until+2*offerGap.Milliseconds() { // that list may have come before the book had the record
				known.End = billingDay
			}
			b.checkBill(known, r)
		}
		for key := range b.read {
			if key.ID == job.ID && !slices.ContainsFunc(runs, func(r billing.Record) bool { return r.Key == key }) {
				b.fail("bill", "%v was read, and is gone", key)
			}
		}
	}
	return usage, true
}

// tolerance is 1% plus the sensor's bias, of all that a run's nodes drew, or of 100 samples of that if the run is shorter.
func (b *billingRun) tolerance(job scenario.Job, r billing.Record) float64 {
	sheet, drawn := b.scenario.Machine.Sheet(job.Nodes[0]), b.joules(job.Nodes, b.trueDate(r.Started), b.trueDate(r.Ended))
	return (0.01 + sheet.Bias) * drawn * max(1, 100*sheet.Sample.Seconds()*1000/float64(max(r.Lasted, 1)))
}

func (b *billingRun) checkBill(job scenario.Job, saved billing.Record) {
	r, sheet, earlier, allowed := saved, b.scenario.Machine.Sheet(job.Nodes[0]), b.read[saved.Key], b.tolerance(job, saved)
	r.Started, r.Ended = b.trueDate(r.Started), b.trueDate(r.Ended)
	drawn, billed := b.joules(job.Nodes, r.Started, r.Ended), float64(r.Sums.Joules)
	ended, owed := r.Ended, drawn
	if b.undatedEnd(r).Length() > 0 { // only that list dates its end, so it must have a gap from its true end or before
		ended, owed = r.Ended-r.Sums.Gap/int64(r.Nodes), b.joules(job.Nodes, r.Started, b.dateOf(endOf(job)))
	}
	switch b.read[saved.Key] = saved; {
	case b.undatedEnd(r).Length() > 0 && billing.IsMonthsEnd(r.Started) && r.Measured == 0 && r.Sums.Joules == 0 && r.Sums.Gap+r.Shared >= r.Lasted*int64(r.Nodes): // all of that piece is a gap
	case r.Lasted == 0 && billing.IsMonthsEnd(r.Started) && r.Sums.Joules == 0: // the job turned out not to have run on
	case r.Started < b.dateOf(job.Start) || ended > b.dateOf(endOf(job)) && !r.EndGuessed || r.Lasted > r.Ended-r.Started:
		b.fail("bill", "a run from %d to %d has the record %+v", b.dateOf(job.Start), b.dateOf(endOf(job)), r)
	case b.step == 0 && billing.LastMonthsEnd(r.Ended) > r.Started:
		b.fail("bill", "a record spans a month's end: %+v", r)
	case billed > owed+allowed:
		b.fail("bill", "%.0f J were drawn, and more are billed: %+v", owed, r)
	case billed < drawn-allowed-float64(power.Watts(r.Sums.Gap+r.Shared)*sheet.Max)/1000: // checkAgainstSchedule knows the shares
		b.fail("bill", "%.0f J were drawn, and its gap does not explain the bill: %+v", drawn, r)
	case earlier.Number != 0 && !reflect.DeepEqual(earlier, saved) && !mayReplace(saved, earlier):
		b.fail("bill", "%+v was read, and is now %+v", earlier, r)
	}
}

// mayReplace accepts a correction, and a record from before a restore that has turned up in an old file with no more of a gap.
func mayReplace(r, earlier billing.Record) bool {
	return r.Number > earlier.Number && r.Corrects == earlier.First() || r.Number>>32 < earlier.Number>>32 && r.Sums.Gap <= earlier.Sums.Gap
}

// checkUsage demands that the totals are those of the bills, and that no job is missing without a word.
func (b *billingRun) checkUsage() {
	usage, answered := b.readBills()
	if b.failure != nil || !answered {
		b.t.Fatalf("after the faults, there is an answer is %v, and the failure is %v", answered, b.failure)
	}
	var sum billing.Sums
	for key, r := range b.read {
		sum.Runs, sum.Joules, sum.Had, sum.Gap = sum.Runs+r.Sums.Runs, sum.Joules+r.Sums.Joules, sum.Had+r.Sums.Had, sum.Gap+r.Sums.Gap
		delete(b.started, key.ID)
	}
	if got := usage.Names[""]; got.Runs != sum.Runs || got.Joules != sum.Joules || sum.Joules == 0 {
		b.t.Errorf("the usage is %+v, and the bills add up to %+v", got, sum)
	}
	if len(b.started) > 0 {
		b.t.Errorf("the jobs %v have no bill", b.started)
	}
	b.t.Logf("%d runs, with %.1f%% of their time in gaps", sum.Runs, 100*float64(sum.Gap)/float64(sum.Had))
}
