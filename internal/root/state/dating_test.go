package state

import (
	"wattlease/internal/root/bookkeeping"
)

func between(from, until int64) Interval { return Interval{From: from, Until: until} }

// RunsOf returns what the book has of a job.
func (s *State) RunsOf(id string) []bookkeeping.KnownRun { return bookkeeping.RunsOf(s.Book(), id) }
