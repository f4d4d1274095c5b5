package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// What the roots must keep to under every load.
const (
	mostMemory = 1_000_000_000
	mostDelay  = 200 * time.Millisecond
)

// overload is the benchmark.
type overload struct {
	Binary string        `required:"" type:"existingfile" help:"The wattlease program to test."`
	Only   []string      `help:"Cases to run; all by default. The quiet one always runs, since delays are counted from its median."`
	For    time.Duration `default:"10s" help:"How long each load lasts."`
	Keep   string        `placeholder:"DIR" help:"Keep each case's record and CPU profiles here."`
}

// outcome is what one case did to its cluster.
type outcome struct {
	labResult
	lowerings []time.Duration // from a new client's start to "enforced", sorted
	answers   string          // counts of the load's calls
}

func (o *overload) Run() error {
	for _, name := range o.Only {
		if casesByName()[name] == nil {
			return fmt.Errorf("no case is named %q; see cases.go", name)
		}
	}
	const row = "%-13s %5v %5v %5v %6v %6v %s\n"
	fmt.Printf(row, "CASE", "ELECT", "DROPS", "MB", "P50_MS", "MAX_MS", "2xx/429/other/none")
	var usual time.Duration
	var failed []string
	for _, c := range cases() {
		if c.name != quiet && o.Only != nil && !slices.Contains(o.Only, c.name) {
			continue
		}
		got, err := o.play(c.name)
		if err != nil {
			fmt.Printf("%-13s %.200v\n", c.name, err)
			failed = append(failed, c.name)
			continue
		}
		median, worst := got.lowerings[len(got.lowerings)/2], slices.Max(got.lowerings)
		if c.name == quiet {
			usual = median
		}
		fmt.Printf(row, c.name, got.elections, got.floorDrops, got.peakBytes/1e6, median.Milliseconds(), worst.Milliseconds(), got.answers)
		if got.elections > 0 || got.floorDrops > 0 || got.peakBytes > mostMemory || worst > usual+mostDelay {
			failed = append(failed, c.name)
		}
	}
	if failed != nil {
		return fmt.Errorf("%d cases passed a bound: %s", len(failed), strings.Join(failed, ", "))
	}
	return nil
}

// play runs one case on a cluster of its own.
func (o *overload) play(name string) (got outcome, _ error) {
	const setUp, aftermath = 2 * time.Second, 3 * time.Second // a lease that a load has cost runs out within this
	lab, err := startLab(o.Binary, o.Keep, name, setUp+o.For+aftermath)
	if err != nil {
		return got, err
	}
	defer lab.close()
	operator, err := newAccount(lab.admin, "lowering", api.RoleOperator)
	if err != nil {
		return got, err
	}
	finishLoad, err := startLoad(name, lab.cluster, o.For)
	if err != nil {
		return got, err
	}
	var errLoad error
	got.lowerings, err = timeLowerings(operator, o.For)
	got.answers, errLoad = finishLoad()
	if err = errors.Join(err, errLoad); err != nil {
		return got, err
	}
	got.labResult, err = lab.finish()
	return got, err
}

// startLoad returns as the calls begin. They come from a process of its own at low
// priority, so that they disturb the cluster through the API and not by taking its cores.
func startLoad(name, cluster string, length time.Duration) (finish func() (answers string, _ error), _ error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	load := exec.Command("nice", "-n", "5", self, "send", name, "--cluster", cluster, "--for", length.String())
	load.Env, load.Stderr = append(os.Environ(), "GOMAXPROCS=12"), os.Stderr
	load.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := load.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := load.Start(); err != nil {
		return nil, err
	}
	lines := bufio.NewScanner(out)
	lines.Scan()
	return func() (string, error) {
		lines.Scan()
		return lines.Text(), load.Wait()
	}, nil
}

// timeLowerings lowers the cap and raises it again, twice a second. Each lowering has a new
// connection, as `wattlease cap set` does. One that is not through in 3 s counts as that long.
func timeLowerings(operator client.Config, length time.Duration) (took []time.Duration, _ error) {
	const period, patience = 500 * time.Millisecond, 3 * time.Second
	for end := time.Now().Add(length - period); time.Now().Before(end); {
		time.Sleep(period)
		fresh, err := client.New(operator)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		began := time.Now()
		saved, err := fresh.SetCap(ctx, api.SetCap{CapW: lowCapW})
		if err == nil {
			_, err = fresh.WaitDone(ctx, saved.Revision)
		}
		took = append(took, time.Since(began))
		late := ctx.Err() != nil
		cancel()
		if err == nil || late {
			_, err = fresh.SetCap(context.Background(), api.SetCap{CapW: capW})
		}
		fresh.Close()
		if err != nil && client.OutcomeOf(err) != client.Unknown {
			return nil, err
		}
	}
	slices.Sort(took)
	return took, nil
}
