package joblog

import (
	"bufio"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"wattlease/internal/root/billing"
	"wattlease/internal/root/drawlog"
)

var (
	program = flag.String("binary", "", "the wattlease that BenchmarkAMonthOfJobs runs")
	labDay  = flag.String("day", "small-day", "the day that it plays")
	pairs   = flag.Int("pairs", 3, "how often it plays that with empty disks, and with full ones")
)

// The bounds that it holds the medians of its runs to. Runs of one day differ by about a tenth.
const (
	jobShowBound, usageBound = 200 * time.Millisecond, 2 * time.Second
	misplacedBound           = 1.15 // times that with empty disks
)

// BenchmarkAMonthOfJobs plays a day on real processes, in turn with no records and with all that the roots keep.
// In the second kind of run it times whole commands, and the first job to end makes each root drop its oldest day.
func BenchmarkAMonthOfJobs(b *testing.B) {
	if *program == "" {
		b.Skip("name a build of wattlease with -binary")
	}
	scenario, disks := filepath.Join(b.TempDir(), "day.yaml"), b.TempDir()
	text := must(exec.Command(*program, "lab", "generate", "--day", *labDay, "--seed", "101").Output())
	must(0, os.WriteFile(scenario, text, 0o600))
	fillDisks(b, disks, must(strconv.Atoi(string(regexp.MustCompile(`roots: (\d)`).FindSubmatch(text)[1]))))

	var empty, full []float64
	var shows, usages []time.Duration
	for range *pairs {
		empty = append(empty, playLab(b, func(string) {}, scenario))
		full = append(full, playLab(b, func(cluster string) {
			for i := range 10 {
				time.Sleep(time.Second)
				shows = append(shows, timeCommand(b, cluster, "ocean-ensemble-member", "job", "show", fmt.Sprint(1_800_000+i*60_000)))
				if i%3 == 0 {
					usages = append(usages, timeCommand(b, cluster, "user1999", "usage", "--since", "420d", "--by", "user", "--csv"))
				}
			}
		}, scenario, "--disks", disks))
	}
	b.Logf("misplaced_pct with empty disks %v, and with full ones %v", empty, full)
	b.Logf("job show: median %v, slowest %v; usage: median %v, slowest %v", median(shows), slices.Max(shows), median(usages), slices.Max(usages))
	if median(shows) > jobShowBound || median(usages) > usageBound || median(full) > misplacedBound*median(empty) {
		b.Error("a bound is missed")
	}
}

// BenchmarkLookingBack times whole commands against three real roots that have all that they keep.
func BenchmarkLookingBack(b *testing.B) {
	if *program == "" {
		b.Skip("name a build of wattlease with -binary")
	}
	cluster, disks := filepath.Join(b.TempDir(), "cluster"), b.TempDir()
	fillDisks(b, disks, 3)
	must(0, exec.Command(*program, "init", cluster, "--nodes", "n[0001-9600]", "--cap", "24MW", "--roots", "127.0.77.1,127.0.77.2,127.0.77.3").Run())
	for _, id := range []string{"1", "2", "3"} {
		root := exec.CommandContext(b.Context(), *program, "root", "--cluster", cluster, "--create", "--cap", "24MW", "--id", id, "--data", filepath.Join(disks, "root-"+id))
		must(0, root.Start())
		b.Cleanup(func() { _ = root.Wait() }) // it has been killed
	}
	timeCommand(b, cluster, "ACCOUNT", "usage", "--timeout", "2m")
	for _, c := range []struct{ command, wanted string }{
		{"job show 1800000", "ocean"},
		{"job list --since 2d", "ocean"},
		{"job list --user user1999 --csv", "ocean"},
		{"job list --nodes n9507 --csv", "ocean"},
		{"job list --name ocean --account project1 --nodes n9600", "no job"},
		{"job list --csv", "ocean"},
		{"usage --month last --unit kWh --by user", "(total)"},
		{"usage --since 420d --by user", "(total)"},
		{"power --since 1d --step 15m", "all"},
		{"power --since 31d --step 1m --csv", "24000000"},
		{"power --since 410d --step 1d", "all"},
		{"backup " + filepath.Join(disks, "backup"), "700000 job records"},
	} {
		var took []time.Duration
		for range *pairs {
			took = append(took, timeCommand(b, cluster, c.wanted, strings.Fields(c.command)...).Round(time.Millisecond))
			time.Sleep(min(took[len(took)-1], time.Second)) // a root lets each caller rest for as long as its last answer took
		}
		fmt.Printf("%.55s: %v\n", c.command, took) // a benchmark's log keeps only ten lines
	}
}

