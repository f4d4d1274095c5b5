package consensus

import (
	"slices"
	"testing"
	"time"
)

func TestAStepOfTheOwnClockIsNeverTakenForADisagreement(t *testing.T) {
	right := time.Unix(2e9, 0)
	own := right
	r := &Replica{config: Config{ID: 1, Replicas: 3, Wall: func() time.Time { return own }}, peers: []*peer{{id: 2}, {id: 3}}}
	r.now = 1e9
	hear := func(p *peer) {
		r.now = r.now.Add(time.Millisecond)
		r.hearWall(p, Message{clock: r.now, hello: &hello{Wall: right.UnixMilli(), Echo: r.now}})
	}
	hear(r.peers[0])
	hear(r.peers[1])
	own = own.Add(time.Hour)

	hear(r.peers[0])
	if now, known := r.Time(); known && now.Latest.Sub(right) > ClockError {
		t.Errorf("with one peer heard since the step, it may be %v", now.Latest)
	}
	hear(r.peers[1])
	if now, known := r.Time(); !known || now.Latest.Sub(right) > ClockError || !slices.Equal(now.Outvoted, []int{1}) {
		t.Errorf("with both heard, the time is %+v, known %t", now, known)
	}
}
