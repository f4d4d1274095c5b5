package slurm

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// sacctModel answers as sacct 22.05 does, from a table whose lines are: id, number, submission, start, end or 0, state, and
// the bounds of each suspension, with 0 as the end of one that is open. Each job's name tries to pass for a row of its own.
const sacctModel = `
for option; do case $option in
	--starttime=*) from=$(date -d "${option#*=}" +%s);; --endtime=*) until=$(date -d "${option#*=}" +%s);;
	--jobs=*) jobs=,${option#*=},;; --truncate) truncate=1;;
esac; done
echo >>"$TABLE.calls"; [ "$(wc -l <"$TABLE.calls")" -le "${MOST_CALLS:-999}" ] || exit 1
awk -v from="$from" -v until="$until" -v jobs="$jobs" -v truncate="$truncate" -v now="$NOW" -v secret="${SLURM_TIME_FORMAT%??}" '
function date(second) { return second ? secret second : "Unknown" }
jobs && !index(jobs, "," $2 ",") || until && ($3 >= until || $5 && $5 < from) { next }
{
	suspended = 0
	for (i = 7; i < NF; i += 2) {
		end = truncate ? ($(i+1) > until ? until : $(i+1)) : ($(i+1) ? $(i+1) : now)
		if (end > $i) suspended += end - $i
	}
	total = sprintf("%02d:%02d:%02d", suspended / 3600, suspended / 60 % 60, suspended % 60)
	if (truncate) print date($3) "|" $2 "|" total
	else print date($3) "|" $2 "|" $1 "|" $6 "|" date($4) "|" date($5) "|" ($5 ? $5 : now) - $4 - suspended "|" total "|n1|batch||ana|physics|x\n1|9|9"
}' "$TABLE"`

// accountedSite has that sacct, and roots that note what they are told. Its seconds count from 10,000 s before a bubble's clock begins.
type accountedSite struct {
	scheduler.Roots
	t        *testing.T
	table    string
	ahead    time.Duration // the roots' clocks
	bookmark string
	requests []api.DateRuns
}

const siteNow, siteBegin = 10_000, 946_684_800 - 10_000

