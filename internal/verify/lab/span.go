package lab

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"wattlease/internal/operator/client"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/layout"
	"wattlease/internal/verify/lab/part"
	"wattlease/internal/verify/player"
	"wattlease/internal/verify/scenario"
)

const lastPort = 16383

// Machines is where a run that spans machines takes place.
type Machines struct {
	Hosts     []string // names or IPv4 addresses; the last keeps time and sends the requests
	FirstPort int
	Cluster   string // the directory that Prepare wrote
}

// Span is one machine's place in such a run. All else is the same on every machine.
type Span struct {
	Machines
	Place int       // in Hosts, from 1
	Start time.Time // time zero, by the last machine's wall clock when its lab first starts
}

// Prepare writes the cluster directory of which every machine needs a copy, and
// prints what will run where.
func Prepare(ctx context.Context, s *scenario.Scenario, machines Machines, out io.Writer) error {
	l, err := machines.layout(ctx, s)
	if err != nil {
		return err
	}
	if err := createClusters(machines.Cluster, s, l); err != nil {
		return err
	}
	for i, ip := range l.Machines {
		share := l.Targets(&s.Machine, l.Where(func(e layout.Endpoint) bool { return l.MachineOf(e) == i }))
		fmt.Fprintf(out, "%3d  %-15v  %s\n", i+1, ip, strings.Join(share, " "))
	}
	return nil
}

func (m Machines) layout(ctx context.Context, s *scenario.Scenario) (layout.Layout, error) {
	l := player.Layout(&s.Machine)
	if s.Synchronous() {
		return l, errSyncAcrossMachines
	}
	if s.Machine.Meter != nil {
		return l, errMeterAcrossMachines
	}
	l.FirstPort, l.Ports = m.FirstPort, lastPort+1-m.FirstPort
	if len(m.Hosts) < 2 || m.FirstPort < 1 || l.Ports < 1 {
		return l, fmt.Errorf("a run that spans machines needs two or more of them, and a --first-port from 1 to %d", lastPort)
	}
	for _, host := range m.Hosts {
		ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		if err != nil {
			return l, fmt.Errorf("%w; give the machine's IPv4 address instead", err)
		}
		ip := ips[0].Unmap()
		if ip.IsUnspecified() || slices.ContainsFunc(l.Machines, func(other netip.Addr) bool { return other == ip || other.IsLoopback() != ip.IsLoopback() }) {
			return l, fmt.Errorf("%q is %v here; list each machine once, by an address at which the others reach it", host, ip)
		}
		l.Machines = append(l.Machines, ip)
	}
	for i := range l.Machines {
		if l.Slots(i) > l.Ports {
			return l, fmt.Errorf("machine %d needs %d ports from %d to %d; add machines or lower --first-port", i+1, l.Slots(i), m.FirstPort, lastPort)
		}
	}
	return l, nil
}

// spanning runs this machine's share, from the start or from wherever the run has got to.
func (r *run) spanning(ctx context.Context) (err error) {
	info, err := r.takePlace(ctx)
	if err != nil {
		return err
	}
	pulse, err := r.startPulse(ctx, &info)
	if err != nil {
		return err
	}
	defer pulse.stop()
	r.zero = info.Zero
	if err := r.prepare(); err != nil {
		return err
	}
	defer func() { // an interrupted lab may have seen the whole run too
		r.stop()
		err = errors.Join(err, part.Seal(r.record))
	}()
	if err := r.join(ctx, &info, pulse); err != nil {
		return err
	}
	cues := r.cues(ctx)
	if !r.missed(0) && sleepUntil(ctx, r.zero.Add(-firstGrants)) {
		if err := r.keepOldDisks(); err != nil {
			return err
		}
	}
	if err := r.play(ctx, cues, r.shareLength()); err != nil {
		return err
	}
	pulse.beat() // so that the part is seen to reach the end
	r.stop()
	if r.sendsRequests() {
		return r.finish()
	}
	return nil
}

