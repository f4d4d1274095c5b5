package state

import (
	"fmt"
	"strings"
	"testing"
)

// dated follows job 7 on a cluster whose dates are given in seconds.
type dated struct {
	asked
	quick bool // it does not restore a snapshot after each entry

	switched float64 // the next list says that the job was suspended or resumed then
	requeued bool    // the next list says that it was held when it ended
}

var seven = ListedJob{Name: "7", Nodes: "n[001-004]", Owner: ana}

const datesBegin = 1_800_000_000_000

func atSecond(second float64) int64 { return datesBegin + int64(1000*second) }

func newDated(t *testing.T) *dated {
	d := &dated{asked: newAsked(t)}
	d.list(0, "", 0, 0, 0)
	return d
}

func (d *dated) do(second float64, r Request) {
	d.t.Helper()
	r.At = atSecond(second)
	d.ask(r, "")
	if !d.quick {
		d.asked = d.restored()
	}
}

func (d *dated) start(second float64) {
	d.do(second, Request{Kind: StartJob, Name: "7", Nodes: seven.Nodes, Owner: ana})
}

func (d *dated) end(second float64) { d.do(second, Request{Kind: EndJob, Name: "7"}) }

// list has the job as "running", "held" or not at all. A time of 0 is left out.
func (d *dated) list(second float64, as string, began, ran, ended float64) {
	d.t.Helper()
	r := Request{Kind: ReconcileJobs, Notes: ListNotes{Began: map[string]int64{}, Ran: map[string]int64{}, Ended: map[string]int64{}}}
	if as != "" {
		r.Jobs = []ListedJob{seven}
	}
	if as == "held" {
		r.Notes.Held = 1
	}
	if began != 0 {
		r.Notes.Began["7"] = atSecond(began)
	}
	if ran != 0 {
		r.Notes.Ran["7"] = int64(1000 * ran)
	}
	if ended != 0 {
		r.Notes.Ended["7"] = atSecond(ended)
	}
	if d.switched != 0 {
		r.Notes.Switched, d.switched = map[string]int64{"7": atSecond(d.switched)}, 0
	}
	if d.requeued {
		r.Notes.EndedHeld, d.requeued = []string{"7"}, false
	}
	d.do(second, r)
}

// account dates runs up to a second. Each is its start, its end or 0, and then the bounds of its suspensions.
func (d *dated) account(from, second float64, runs ...[]float64) {
	d.t.Helper()
	r := Request{Kind: DateRuns, Notes: ListNotes{Dates: &Dates{Period: between(atSecond(from), atSecond(second))}}}
	for _, seconds := range runs {
		run := DatedRun{Started: atSecond(seconds[0])}
		if seconds[1] != 0 {
			run.Ended = atSecond(seconds[1])
		}
		for i := 2; i < len(seconds); i += 2 {
			run.Suspended = append(run.Suspended, between(atSecond(seconds[i]), atSecond(seconds[i+1])))
		}
		r.Jobs, r.Notes.Dates.Runs = append(r.Jobs, seven), append(r.Notes.Dates.Runs, run)
	}
	d.do(second, r)
	once := d.describe()
	if d.do(second, r); d.describe() != once {
		d.t.Errorf("the same dates again turn %s into %s", once, d.describe())
	}
}

// describe gives each run's seconds, with its undated part in brackets.
func (d *dated) describe() string {
	second := func(date int64) float64 { return float64(date-datesBegin) / 1000 }
	var runs []string
	for _, run := range d.RunsOf("7") {
		text := fmt.Sprint(second(run.Started), "-")
		if run.Ended != 0 {
			text += fmt.Sprint(second(run.Ended))
		}
		if run.UndatedFrom != 0 {
			text += fmt.Sprintf("[%v-%v]", second(run.UndatedFrom), second(run.UndatedUntil))
		}
		if run.Ended != run.Started {
			runs = append(runs, text)
		}
	}
	return strings.Join(runs, " ")
}

func (d *dated) want(runs string) {
	d.t.Helper()
	if got := d.describe(); got != runs || strings.Contains(runs+" ", "- ") && d.Job("7") == nil {
		d.t.Errorf("the runs are %q, want %q", got, runs)
	}
}

