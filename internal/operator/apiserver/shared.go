package apiserver

import (
	"context"
	"sync"
	"time"
)

// shared lets any number of callers cost the root's loop one fetch for each gap.
type shared[T any] struct {
	fetch func() (T, error) // must end by itself
	gap   time.Duration     // least time from one fetch's end to the next one's start; fetch may change it
	kept  time.Duration     // how long after its gap a value is forgotten; 0 for never

	mu         sync.Mutex
	last, next *round[T]     // the last to succeed; one that has not started
	rested     chan struct{} // is closed once the newest round has waited out its gap; nil before the first
}

type round[T any] struct {
	done  chan struct{}
	value T
	err   error
}

// latest returns the last value fetched, if any.
func (s *shared[T]) latest() (value T, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil {
		return value, false
	}
	return s.last.value, true
}

// get returns the last value if it will do, and otherwise a fresh one.
func (s *shared[T]) get(ctx context.Context, willDo func(T) bool) (T, error) {
	if value, ok := s.latest(); ok && willDo(value) {
		return value, nil
	}
	return s.fresh(ctx)
}

// fresh returns a value whose fetch starts after the call.
func (s *shared[T]) fresh(ctx context.Context) (value T, err error) {
	s.mu.Lock()
	if s.next == nil {
		s.next = &round[T]{done: make(chan struct{})}
		earlier := s.rested
		s.rested = make(chan struct{})
		go s.run(s.next, earlier, s.rested)
	}
	r := s.next
	s.mu.Unlock()
	select {
	case <-r.done:
		return r.value, r.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

func (s *shared[T]) run(r *round[T], earlier <-chan struct{}, rested chan<- struct{}) {
	defer close(rested)
	if earlier != nil {
		<-earlier
	}
	s.mu.Lock()
	s.next = nil
	s.mu.Unlock()
	r.value, r.err = s.fetch()
	if r.err == nil {
		s.mu.Lock()
		s.last = r
		s.mu.Unlock()
	}
	close(r.done)
	time.Sleep(s.gap)
	if r.err == nil && s.kept > 0 {
		done := r.done // and not r, which the timer would keep in memory after the next round
		time.AfterFunc(s.kept, func() { s.forget(done) })
	}
}

// forget drops the last value if it is that of the round with this channel.
func (s *shared[T]) forget(done chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last != nil && s.last.done == done {
		s.last = nil
	}
}
