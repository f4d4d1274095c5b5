package apiserver

import (
	"errors"
	"testing"
	"time"

	"wattlease/internal/root"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

func TestNoSingleClockRevivesAToken(t *testing.T) {
	expires := time.Unix(1_000_000, 0)
	accounts := []state.Account{{Name: "visitor", Hash: [32]byte{1}, Expires: expires.UnixMilli()}, {Name: "lasting", Hash: [32]byte{2}}}
	check := func(hash byte, clocks consensus.Time, known bool) error {
		r := root.New(root.Config{Time: func() (consensus.Time, bool) { return clocks, known }}, nil, nil)
		_, err := validAccount(accounts, [32]byte{hash}, r.TokenTime())
		return err
	}
	before, after := expires.Add(-24*time.Hour), expires.Add(time.Minute)
	if err := check(1, consensus.Time{Earliest: before, Latest: before}, true); err != nil {
		t.Errorf("before its time: %v", err)
	}
	if check(1, consensus.Time{Earliest: before, Latest: after}, true) == nil {
		t.Error("it works, although one of two clocks says that it has expired")
	}
	if err := check(1, consensus.Time{}, false); !errors.Is(err, root.ErrNoTime) {
		t.Errorf("with no majority's time: %v", err)
	}
	if err := check(2, consensus.Time{}, false); err != nil {
		t.Errorf("a token that never expires: %v", err)
	}
}