func TestASuspensionBetweenTwoListsIsAGapUntilAccountingDatesIt(t *testing.T) {
	d := newDated(t)
	d.start(10.25)
	d.list(30, "running", 0, 0, 0)
	d.list(60, "running", 10.5, 39.75, 0)
	d.want("10.25-50[30-50] 60-")
	d.account(15, 60, []float64{10.5, 0, 35, 45})
	d.want("10.25-35 45-")
	d.list(90, "running", 10.5, 70, 0)
	d.want("10.25-35 45-")
}

func TestAJobThatIsResumedByHandGetsItsTimeFromTheList(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.list(30, "held", 10, 5, 0)
	d.list(60, "held", 10, 5, 0)
	d.list(90, "running", 10, 15, 0)
	d.want("10-15[10-15] 80-[80-90]")
	d.list(120, "running", 10, 45, 0)
	d.list(150, "held", 10, 50, 0)
	d.want("10-15[10-15] 80-120[80-90] 120-125[120-125]")
	d.account(1, 150, []float64{10, 0, 15, 80, 125, 150})
	d.want("10-15 80-125")
}

func TestAListDatesAJobsLastSuspensionOrResumption(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.switched = 15
	d.list(30, "held", 10, 5, 0)
	d.switched = 50
	d.list(60, "running", 10, 15, 0)
	d.want("10-15 50-")
	d.switched = 80 // and it was suspended for 10 s before that
	d.list(90, "held", 10, 25, 0)
	d.want("10-15 50-70[60-70]")
	d.end(110)
	d.switched = 100
	d.list(120, "", 10, 35, 110)
	d.want("10-15 50-70[60-70] 100-110")
}

func TestAnEndThatNobodyDatesLeavesAGapSinceTheLastList(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.list(30, "running", 0, 0, 0)
	d.list(60, "", 0, 0, 0)
	d.want("10-60[30-60]")
	d.account(15, 61, []float64{10.5, 40.5})
	d.want("10-40.5")
}

func TestNoticesKeepTheirDatesWhereWholeSecondsAgree(t *testing.T) {
	d := newDated(t)
	d.start(10.75)
	d.end(20.125)
	d.list(30, "", 0, 0, 20.5)
	d.account(1, 30, []float64{10.5, 20.5})
	d.want("10.75-20.125")
}

func TestAJobThatIsRequeuedWhileSuspendedGetsNoMoreTime(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.list(30, "held", 10, 5, 0)
	d.account(1, 30, []float64{10, 0, 15, 30})
	d.list(60, "held", 10, 5, 0)
	d.end(70)
	d.requeued = true
	d.list(90, "", 0, 0, 70.5)
	d.want("10-15")
	d.start(91)
	d.account(45, 92, []float64{10, 15})
	d.want("10-15 91-")
}

func TestAJobThatIsHeldAfterARequeueHasAGapSinceTheLastList(t *testing.T) {
	for runs, end := range map[string]float64{"10-35": 35, "10-45": 45} { // it was suspended, or only requeued and held
		d := newDated(t)
		d.start(10)
		d.list(30, "running", 0, 0, 0)
		d.end(45)
		for _, second := range []float64{60, 90} {
			d.requeued = true
			d.list(second, "", 0, 0, 45.5)
			d.want("10-45[30-45]")
		}
		d.account(15, 90, []float64{10, end})
		d.requeued = true
		d.list(120, "", 0, 0, 45.5)
		d.want(runs)
	}
}

func TestARequeueOfUnknownDateLeavesAGapThoughTheJobHasStartedAgain(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.list(30, "running", 0, 0, 0)
	d.requeued = true
	d.list(200, "running", 180, 0, 55)
	d.want("10-55[30-55] 180-")
}

func TestASuspendedJobThatIsNotHeldAfterARequeueHasAGapSinceTheLastList(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.switched = 15
	d.list(30, "held", 10, 5, 0)
	d.end(50)
	d.list(60, "", 0, 0, 0)
	d.want("10-15 30-50[30-50]")
	d.account(1, 60, []float64{10, 15}) // it was released after the requeue, and never resumed
	d.want("10-15")
}

