package sim

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/manager"
	"wattlease/internal/protocol/datagram"
	"wattlease/internal/protocol/wire"
)

const (
	// turnTime is how long a root or a manager is busy with one turn, so that what
	// arrives meanwhile makes a batch.
	turnTime = 50 * time.Microsecond

	// stoppedNap is how often a process whose clock has stopped takes a turn that is due.
	stoppedNap = 5 * time.Millisecond

	// maxInbox stands for a socket's buffer, which fills while its process is paused.
	maxInbox = 20_000
)

// program is the production code in a process, and its thin shell.
type program interface {
	boot()
	receive(now clock.Time, from netip.AddrPort, m wire.Message)
	step(now clock.Time) (next clock.Time)
}

// process is an event loop that can be killed, or paused in the middle of a step.
type process struct {
	w       *world
	program program
	role    wire.Role
	name    string
	index   int
	addr    netip.AddrPort
	clock   localClock
	socket  *socket // nil for a root, and wherever each message travels alone

	lastDue clock.Time // when the last of the messages that it has sent arrives, unless one is held back

	up        bool
	unpowered bool // its machine is, so it cannot start
	life      int  // counts its starts
	downs     int  // faults that keep it from starting
	pauses    int  // that are in force
	inbox     []*packet

	due       clock.Time // on its clock: when it asked for its next step
	alarm     clock.Time // true time of its next turn
	busyUntil clock.Time
	costs     costs         // zero if it has CPU without limit
	readFor   time.Duration // how long its next turn may read
	spent     time.Duration // in this turn, which delays what it sends

	interruption *interruption
}

func (p *process) String() string { return p.name }

func (p *process) self() *process { return p }

func processesOf[T interface{ self() *process }](programs []T) []*process {
	processes := make([]*process, len(programs))
	for i, program := range programs {
		processes[i] = program.self()
	}
	return processes
}

func (p *process) now() clock.Time { return p.clock.Reading(p.w.now) }

func (p *process) running() bool { return p.up && p.pauses == 0 }

func (p *process) start() {
	if p.up || p.unpowered {
		return
	}
	p.w.note("%s starts", p)
	p.up, p.due = true, 0
	p.life++
	p.program.boot()
	p.wake()
}

// changePort has the next start listen on a new port.
func (p *process) changePort() { p.addr = netip.AddrPortFrom(p.addr.Addr(), p.addr.Port()+1) }

func (p *process) kill() {
	if !p.up {
		return
	}
	p.w.note("%s is killed", p)
	if i := p.interruption; i != nil && i.resume != nil {
		i.abandon()
	}
	p.up, p.pauses, p.inbox, p.interruption = false, 0, nil, nil
}

// down kills the process, and returns the function that restarts it once no other
// fault keeps it down.
func (p *process) down() (restart func()) {
	p.kill()
	return p.keepFromStarting()
}

func (p *process) keepFromStarting() (allow func()) {
	p.downs++
	return func() {
		p.downs--
		if p.downs == 0 {
			p.start()
		}
	}
}

// pause returns the function that ends the pause.
func (p *process) pause() (resume func()) {
	if !p.up {
		return func() {}
	}
	p.w.note("%s is paused", p)
	p.pauses++
	life := p.life
	return func() {
		if p.up && p.life == life {
			p.w.note("%s resumes", p)
			p.pauses--
			p.wake()
		}
	}
}

func (p *process) setDrift(drift float64) {
	p.w.note("%s drifts by %+.2f", p, drift)
	p.clock.setDrift(p.w.now, drift)
	if n, isNode := p.program.(*node); isNode {
		n.device.Retime(p.w.now)
	}
	p.wake()
}

// post has f run in the process's next turn, unless the process dies first.
func (p *process) post(f func()) { p.enqueue(&packet{call: f}) }

func (p *process) enqueue(k *packet) {
	if p.up && (len(p.inbox) < maxInbox || k.call != nil) {
		p.inbox = append(p.inbox, k)
		p.wake()
	}
}

// wake is for callers outside any step, so it may take the turn at once.
func (p *process) wake() {
	if p.role == wire.RoleNode {
		p.takeTurn()
	} else {
		p.setAlarm(p.w.now)
	}
}

func (p *process) setAlarm(at clock.Time) {
	at = max(at, p.busyUntil, p.w.now)
	if at < p.alarm {
		p.alarm = at
		p.w.queue.push(at, p)
	}
}

// happen is the alarm. One that an earlier alarm has replaced does nothing.
func (p *process) happen() {
	if p.w.now == p.alarm {
		p.alarm = clock.Never
		p.takeTurn()
	}
}

func (p *process) takeTurn() {
	switch i := p.interruption; {
	case !p.running():
	case i == nil:
		p.turn()
	default:
		p.interruptibleTurn(i)
	}
}

// turn does what the production loop does: it reads the clock after a batch has
// arrived, hands over the batch, and steps.
func (p *process) turn() {
	p.spent = 0
	batch, now := p.payForReading(), p.now()
	for i := range batch {
		p.w.open(p.inbox[i], p, now)
	}
	p.inbox = p.inbox[:copy(p.inbox, p.inbox[batch:])]
	read := p.spent
	p.due = p.program.step(p.now())
	p.readFor = datagram.ReadFor(p.spent - read)
	if p.isBehind() {
		p.due = p.now()
	}
	p.busyUntil = p.w.now.Add(max(turnTime, p.spent))
	if p.role == wire.RoleManager && batch > 0 {
		p.busyUntil = max(p.busyUntil, p.w.now.Add(manager.TurnGap))
	}
	if p.clock.drift <= -1 && p.due <= p.now() {
		p.setAlarm(p.w.now.Add(stoppedNap))
	} else {
		p.setAlarm(p.clock.When(p.due))
	}
}

// Send implements wire.Outbox.
func (p *process) Send(to netip.AddrPort, m wire.Message) {
	p.effect()
	p.spent += p.costs.message
	p.w.send(p, to, m)
}
