package state

import (
	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/billing"
	"wattlease/internal/root/bookkeeping"
	"wattlease/internal/root/feedlog"
)

// From format 4 on, the state has a billing.Book. A root keeps it at a bookkeeping.Desk, so that no lease waits for a bill.
// This file has the ways to reach it, and bills.go tells it of each entry.

// bookHead is what entries need of the book, so that they need not wait for it.
type bookHead struct {
	billing.Clock
	opened    bool
	inDoubt   bool
	lastNode  uint32
	lostAt    int64 // the end of its LastLost
	monthCut  int64
	cutAgain  int64
	converted int64
}

func headOf(book *billing.Book) bookHead {
	return bookHead{book.Clock, book.LastRecord != 0, book.InDoubt, book.LastNode, book.LastLost.Until, book.MonthCut, book.CutAgain, book.Converted}
}

// KeepBookAt has all later work on the book done at a desk. Without one, that is done within each entry.
func (s *State) KeepBookAt(desk *bookkeeping.Desk) { s.desk = desk }

// Book waits until the book has every entry. The caller may use it until it next calls the state.
func (s *State) Book() *billing.Book {
	s.desk.Wait()
	return s.book
}

// WithBook does not wait. It has work done once the book has every entry so far, and no later one. That must not touch the state.
func (s *State) WithBook(work func(*billing.Book)) {
	book := s.book
	s.desk.Post(func() { work(book) })
}

// ReadBook is WithBook for work that has a result. Any goroutine may call the function that it returns, which waits for that.
func ReadBook[T any](s *State, read func(*billing.Book) T) func() T {
	var result T
	done := make(chan struct{})
	s.WithBook(func(book *billing.Book) {
		result = read(book)
		close(done)
	})
	return func() T {
		<-done
		return result
	}
}

// BookClock returns the book's at the last entry.
func (s *State) BookClock() billing.Clock { return s.head.Clock }

// Converted returns that of the book; see billing.Head.
func (s *State) Converted() int64 { return s.head.converted }

// Booked is what a reader of the book may need of the entry that it has just taken.
type Booked struct {
	*billing.Book
	Fence    lease.Fence
	Began    bool  // the entry created the cluster
	Resumed  int64 // as State.Resumed
	FeedLog  feedlog.Log
	schedule Schedule
}

// Follow is WithBook for a reader that is called after each entry.
func (s *State) Follow(read func(*Booked)) {
	booked := &Booked{s.book, s.FenceAt(s.Revision), s.jobChanges.Began && len(s.Gaps) == 0, s.Resumed(), s.FeedLog, s.Schedule}
	s.desk.Post(func() { read(booked) })
}

// SteppedIn returns the steps of the clocks that a snapshot's book has, in milliseconds, or those of kept if that is later.
func SteppedIn(snapshot []byte, kept billing.Clock) int64 {
	var stored struct{ Bills struct{ Head billing.Clock } }
	_ = decoder.Unmarshal(snapshot, &stored) // whoever restores it reports any error
	if kept.Now > stored.Bills.Head.Now {
		return kept.Stepped
	}
	return stored.Bills.Head.Stepped
}
