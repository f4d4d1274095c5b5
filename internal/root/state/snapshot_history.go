package state

import (
	"errors"
	"slices"
)

var historySection = section{(*State).storeHistory, (*State).restoreHistory}

func (s *State) storeHistory(img *image) {
	img.History, img.Denials, img.Events, img.Notices, img.Readings = s.History, s.Denials, s.Events, s.notices, s.readings
}

func (s *State) restoreHistory(img *image) error {
	if slices.Contains(slices.Concat(img.History, img.Denials, img.Events), nil) {
		return errors.New("the snapshot's history has an empty entry")
	}
	s.History, s.Denials, s.Events, s.notices, s.readings = img.History, img.Denials, img.Events, img.Notices, img.Readings
	for _, c := range s.History {
		s.index(c.Request.ID, c.Result)
		s.countInHistory(c, 1)
	}
	for _, n := range slices.Concat(s.notices, s.readings) {
		s.index(n.ID, n.Result)
	}
	return nil
}
