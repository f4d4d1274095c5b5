package limit

import (
	"context"
	"slices"
	"sync"
	"time"
)

const resumedAtOnce, resumeGap = 25, time.Millisecond

// Precedence pauses ordinary work while urgent work is under way. Goroutines have no
// priorities, so urgent work would otherwise queue behind the rest at each of its steps.
//
// A pause is followed by at least as long without one, so ordinary work keeps half the time.
type Precedence struct {
	longest time.Duration

	mu     sync.Mutex
	pause  *pause // nil between two
	rested time.Time
}

type pause struct {
	began   time.Time
	claims  int
	waiting []chan struct{}
}

// NewPrecedence takes the longest that one pause may last.
func NewPrecedence(longest time.Duration) *Precedence { return &Precedence{longest: longest} }

// Claim begins a pause or joins the present one, unless the last has only just ended. Call release once.
func (p *Precedence) Claim() (release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().Before(p.rested) {
		return func() {}
	}
	if p.pause == nil {
		begun := &pause{began: time.Now()}
		time.AfterFunc(p.longest, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.end(begun)
		})
		p.pause = begun
	}
	joined := p.pause
	joined.claims++
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		joined.claims--
		if joined.claims == 0 {
			p.end(joined)
		}
	}
}

func (p *Precedence) end(ended *pause) {
	if p.pause == ended {
		go resume(ended.waiting)
		p.pause, p.rested = nil, time.Now().Add(time.Since(ended.began))
	}
}

// Yield returns once the present pause is over and those that it held longer have gone on, or ctx has ended.
func (p *Precedence) Yield(ctx context.Context) {
	turn := p.queue()
	if turn == nil {
		return
	}
	select {
	case <-turn:
	case <-ctx.Done():
	}
}

// queue returns nil if there is no pause.
func (p *Precedence) queue() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pause == nil {
		return nil
	}
	turn := make(chan struct{})
	p.pause.waiting = append(p.pause.waiting, turn)
	return turn
}

// resume wakes a few at a time. Thousands at once would hold up urgent work as much as they did before the pause.
func resume(waiting []chan struct{}) {
	for group := range slices.Chunk(waiting, resumedAtOnce) {
		for _, turn := range group {
			close(turn)
		}
		time.Sleep(resumeGap)
	}
}
