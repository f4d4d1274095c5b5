package datasheet

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
)

// Hold says for how long a node may keep its setting after its deadline, and so how long its watts stay
// reserved if it is silent. It is a time, or one of two constants. Of two holds, the greater is the more cautious.
//
// The zero value is for a device that falls to its floor by itself, even while its machine hangs.
type Hold time.Duration

// The holds that have no end.
const (
	NeverReclaim Hold = math.MaxInt64 - 1 // the node falls at its deadline unless it hangs
	KeepSetting  Hold = math.MaxInt64     // its settings have no deadline
)

// MaxReclaimAfter is the longest hold that has an end.
const MaxReclaimAfter = 24 * time.Hour

// The words of a HoldSpec.
const (
	never   = "never"
	toFloor = "floor"
	keep    = "keep"
)

// Endless reports whether no silence is long enough to free the node's watts.
func (h Hold) Endless() bool { return h > Hold(MaxReclaimAfter) }

// Spec returns the hold as people write it.
func (h Hold) Spec() HoldSpec {
	switch {
	case h == KeepSetting:
		return HoldSpec{never, keep}
	case h.Endless():
		return HoldSpec{never, toFloor}
	}
	return HoldSpec{time.Duration(h).String(), toFloor}
}

// String names the one setting that decides the hold.
func (h Hold) String() string {
	if h == KeepSetting {
		return "when_cut_off: " + keep
	}
	return "reclaim_after: " + h.Spec().ReclaimAfter
}

// HoldSpec is the two settings that make up a Hold, as people write them. An empty one is left as it is.
type HoldSpec struct {
	ReclaimAfter string `cbor:",omitempty"` // a time, or "never"
	WhenCutOff   string `cbor:",omitempty"` // "floor" or "keep"
}

// Amend returns a hold with these settings changed. A node that stops keeping is still never reclaimed, unless that is said too.
func (s HoldSpec) Amend(h Hold) (Hold, error) {
	reclaim, err := parseReclaimAfter(s.ReclaimAfter, min(h, NeverReclaim))
	if err != nil {
		return h, err
	}
	switch {
	case s.WhenCutOff == toFloor, s.WhenCutOff == "" && h != KeepSetting:
		return reclaim, nil
	case s.WhenCutOff != keep && s.WhenCutOff != "":
		return h, fmt.Errorf("%.40q is neither floor nor keep", s.WhenCutOff)
	case s.ReclaimAfter == "", reclaim == NeverReclaim, reclaim == 0 && s.WhenCutOff == keep: // 0s only spells the default out
		return KeepSetting, nil
	}
	return h, errors.New("a node that keeps its setting is never reclaimed; leave reclaim_after out, or set when_cut_off to floor")
}

// AmendOn is Amend for a node with some device. One that has no timer keeps its setting.
func (s HoldSpec) AmendOn(t Timing, h Hold) (Hold, error) {
	switch {
	case t.HasTimer():
		return s.Amend(h)
	case s.WhenCutOff == toFloor:
		return h, errors.New("this device is too slow to fall to its floor within a lease, so it keeps its setting; leave when_cut_off out")
	}
	s.WhenCutOff = cmp.Or(s.WhenCutOff, keep)
	return s.Amend(h)
}

// KeyAtFault names the setting that an error of Amend or AmendOn is about.
func (s HoldSpec) KeyAtFault() string {
	if _, badTime := parseReclaimAfter(s.ReclaimAfter, 0); badTime == nil && s.WhenCutOff != "" && s.WhenCutOff != keep {
		return "when_cut_off"
	}
	return "reclaim_after"
}

func parseReclaimAfter(text string, otherwise Hold) (Hold, error) {
	switch text {
	case "":
		return otherwise, nil
	case never:
		return NeverReclaim, nil
	}
	d, err := time.ParseDuration(strings.ReplaceAll(text, " ", ""))
	if err != nil || d < 0 || d > MaxReclaimAfter {
		return 0, fmt.Errorf("%.40q is neither never nor a time of up to 24h, such as 30s", text)
	}
	return Hold(d), nil
}
