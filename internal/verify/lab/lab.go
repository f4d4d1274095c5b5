// Package lab plays a scenario on a cluster of real processes, with real sockets
// and disks, and leaves a record of what happened.
package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/client"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/lab/process"
	"wattlease/internal/verify/player"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// ErrInterrupted says that the caller's context ended before the run did.
var ErrInterrupted = errors.New("interrupted: the cluster is stopped, and the record is unfinished")

// Config describes a run.
type Config struct {
	Scenario *scenario.Scenario
	Out      string   // the record's directory
	Data     string   // where the roots keep their disks; empty for a temporary directory
	Disks    string   // on one machine, the roots' first disks are copies of its root-1, root-2 and so on; empty for none
	Profiles string   // where children leave CPU profiles; empty for none
	Child    []string // the arguments, but for a last one, with which this program calls child.Run
	Span     *Span    // nil on one machine

	Progress io.Writer
	Every    time.Duration      // between two lines about the cluster's state
	Ready    func(Access) error // if set, called just before time zero on one machine
}

// Access is how others can reach a lab's cluster while it runs.
type Access struct {
	Cluster *cluster.Config
	Client  client.Config // with the admin's token
	Devices string        // directory
}

// run is this machine's part in a run.
type run struct {
	Config
	layout  layout.Layout
	machine int      // this one's index in layout.Machines
	record  string   // Out, or a directory in it when the run spans machines
	scratch string   // for keys, plans, the board and devices
	groups  []*group // by number
	board   *fault.Board
	zero    clock.Time
	began   clock.Time // when a lab that rejoins started its processes; else 0

	processes map[layout.Endpoint]*process.Process // by their first endpoint
	targets   *player.Targets                      // it knows no more of the cluster than any client
	history   history
	meter     *meter
	feed      *servedFeed // nil unless the scenario has a meter

	fail     context.CancelCauseFunc
	tasks    sync.WaitGroup // every goroutine of the scenario
	open     sync.WaitGroup // the requests that the end waits for
	printing sync.Mutex
}

// Run plays the scenario, and returns once every child is dead. On one machine it
// leaves a finished record in Out, and across machines a part of one.
func Run(ctx context.Context, config Config) error {
	work, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r := &run{Config: config, layout: player.Layout(&config.Scenario.Machine), record: config.Out, fail: fail}
	r.targets = player.NewTargets(&config.Scenario.Machine)
	scratch, remove, err := newScratch(memoryDir(config.Scenario.Machine.Nodes))
	if err != nil {
		return err
	}
	defer remove()
	r.scratch = scratch
	if r.board, err = fault.Open(scratch); err != nil {
		return err
	}
	if r.Span == nil {
		err = r.alone(work)
	} else {
		err = r.spanning(work)
	}
	switch {
	case ctx.Err() != nil:
		return ErrInterrupted
	case work.Err() != nil:
		return context.Cause(work)
	}
	return err
}

// alone runs the whole cluster on this machine's loopback.
func (r *run) alone(ctx context.Context) error {
	disks, remove, err := newScratch(cmp.Or(r.Data, os.TempDir()))
	if err != nil {
		return err
	}
	defer remove()
	r.Data = disks
	if err := r.copyFirstDisks(); err != nil {
		return err
	}
	release, err := r.layout.ClaimLoopback()
	if err != nil {
		return err
	}
	defer release()
	if err := r.checkLimits(); err != nil {
		return err
	}
	if err := claimOut(r.Out); err != nil {
		return err
	}
	top := filepath.Join(r.scratch, "cluster")
	if err := createClusters(top, r.Scenario, r.layout); err != nil {
		return err
	}
	if err := r.loadClusters(top); err != nil {
		return err
	}
	if err := r.prepare(); err != nil {
		return err
	}
	defer r.stop()
	if err := r.assemble(ctx); err != nil {
		return err
	}
	stopFeed, err := r.startFeed(ctx)
	if err != nil {
		return err
	}
	defer stopFeed()
	cues, err := r.workCues()
	if err != nil {
		return err
	}
	cues = append(cues, r.cues(ctx)...)
	if err := r.keepOldDisks(); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(r.devices(), neverHeldFile), nil, 0o600); err != nil {
		return err
	}
	if r.Ready != nil {
		if err := r.Ready(Access{r.groups[scenario.Top].config, r.groups[scenario.Top].access, r.devices()}); err != nil {
			return err
		}
	}
	if err := r.setZero(fault.True.Now().Add(r.leadTime())); err != nil {
		return err
	}
	if err := r.play(ctx, cues, r.Scenario.Duration); err != nil {
		return err
	}
	r.stop()
	return r.finish()
}

