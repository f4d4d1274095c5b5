package lab

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"sync"

	"wattlease/internal/base/clock"
	"wattlease/internal/verify/lab/fault"
	"wattlease/internal/verify/lab/part"
	"wattlease/internal/verify/lab/skew"
	"wattlease/internal/verify/record"
)

// firstProbes is from how many answers a machine works out its time zero.
const firstProbes = 5

// pulse records that a lab is running, and how its clock stands to the reference's.
type pulse struct {
	run    *run
	link   *skew.Link
	log    *record.Log[part.Pulse]
	cancel func()
	work   sync.WaitGroup
}

// startPulse returns once info has this machine's time zero.
func (r *run) startPulse(ctx context.Context, info *part.Info) (*pulse, error) {
	secret := r.groups[0].secret
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(r.layout.LabAddr(r.machine)))
	if err != nil {
		return nil, fmt.Errorf("%w; is this machine number %d in the list, and is no other lab running on it?", err, r.machine+1)
	}
	key := secret.Node("lab clocks") // no node's name has a space
	p := &pulse{run: r, link: &skew.Link{Conn: conn, Clock: fault.True, Secret: key[:], Run: info.Run, Life: info.Life}}
	if p.log, err = record.OpenLog[part.Pulse](filepath.Join(r.record, part.PulseFile)); err != nil {
		conn.Close()
		return nil, err
	}
	// The merge dates the death of a lab's processes by its last beat. So the beats outlast an
	// interruption: agents that renewed for 250 ms more would seem to hold leases 3 s into a kill.
	beating, cancel := context.WithCancel(context.WithoutCancel(ctx))
	p.cancel = cancel
	reference := r.layout.LabAddr(len(r.layout.Machines) - 1)
	p.work.Go(func() {
		for ; beating.Err() == nil; sleep(beating, part.Beat) {
			p.beat()
			if !r.sendsRequests() {
				p.link.Probe(reference)
			}
		}
	})
	if r.sendsRequests() {
		zero := info.Zero
		p.work.Go(func() {
			p.link.Serve(zero, func(life uint64, at clock.Time) { r.check(p.log.Append(part.Pulse{At: at, Heard: life})) })
		})
		return p, nil
	}
	r.printf("asking the last machine, %v, for the time", reference)
	if info.Zero, err = p.learnZero(ctx); err != nil {
		p.stop()
	}
	return p, err
}

// learnZero starts recording the reference's answers, and waits for the first few.
func (p *pulse) learnZero(ctx context.Context) (clock.Time, error) {
	learned := make(chan clock.Time, 1)
	var first []skew.Sample
	p.work.Go(func() {
		p.run.check(p.link.Collect(func(s skew.Sample, zero clock.Time) {
			p.run.check(p.log.Append(part.Pulse{At: s.Received, Sample: &s}))
			if len(first) < firstProbes {
				first = append(first, s)
				if len(first) == firstProbes {
					learned <- skew.Best(first).Local(zero)
				}
			}
		}))
	})
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	select {
	case zero := <-learned:
		return zero, nil
	case <-ctx.Done():
		return 0, fmt.Errorf("the last machine did not answer in %v; is its lab running, with a copy of the same cluster directory?", joinTimeout)
	}
}

func (p *pulse) beat() { p.run.check(p.log.Append(part.Pulse{At: fault.True.Now()})) }

func (p *pulse) stop() {
	p.cancel()
	p.link.Conn.Close()
	p.work.Wait()
	p.log.Close()
}