func TestARequeueAndARestartWithNoNoticeMakeTwoRuns(t *testing.T) {
	for _, listDates := range []bool{true, false} {
		d := newDated(t)
		d.start(10)
		if listDates {
			d.list(60, "running", 50, 0, 20)
			d.want("10-20 50-")
		}
		d.account(1, 60, []float64{10, 20}, []float64{50, 0})
		d.want("10-20 50-")
		d.account(1, 61, []float64{10, 20}) // the second run is no resumed one, so the first one's end leaves it alone
		d.want("10-20 50-")
	}
}

func TestARunThatNoNoticeAnnouncedIsAdded(t *testing.T) {
	d := newDated(t)
	d.account(1, 30, []float64{5, 25, 10, 15})
	d.want("5-10 15-25")
	d.list(60, "running", 40, 0, 0)
	d.want("5-10 15-25 40-")
}

func TestAJobKeepsTheTimeInWhichItsNodesBooted(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.list(60, "held", 40, 12, 0)
	d.account(1, 60, []float64{40, 0, 52, 60})
	d.want("10-52")
}

func TestTimeThatMayBeInAForgottenRecordIsNotAddedAgain(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.end(20)
	d.list(4000, "", 0, 0, 0)
	d.account(1, 4001, []float64{10.5, 20.5})
	d.want("")
}

func TestAccountingEndsAJobWhoseNoticeIsLostAndKeepsItsBookmark(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.do(20, Request{Kind: DateRuns, Notes: ListNotes{Dates: &Dates{Bookmark: "here"}}})
	d.account(1, 30, []float64{10, 25})
	if d.want("10-25"); d.Job("7") != nil || d.Runs.Bookmark != "here" {
		t.Errorf("the job is %+v, and the bookmark %q", d.Job("7"), d.Runs.Bookmark)
	}
	d.ask(Request{Kind: DateRuns, At: atSecond(31), Notes: ListNotes{Dates: &Dates{Period: between(atSecond(1), atSecond(40))}}}, Invalid)
}

func TestAnotherOwnersJobUnderTheSameIDGetsNoneOfTheOldOnesTime(t *testing.T) {
	for began, want := range map[int64]string{0: "10-60[30-60] 60-", atSecond(50): "10-50[30-50] 50-"} {
		d := newDated(t)
		d.start(10)
		d.list(30, "running", 0, 0, 0)
		bobs := listOf(ListedJob{Name: "7", Nodes: "n009", Owner: bob})
		bobs.Notes.Began = map[string]int64{"7": began}
		d.do(60, bobs)
		d.want(want)
	}
}

func TestATurnInAGangOutlastsAnEndThatIsDatedAtTheLastSuspension(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.list(30, "held", 10, 5, 0)
	d.list(60, "held", 10, 10, 0)
	d.end(61)
	d.list(90, "", 10, 10, 45)
	d.want("10-15[10-15] 30-35[30-35]")
}

func TestAListDoubtsNoTimeThatAccountingHasDated(t *testing.T) {
	d := newDated(t)
	d.start(10)
	d.list(20, "running", 0, 0, 0)
	d.account(0, 40, []float64{10, 0})
	d.list(60, "held", 10, 35, 0)
	d.account(40, 60, []float64{10, 0, 45, 60})
	d.want("10-45")
}

func TestAJobThatEndsOnFewerNodesHasAGapSinceItsLastList(t *testing.T) {
	for nodes, want := range map[string]string{"n001": "10-50[30-50]", seven.Nodes: "10-50"} {
		d := newDated(t)
		d.start(10)
		d.list(30, "running", 0, 0, 0)
		d.end(50)
		for _, second := range []float64{60, 90} {
			d.list(second, "", 0, 0, 50)
			dates := &Dates{Period: between(1, atSecond(second)), Runs: []DatedRun{{Started: atSecond(10), Ended: atSecond(50)}}}
			d.do(second, Request{Kind: DateRuns, Jobs: []ListedJob{{Name: "7", Nodes: nodes}}, Notes: ListNotes{Dates: dates}})
			d.want(want)
		}
	}
}
