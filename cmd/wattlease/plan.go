package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/plan"
	"wattlease/internal/verify/scenario"
	"wattlease/internal/verify/workload"
)

type planCommand struct {
	Log     string        `arg:"" help:"An SWF log, a table of jobs such as sacct --parsable2 prints, or a scenario's .yaml."`
	Nodes   []int         `placeholder:"N" help:"The sizes of machine to try. More nodes give more room, and not larger jobs. Default: the log's."`
	Cap     []power.Watts `placeholder:"POWER" help:"The caps to try. Default: four under what a full machine would draw."`
	CSV     bool          `help:"Print CSV, with the assumptions on standard error."`
	Page    string        `placeholder:"FILE.html" help:"Also write a page with a plot of work against cap."`
	ScaleTo int           `placeholder:"N" help:"Resize the jobs as if the log's machine had had so many nodes."`
	Load    float64       `default:"1" help:"Let jobs arrive so many times as fast. With 2, the queue is seldom empty."`
	Curve   float64       `default:"1" help:"A job's speed is the share that it gets of its demand above idle, to this power. 0 slows no job."`
	Power   power.Watts   `placeholder:"POWER" help:"What a node of a job demands, if the log has not measured that."`
	Idle    power.Watts   `placeholder:"POWER" help:"What an idle node draws. Default: about 40% of a busy one."`
	Floor   power.Watts   `placeholder:"POWER" help:"What is reserved for every node. Default: what an idle one draws."`
	logFlags
}

// Help is kong's longer description.
func (*planCommand) Help() string {
	return `This is a model, and needs no cluster. It prints what it assumes.

  sacct -a -X -D -P -S now-365days -o JobID,Partition,Eligible,Start,End,Elapsed,NNodes,NodeList,ConsumedEnergyRaw > jobs.psv
  wattlease plan jobs.psv --nodes 9600,11040 --cap 22MW,24MW,26MW --page plan.html`
}

func (c *planCommand) Run(ctx context.Context) error {
	if c.Page != "" && !strings.HasSuffix(c.Page, ".html") { // or a slip could overwrite the log
		return errors.New("--page takes a file's name that ends in .html")
	}
	queue, err := c.queue()
	if err != nil {
		return err
	}
	queue.Floor = max(cmp.Or(c.Floor, queue.Floor), queue.Idle)
	p, err := plan.New(queue, plan.Options{Nodes: c.Nodes, Caps: c.Cap, ScaleTo: c.ScaleTo, Load: c.Load, Curve: c.Curve})
	if err != nil {
		return err
	}
	if err := withProgressBar(p.Progress, func() error { return p.Run(ctx) }); err != nil {
		return err
	}
	write, notes := p.Print, os.Stdout
	if c.CSV {
		write, notes = p.WriteCSV, os.Stderr
	}
	err = write(os.Stdout)
	fmt.Fprintf(notes, "This is a model, not a measurement. It assumes:\n- %s\n", strings.Join(p.Assumptions(), "\n- "))
	if err != nil || c.Page == "" {
		return err
	}
	return p.WritePage(c.Page, filepath.Base(c.Log))
}

func (c *planCommand) queue() (*workload.Queue, error) {
	if !slices.Contains([]string{".yaml", ".yml"}, filepath.Ext(c.Log)) {
		log, err := c.load(c.Log, true)
		if err != nil {
			return nil, err
		}
		return workload.QueueOf(log.file, workload.QueueOptions{Priorities: log.priorities, Shape: log.shape, Power: c.Power, Idle: c.Idle})
	}
	if c.Power != 0 || c.Idle != 0 || c.Shape != "" || c.Priority != nil {
		return nil, errors.New("a scenario has its own power and priorities; leave out --power, --idle, --shape and --priority")
	}
	s, err := scenario.Load(c.Log)
	if err != nil {
		return nil, err
	}
	return workload.QueueOfScenario(s)
}

// withProgressBar draws one while work runs, if standard error is a terminal.
func withProgressBar(progress func() float64, work func() error) error {
	const width = 40
	if _, err := unix.IoctlGetTermios(int(os.Stderr.Fd()), unix.TCGETS); err != nil {
		return work()
	}
	defer fmt.Fprint(os.Stderr, "\r\033[K")
	done := make(chan error, 1)
	go func() { done <- work() }()
	for {
		share := progress()
		fmt.Fprintf(os.Stderr, "\r[%-*s] %3.0f%%", width, strings.Repeat("#", int(share*width)), 100*share)
		select {
		case err := <-done:
			return err
		case <-time.After(100 * time.Millisecond):
		}
	}
}