// takePlace checks what this machine was given, and makes the directory of its part.
func (r *run) takePlace(ctx context.Context) (info part.Info, err error) {
	span := r.Span
	if r.layout, err = span.layout(ctx, r.Scenario); err != nil {
		return info, err
	}
	r.machine = span.Place - 1
	if r.machine < 0 || r.machine >= len(span.Hosts) {
		return info, fmt.Errorf("--place must be from 1 to %d", len(span.Hosts))
	}
	if err := r.checkLimits(); err != nil {
		return info, err
	}
	if err := r.loadClusters(span.Cluster); err != nil {
		return info, err
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return info, err
	}
	agreed, err := json.Marshal([]any{r.Scenario, r.layout, span.Start.UnixNano()})
	if err != nil {
		return info, err
	}
	digest := sha256.Sum256(agreed)
	info = part.Info{Run: [8]byte(digest[:]), Life: 1 + rand.Uint64N(1<<53), Machine: r.machine, Layout: r.layout, Start: span.Start, Boot: string(boot), Seals: true}
	if err := r.recall(&info); err != nil {
		return info, err
	}
	r.Data = filepath.Join(r.Data, fmt.Sprintf("run-%x", info.Run)) // an earlier run's disks are not this one's
	r.record = filepath.Join(r.Out, fmt.Sprintf("machine-%d-%x", span.Place, info.Life))
	return info, claimOut(r.record)
}

// recall looks at the parts that this lab left if it was started before. The reference takes time zero from them,
// since its wall clock may have been stepped since.
func (r *run) recall(info *part.Info) error {
	if err := os.MkdirAll(r.Out, 0o750); err != nil {
		return err
	}
	earlier, err := part.Find(r.Out)
	if err != nil {
		return err
	}
	for dir, old := range earlier {
		switch {
		case old.Run != info.Run:
			return fmt.Errorf("%s is a part of another run; remove it or choose another --out", dir)
		case !r.sendsRequests() || old.Machine != r.machine:
		case old.Boot != info.Boot:
			return errors.New("the last machine keeps the run's clock, which its reboot has lost; start the run again")
		default:
			info.Zero = old.Zero
		}
	}
	if r.sendsRequests() && info.Zero == 0 {
		if time.Until(info.Start) <= 0 {
			return fmt.Errorf("the start, %s, has passed; give every machine a later one", info.Start.Format(time.RFC3339))
		}
		info.Zero = fault.True.Now().Add(time.Until(info.Start))
	}
	return nil
}

// join starts this machine's processes.
func (r *run) join(ctx context.Context, info *part.Info, pulse *pulse) error {
	late := fault.True.Now() >= r.zero
	if fault.True.Now() >= r.zero.Add(r.Scenario.Duration) {
		return errors.New("the run is over")
	}
	// The devices of an earlier life are lost, so their leases must run out first.
	hasAgents := r.layout.Slots(r.machine) > 1+r.layout.Roots+r.layout.Managers
	if late && hasAgents && !sleep(ctx, audit.FloorWithin) {
		return ctx.Err()
	}
	info.Began = fault.True.Now()
	if late {
		r.began = info.Began
	}
	if err := errors.Join(r.setZero(r.zero), replaceLines(filepath.Join(r.record, part.InfoFile), []*part.Info{info})); err != nil {
		return err
	}
	pulse.link.Recording.Store(true)
	r.tell("machine %d of %d starts %d processes", r.machine+1, len(r.layout.Machines), len(r.processes))
	if late {
		return r.start(layout.Root, layout.Manager, layout.Node)
	}
	joining, cancel := context.WithTimeout(ctx, r.zero.Sub(fault.True.Now())-firstGrants)
	defer cancel()
	if err := r.startAll(joining); err != nil {
		return fmt.Errorf("%w; or give a later --start", err)
	}
	r.tell("every node has joined")
	return nil
}

// shareLength is how long this machine plays. Only the last one knows when the
// requests are settled, so the others go on for as long as that can take.
func (r *run) shareLength() time.Duration {
	length := r.Scenario.Duration
	if r.sendsRequests() {
		return length
	}
	for _, e := range r.Scenario.Events {
		if e.Do.IsRequest() {
			length = max(length, e.At+client.DefaultTimeout+r.doneGrace(e.Do))
		}
	}
	return length + time.Second
}
