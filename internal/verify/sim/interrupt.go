package sim

import (
	"iter"
)

// interruption stops a process between two of a step's effects: its sends, and its
// uses of a device or a disk. While one is armed, turns run as coroutines.
type interruption struct {
	effects int // that still go through
	strike  func()
	yield   func(struct{}) bool
	resume  func() (struct{}, bool) // set while a turn is under way
	abandon func()
}

// killed unwinds the step of a process that died halfway through it.
type killed struct{}

// interrupt has strike called in the middle of a step, after some more effects.
func (p *process) interrupt(effects int, strike func()) {
	if p.up && p.interruption == nil {
		p.interruption = &interruption{effects: effects, strike: strike}
	}
}

// effect is called before a step does anything that the world can see.
func (p *process) effect() {
	i := p.interruption
	if i == nil || i.resume == nil {
		return
	}
	i.effects--
	if i.effects != -1 {
		return
	}
	survived := i.yield(struct{}{}) // the step stands still here, for as long as the process is paused
	if !survived {
		panic(killed{})
	}
}

// interruptibleTurn starts a turn as a coroutine, or goes on with one that was interrupted.
func (p *process) interruptibleTurn(i *interruption) {
	if i.resume == nil {
		i.resume, i.abandon = iter.Pull(func(yield func(struct{}) bool) {
			defer func() {
				if r := recover(); r != nil && r != (killed{}) {
					panic(r)
				}
			}()
			i.yield = yield
			p.turn()
		})
	}
	_, halfway := i.resume()
	if halfway {
		p.w.note("%s is halfway through a step", p)
		i.strike()
		p.takeTurn()
		return
	}
	i.resume = nil
	if i.effects < 0 {
		p.interruption = nil
		p.wake()
	}
}