func newAccountedSite(t *testing.T, readUntil int64, waiting string, rows ...[]any) *accountedSite {
	s := &accountedSite{t: t, table: filepath.Join(t.TempDir(), "table"), bookmark: bookmark{from: siteBegin + readUntil - 15, asked: siteBegin + readUntil}.String()}
	var table strings.Builder
	for _, row := range rows {
		for _, value := range row {
			if second, isDate := value.(int); isDate && second != 0 {
				value = siteBegin + second
			}
			fmt.Fprint(&table, value, " ")
		}
		table.WriteString("\n")
	}
	if err := os.WriteFile(s.table, []byte(table.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("TABLE", s.table)
	t.Setenv("NOW", fmt.Sprint(siteBegin+siteNow))
	t.Setenv("TZ", "NZST-12NZDT")
	standIns(t, map[string]string{"sacct": sacctModel, "sdiag": "echo DBD Agent queue size: " + waiting})
	return s
}

func (s *accountedSite) Accounting(context.Context) (api.Accounting, error) {
	return api.Accounting{Now: time.Now().Add(s.ahead), Bookmark: s.bookmark}, nil
}

func (s *accountedSite) DateRuns(_ context.Context, r api.DateRuns) (api.Saved, error) {
	if s.requests = append(s.requests, r); r.Bookmark != "" {
		s.bookmark = r.Bookmark
	}
	return api.Saved{}, r.Check()
}

// date follows a list that had these jobs on their nodes, and these others.
func (s *accountedSite) date(onNodes string, queue ...queuedJob) (err error) {
	for id := range strings.FieldsSeq(onNodes) {
		queue = append(queue, queuedJob{job: job{number: id}, phase: running})
	}
	synctest.Test(s.t, func(t *testing.T) { err = DateRuns(t.Context(), s, Priorities{}, Reconciled{queue: queue}) })
	return err
}

// told describes the runs that were sent, and then the end of the last period.
func (s *accountedSite) told() (runs []string) {
	second := func(date time.Time) int64 { return max(date.Unix()-siteBegin, 0) }
	for _, r := range s.requests {
		for _, run := range r.Runs {
			text := fmt.Sprintf("%s %d-%d", run.ID, second(run.Started), second(run.Ended))
			for _, p := range run.Suspended {
				text += fmt.Sprintf(" less %d-%d", second(p.From), second(p.Until))
			}
			runs = append(runs, text)
		}
	}
	return append(runs, fmt.Sprint("until ", second(s.requests[len(s.requests)-1].Until)))
}

func TestEveryStartRequeueAndSuspensionIsDated(t *testing.T) {
	s := newAccountedSite(t, 9950, "0",
		[]any{"1", "1", 100, 100, 0, "RUNNING"}, // nothing has happened to it
		[]any{"2", "2", 100, 100, 0, "SUSPENDED", 200, 300, 9961, 9968, 9990, 0},
		[]any{"3_1", "8", 9972, 9980, 0, "RUNNING"},
		[]any{"3_1", "8", 9950, 9951, 9970, "REQUEUED", 9955, 9956},
		[]any{"4+1", "5", 100, 100, 9975, "RESIZING", 9900, 9960},
		[]any{"4+1", "5", 9975, 100, 9999, "COMPLETED", 9980, 9985},
		[]any{"6", "6", 100, 100, 0, "RUNNING", 200, 300}, // the database never heard of its end
		[]any{"7", "7", 9960, 0, 9970, "CANCELLED"})
	expect(t, s.date("1 2 3_1"), nil)
	expect(t, s.told(), []string{
		"2 100-0 less 9961-9968 less 9990-10000", "3_1 9951-9970 less 9955-9956", "3_1 9980-0", "4+1 100-9999 less 9935-9960 less 9980-9985", "until 10000",
	})
	expect(t, s.requests[0].Runs[0].JobNotice, api.JobNotice{
		ID: "2", Name: "x\n1|9|9", Nodes: "n1", Priority: "normal", JobOwner: api.JobOwner{User: "ana", Account: "physics", Partition: "batch"},
	})
	expect(t, parseBookmark(s.bookmark, siteBegin+siteNow).suspended, []recordKey{{"2", siteBegin + 100}})
}

func TestAnEndThatIsDatedAtALongPastSuspensionIsFound(t *testing.T) {
	s := newAccountedSite(t, 9970, "0", []any{"2", "2", 10, 10, 50, "REQUEUED"}, []any{"2", "2", 100, 100, 200, "CANCELLED"})
	s.bookmark += fmt.Sprint(" 2@", siteBegin+100)
	expect(t, s.date(""), nil)
	expect(t, s.told(), []string{"2 100-200", "until 10000"})
}

func TestADatabaseThatIsBehindIsBelievedOnlyUpToItsNewestEnd(t *testing.T) {
	s := newAccountedSite(t, 9900, "40", []any{"1", "1", 9910, 9910, 9920, "COMPLETED"}, []any{"2", "2", 9915, 9915, 0, "RUNNING"})
	expect(t, s.date("2"), nil)
	expect(t, s.told(), []string{"1 9910-9920", "2 9915-0", "until 9920"})
}

func TestASearchThatFailsKeepsWhatItHasDatedAndGoesOnLater(t *testing.T) {
	row := []any{"1", "1", 100, 100, 0, "RUNNING"}
	for second := 9801; second < 9995; second += 10 {
		row = append(row, second, second+5)
	}
	s := newAccountedSite(t, 9800, "0", row)
	t.Setenv("MOST_CALLS", "60")
	if err := s.date("1"); err == nil || len(s.requests) != 1 || strings.Contains(s.told()[0], "9991") || !strings.Contains(s.told()[0], "less 9801-9806 less 9811-9816") {
		t.Fatalf("the roots were told %q: %v", s.told(), err)
	}
	t.Setenv("MOST_CALLS", "")
	if err := s.date("1"); err != nil || !strings.HasSuffix(s.told()[1], "less 9991-9996") || !s.requests[1].From.Before(s.requests[0].Until) {
		t.Errorf("the roots were told %q: %v", s.told(), err)
	}
}

func TestALongOutageIsReadByTheHourAndSentInPieces(t *testing.T) {
	var rows [][]any
	for i := 1; i <= 3000; i++ {
		rows = append(rows, []any{fmt.Sprint(i), fmt.Sprint(i), 3 * i, 3 * i, 3*i + 100, "COMPLETED"})
	}
	s := newAccountedSite(t, 20, "0", rows...)
	expect(t, s.date(""), nil)
	ended := map[string]bool{}
	for _, r := range s.requests {
		for _, run := range r.Runs {
			if !run.Ended.IsZero() {
				ended[run.ID] = true
			}
		}
	}
	expect(t, len(ended), len(rows))
	expect(t, s.requests[0].Bookmark, "")
}

func TestDatesAreSentByTheRootsClocks(t *testing.T) {
	s := newAccountedSite(t, 9970, "0", []any{"1", "1", 9980, 9980, 9990, "COMPLETED"})
	s.ahead = 100 * time.Second
	expect(t, s.date(""), nil)
	expect(t, s.told(), []string{"1 10080-10090", "until 10100"})
	asked := time.Unix(1000, 0)
	expect(t, scheduler.ClockOffset(asked, asked.Add(3*time.Second), asked.Add(5*time.Second)), 0)
}

func TestWithNoAccountingSqueueDatesTheJobsThatWereNeverSuspended(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(siteBegin+second, 0) }
	for age, warns := range map[string]bool{"300": false, "0": false, "2": true} {
		s := &accountedSite{t: t}
		standIns(t, map[string]string{"sacct": "echo Slurm accounting storage is disabled >&2; exit 1", "scontrol": "echo MinJobAge = " + age + " sec"})
		err := s.date("",
			queuedJob{job: job{number: "1"}, phase: ended, start: at(9900), stop: at(9920), used: 20 * time.Second},
			queuedJob{job: job{number: "2"}, phase: ended, start: at(9900), stop: at(9920), used: 5 * time.Second})
		expect(t, s.told(), []string{"1 9900-9920", "until 10000"})
		expect(t, err != nil, warns)
	}
}

func TestTimeIsReadAgainUntilItsStartsMustHaveArrived(t *testing.T) {
	mark := bookmark{from: 70, asked: 100}
	for _, step := range [][2]int64{{500, 100}, {505, 100}, {530, 500}, {560, 530}} { // the database was down until 500
		mark = parseBookmark(mark.after(step[0], step[0], nil).String(), step[0])
		expect(t, mark.from, step[1])
	}
}