// assemble starts the cluster.
func (r *run) assemble(ctx context.Context) error {
	l, began := r.layout, time.Now()
	r.printf("starting %d roots, %d managers, and %d nodes in %d processes", l.Roots, l.Managers, l.Nodes, l.Agents())
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	if err := r.startAll(ctx); err != nil {
		return err
	}
	r.printf("every node joined in %.1f s", time.Since(began).Seconds())
	return nil
}

// startAll starts this machine's processes, and returns once every node has joined. The nodes come last, so
// that they join the managers that will keep them, and are under the site from their first grant.
func (r *run) startAll(ctx context.Context) error {
	if err := r.start(layout.Root, layout.Manager); err != nil {
		return err
	}
	if err := r.await(ctx, lacksServers); err != nil {
		return err
	}
	if r.sendsRequests() {
		if err := r.admitHalls(ctx); err != nil {
			return err
		}
	}
	if err := r.await(ctx, lacksSite); err != nil {
		return err
	}
	if err := r.start(layout.Node); err != nil {
		return err
	}
	err := r.await(ctx, lacksNodes)
	for _, g := range r.groups {
		r.lookUpManagers(ctx, g)
	}
	return err
}

// cues prepares all that this machine does in the scenario. That takes a while on a
// large one, so it comes before time zero is near.
func (r *run) cues(ctx context.Context) []cue {
	if !r.sendsRequests() {
		return r.faultCues()
	}
	cues := r.faultCues()
	for _, g := range r.groups {
		cues = append(cues, r.noticeCues(ctx, g)...)
	}
	return append(cues, r.requestCues()...)
}

// play follows the cues for a time, and then until its requests are settled.
func (r *run) play(ctx context.Context, cues []cue, length time.Duration) error {
	playing, cancel := context.WithCancel(ctx)
	r.meter = r.newMeter()
	r.tasks.Go(func() { r.watch(playing) })
	for _, hall := range r.groups[1:] {
		r.tasks.Go(func() { r.keepInTouch(playing, hall) })
	}
	r.perform(playing, append(cues, r.meter.cues()...))
	if sleepUntil(playing, r.zero.Add(length)) {
		r.open.Wait()
	}
	cancel()
	r.tasks.Wait()
	if err := context.Cause(ctx); err != nil {
		return err
	}
	return r.meter.report()
}

// finish completes the record. Nothing else may be writing to it.
func (r *run) finish() error {
	if err := errors.Join(record.Trim(r.record), r.addVisitors()); err != nil {
		return err
	}
	run := record.Run{ZeroUS: r.zero.Microseconds(), EndUS: r.zero.Add(r.Scenario.Duration).Microseconds()}
	run.ByHand, run.DevicesHeld = r.changedByHand(), r.devicesHeld()
	run.EndUS = r.history.close(run.EndUS)
	if err := r.history.save(r.record); err != nil {
		return err
	}
	if err := record.WriteRun(r.record, run); err != nil {
		return err
	}
	if run.ByHand {
		return ErrChangedByHand
	}
	return nil
}

// sendsRequests reports whether this machine plays the operators and the scheduler.
func (r *run) sendsRequests() bool { return r.machine == len(r.layout.Machines)-1 }

func (r *run) local(e layout.Endpoint) bool { return r.layout.MachineOf(e) == r.machine }

// check ends the run if err is not nil.
func (r *run) check(err error) {
	if err != nil {
		r.fail(err)
	}
}

func (r *run) printf(format string, args ...any) {
	r.printing.Lock()
	defer r.printing.Unlock()
	fmt.Fprintf(r.Progress, format+"\n", args...)
}

// tell prints a line that starts with the scenario's time.
func (r *run) tell(format string, args ...any) {
	r.printf("%6.2fs  %s", fault.True.Now().Sub(r.zero).Seconds(), fmt.Sprintf(format, args...))
}
