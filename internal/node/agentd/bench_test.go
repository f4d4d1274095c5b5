package agentd

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/verify/record"
)

const (
	// Together the nodes are too large for a processor's caches, as on a lab's machine. Each needs a file descriptor.
	benchProcesses, benchNodes = 36, 500
	// A manager sends grants once in grantGap, and then changes the share of one node in changeOdds.
	grantGap, changeOdds = 10 * time.Millisecond, 25
)

// BenchmarkCrowdedMachine plays many agent processes in turn, on simulated time, and reports the CPU time that a
// node takes in a second. It has the devices' files and the lab's record, but no sockets and no signatures.
func BenchmarkCrowdedMachine(b *testing.B) {
	for _, name := range []string{"ideal", "inband"} {
		b.Run(name, func(b *testing.B) {
			processes := make([]*played, benchProcesses)
			for i := range processes {
				processes[i] = newPlayed(b, name, i)
			}
			second := func() {
				for range time.Second / grantGap {
					for _, p := range processes {
						p.play()
					}
				}
			}
			second() // the agents find the leader's clock and their jobs
			began, seconds := cpuTime(), 0
			for ; b.Loop(); seconds++ {
				second()
			}
			b.ReportMetric(float64((cpuTime()-began).Microseconds())/float64(seconds*benchProcesses*benchNodes), "µs/node-s")
		})
	}
}

func cpuTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // that clock always exists
	return time.Duration(t.Nano())
}

// played is one process, with its clock and its manager.
type played struct {
	handler  *handler
	now, due clock.Time
	random   *rand.Rand
	leases   []playedLease
	asking   []int // the nodes that wait for a renewal
	grant    wire.Grant
}

type playedLease struct {
	node     string
	run, seq uint64
	anchor   clock.Time
	headroom power.Watts
}

func newPlayed(b *testing.B, kind string, number int) *played {
	p := &played{now: clock.Time(time.Hour), random: rand.New(rand.NewPCG(1, uint64(number)))}
	sheet := datasheet.Sheet{Range: datasheet.Range{Min: 1200, Max: 3100}}
	sheet.Device, _ = datasheet.Named(kind)
	config, nodes := hardware.Config{Dir: b.TempDir(), Clock: p}, make([]Node, benchNodes)
	for i := range nodes {
		nodes[i].Name = fmt.Sprintf("n%06d", number*benchNodes+i)
		config.Nodes = append(config.Nodes, hardware.Node{Name: nodes[i].Name, Sheet: sheet, Demand: noisyDemand(i)})
		p.leases = append(p.leases, playedLease{node: nodes[i].Name})
	}
	config.Settings = &hardware.SettingsFile{
		Open: func() (*os.File, error) { return record.OpenSettings(filepath.Join(config.Dir, "settings.csv")) },
		Append: func(rows []byte, r hardware.Row) []byte {
			s := r.Setting
			return record.AppendSetting(rows, record.Setting{
				TimeUS: r.At.Microseconds(), UntilUS: r.Expires.Microseconds(), Node: r.Node, Cap: s.Cap, Floor: s.Floor, Enclave: s.Enclave,
			})
		},
	}
	rack, err := hardware.Open(config)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(rack.Close)
	p.handler = &handler{rack: rack, failures: &failures{log: slog.Default(), nodes: nodes}}
	p.handler.start(nodes, nil, p)
	for _, node := range nodes {
		p.handler.Receive(0, loopback, &wire.Call{Node: node.Name, Fence: fence})
	}
	return p
}

// noisyDemand moves by up to 60 W twice a second. About half of the nodes want more than they are granted.
func noisyDemand(node int) func(clock.Time) (power.Watts, clock.Time) {
	const slot = clock.Time(500 * time.Millisecond)
	return func(at clock.Time) (power.Watts, clock.Time) {
		late := at + clock.Time(node)*slot/benchNodes
		return power.Watts(2000 + 2*node + int(late/slot)*37%60), at + slot - late%slot
	}
}

// Now moves a little at each reading, as a real clock does.
func (p *played) Now() clock.Time {
	p.now += 100
	return p.now
}

// Send takes a report.
func (p *played) Send(_ netip.AddrPort, m wire.Message) {
	r := m.(*wire.Report)
	number, _ := strconv.Atoi(r.Node[1:])
	i := number % benchNodes
	if p.leases[i].run, p.leases[i].anchor = r.Run, r.Clock; r.Renew {
		p.asking = append(p.asking, i)
	}
}

// play takes the process through one grantGap.
func (p *played) play() {
	end := p.now.Add(grantGap)
	p.handler.Now()
	for _, i := range p.asking {
		p.send(&p.leases[i], p.leases[i].headroom)
	}
	p.asking = p.asking[:0]
	for range benchNodes / changeOdds {
		p.send(&p.leases[p.random.IntN(benchNodes)], power.Watts(1250+p.random.IntN(100)))
	}
	for p.due = p.now; p.due < end; p.due = p.handler.Step(p.handler.Now()) {
		p.now = max(p.now, p.due)
	}
	p.now = max(p.now, end)
}

func (p *played) send(l *playedLease, headroom power.Watts) {
	l.seq++
	wall := time.Duration(p.now).Milliseconds()
	p.grant = wire.Grant{
		Node: l.node, Run: l.run, Fence: fence, Seq: l.seq, Enclave: "e001", Floor: 1200, Headroom: headroom, Want: 2600, Job: 1,
		Anchor: l.anchor, Until: l.anchor.Add(lease.NodeTerm), Ack: headroom < l.headroom, Dating: wire.Dating{Earliest: wall, Latest: wall + 1},
	}
	if l.headroom = headroom; l.seq == 1 {
		p.grant.Stays = []wire.Stay{{Job: 1, From: wall}}
	}
	p.handler.Receive(p.now, loopback, &p.grant)
}