func median[T float64 | time.Duration](values []T) T {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// fill gives an archive 13 months of the draw, and of 20,000 jobs a day by 2,000 users.
func fill(a *archive, last Day) {
	id := 1_000_000
	for day := last - totalDays + 1; day <= last; day++ {
		records := make([]billing.Record, 2000) // are enough for the totals of a day whose jobs are gone
		if day > last-JobDays {
			records = make([]billing.Record, 20_000)
		}
		for i := range records {
			id++
			node := 1 + id*37%9400
			members := fmt.Sprintf("n[%04d-%04d,%04d-%04d]", node, node+7, node+100, node+107)
			r := ended(fmt.Sprint(id), day, fmt.Sprint("user", i%2000), 3e10)
			r.Started, r.Title, r.Members, r.Nodes, r.Peak = r.Ended-1e6, "ocean-ensemble-member", members, 16, 48_000
			r.Owner.Account, r.Owner.Partition, r.Owner.QOS = fmt.Sprint("project", i%400), "gpu", "normal"
			r.Holds = []billing.Hold{{Code: "cap", NodeMillis: 1e7}, {Code: "catching_up", NodeMillis: 1e4}}
			r.Sums.Had, r.Sums.Throttled, r.Sums.Withheld = 16e6, 1e7, 1e9
			records[i] = numbered(r, firstNumber+uint64(id), 0)
		}
		pages := make([]drawlog.Page, 24)
		for i := range pages {
			hour := int64(day)*24 + int64(i)
			pages[i] = pageOf(hour, uint64(hour), 60)
		}
		must(a.save(news{records: records, pages: pages}, 0))
	}
}

// fillDisks gives each root a full archive that ends yesterday.
func fillDisks(b *testing.B, disks string, roots int) {
	first := b.TempDir()
	k := Open(first, slog.New(slog.DiscardHandler), true)
	k.file.archive.db.NoSync = true
	fill(k.file.archive, DayOf(time.Now())-1)
	must(0, k.Close())
	b.Logf("the file has %d MB", must(os.Stat(k.file.path)).Size()>>20)
	for root := 1; root <= roots; root++ {
		dir := filepath.Join(disks, fmt.Sprint("root-", root))
		must(0, os.CopyFS(dir, os.DirFS(first)))
	}
}

// playLab returns a run's misplaced_pct. It calls during with the cluster's directory, once that is up.
func playLab(b *testing.B, during func(cluster string), args ...string) float64 {
	lab := exec.CommandContext(b.Context(), *program, append([]string{"lab", "run", "--json", "--out", b.TempDir()}, args...)...)
	var output bytes.Buffer
	lab.Stdout = &output
	progress := must(lab.StderrPipe())
	must(0, lab.Start())
	var said strings.Builder
	for lines := bufio.NewScanner(io.TeeReader(progress, &said)); lines.Scan(); {
		if _, after, found := strings.Cut(lines.Text(), "WATTLEASE_CLUSTER="); found {
			during(strings.Fields(after)[0])
		}
	}
	if err := lab.Wait(); err != nil {
		b.Fatalf("%v: %s%s", err, &said, &output)
	}
	var report struct {
		Scores struct {
			MisplacedPct float64 `json:"misplaced_pct"`
		} `json:"scores"`
	}
	must(0, json.Unmarshal(output.Bytes(), &report))
	return report.Scores.MisplacedPct
}

// timeCommand fails unless the command's answer has some text.
func timeCommand(b *testing.B, cluster, wanted string, args ...string) time.Duration {
	began := time.Now()
	output, err := exec.Command(*program, append(args, "--cluster", cluster)...).CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte(wanted)) {
		b.Fatalf("%v gave %v: %.300s", args, err, output)
	}
	return time.Since(began)
}
