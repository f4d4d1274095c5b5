package meter

import (
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

const (
	// FeedPoll is how often each feed is read.
	FeedPoll = time.Second

	// unreadAfter lets one poll go unanswered.
	unreadAfter = 2*FeedPoll + FeedPoll/2

	// backAfter is for how long a feed that was lost must be well before it counts again.
	backAfter = 10 * time.Second

	// FeedCut is by when the settings fit one feed, from the moment at which the other's loss can be read.
	FeedCut = 6 * time.Second

	// oldestFeedSample is for a value that says how old it is.
	oldestFeedSample = 30 * time.Second

	// mostOfAFeed is above any feed's volts or watts. Sources give larger numbers for "no value".
	mostOfAFeed = 1e9
)

// Feeds are the A and the B feed of one circuit.
type Feeds struct {
	Alone     power.Watts // what either can carry
	LostUnder float64     // a feed is lost if any of its values is lower

	sides [2]side
}

type side struct {
	well      clock.Time // when it was last read and found so; 0 for never
	back      clock.Time // when it counts again
	complaint error
}

// Check returns why some values show no live feed, or nil.
func (f *Feeds) Check(values []Value) error {
	for _, v := range values {
		if !(v.Watts >= f.LostUnder) { // so written, it takes NaN too
			return fmt.Errorf("it reads %.6g, which is under %.6g", v.Watts, f.LostUnder)
		}
		if v.Watts > mostOfAFeed {
			return fmt.Errorf("it reads %.6g, which no feed can give", v.Watts)
		}
		if v.Age > oldestFeedSample {
			return fmt.Errorf("its reading is %v old", v.Age.Round(time.Second))
		}
	}
	return nil
}

// Read takes the result of a poll of feed 0 or 1.
func (f *Feeds) Read(now clock.Time, feed int, values []Value, failure error) {
	s := &f.sides[feed]
	if failure != nil {
		s.complaint = failure
	} else if err := f.Check(values); err != nil {
		s.complaint, s.back = err, now.Add(backAfter)
	} else {
		if s.well != 0 && now.Sub(s.well) > unreadAfter {
			s.back = max(s.back, now.Add(backAfter))
		}
		s.well = now
	}
}

// Loss returns why a feed counts as lost, or nil.
func (f *Feeds) Loss(now clock.Time) error {
	for feed := range f.sides {
		if s := &f.sides[feed]; s.isLost(now) && s.complaint != nil {
			return fmt.Errorf("feed %c: %w", 'a'+feed, s.complaint)
		}
	}
	if f.isLost(now) {
		return errors.New("a feed has not answered")
	}
	return nil
}

func (f *Feeds) isLost(now clock.Time) bool { return f.sides[0].isLost(now) || f.sides[1].isLost(now) }

func (s *side) isLost(now clock.Time) bool {
	return s.well == 0 || now.Sub(s.well) > unreadAfter || now < s.back
}
