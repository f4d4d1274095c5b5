package meter

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

const (
	// FeedPoll is how often each feed is read. A server that scrapes it is asked twice as often.
	FeedPoll = time.Second

	// unreadAfter lets one poll go unanswered.
	unreadAfter = 2*FeedPoll + FeedPoll/2

	// backAfter is for how long a feed that was lost must be well before it counts again.
	backAfter = 10 * time.Second

	// FeedCut is by when the settings fit one feed, from the moment at which the other's loss can be read.
	FeedCut = 6 * time.Second

	// slowestScrape is the longest time between two scrapes under which a sound feed stays read.
	slowestScrape = unreadAfter - FeedPoll

	// mostOfAFeed is above any feed's volts or watts. Sources give larger numbers, or 65535, for "no value".
	mostOfAFeed = 1e9
)

// ErrStandsAhead is what is wrong with a source that may have died while its clock was ahead.
var ErrStandsAhead = errors.New("its newest sample is dated ahead of the server's clock, and no newer one has come")

// Feeds are the A and the B feed of one circuit.
type Feeds struct {
	Alone     power.Watts // what either can carry
	LostUnder float64     // a feed is lost if any of its values is lower

	sides [2]side
	heard clock.Time // until when another reader's word on a dead feed counts
}

type side struct {
	well      clock.Time // when it last showed that, at the earliest; 0 for never
	samples   []sample   // the newest of each of its values
	back      clock.Time // when it counts again
	dead      clock.Time // the same, from the last value that showed it dead
	complaint error
}

type sample struct {
	stamp int64      // if it was scraped. A server whose clock is set back gives older ones as new
	taken clock.Time // at the earliest; 0 if that is unknown
}

// Check returns why the values of a poll that began at some time show no live feed, or nil.
func (f *Feeds) Check(began clock.Time, values []Value) error {
	return cmp.Or(f.checkLive(values), checkScrapes(values), checkAge(began, values))
}

func (f *Feeds) checkLive(values []Value) error {
	for _, v := range values {
		if !(v.Watts >= f.LostUnder) { // so written, it takes NaN too
			return fmt.Errorf("it reads %.6g, which is under %.6g", v.Watts, f.LostUnder)
		}
		if v.Watts > mostOfAFeed || v.Watts == math.MaxUint16 {
			return fmt.Errorf("it reads %.6g, which stands for no value", v.Watts)
		}
	}
	return nil
}

func checkAge(began clock.Time, values []Value) error {
	if age := began.Sub(oldest(began, values)); age > unreadAfter {
		return fmt.Errorf("its reading is %v old, and a feed must be read every %v", age.Round(time.Second/10), FeedPoll)
	}
	return nil
}

// checkScrapes returns why a sound feed that gave those values would count as lost, or nil.
func checkScrapes(values []Value) error {
	for _, v := range values {
		if v.Scrape.Every > slowestScrape {
			return fmt.Errorf("it is scraped every %v, so it would count as lost; a feed must be scraped every %v", v.Scrape.Every.Round(time.Second/10), FeedPoll)
		}
	}
	return nil
}

// Read takes the result of a poll of feed 0 or 1, which began and ended at those times. A server goes on
// giving a dead source's last sample, so a feed has been read only as of the time of that sample.
func (f *Feeds) Read(began, now clock.Time, feed int, values []Value, failure error) {
	s := &f.sides[feed]
	if failure != nil {
		s.complaint = failure
		return
	}
	if err := f.checkLive(values); err != nil {
		s.complaint, s.back, s.dead = err, now.Add(backAfter), now.Add(backAfter)
		return
	}
	if err := checkAge(began, values); err != nil {
		s.complaint = err
		return
	}
	if s.well != 0 && now.Sub(s.well) > unreadAfter {
		s.back = max(s.back, now.Add(backAfter))
	}
	s.well = max(s.well, s.follow(began, values))
}

// follow returns since when each of a poll's values has shown the feed live, or 0. One series can die while the others go on.
func (s *side) follow(began clock.Time, values []Value) (well clock.Time) {
	if len(s.samples) != len(values) {
		s.samples = make([]sample, len(values))
	}
	well = began
	for i, v := range values {
		switch last := &s.samples[i]; {
		case last.stamp == 0 && v.Scrape.Ahead:
			last.stamp, s.complaint = v.Scrape.Stamp, ErrStandsAhead
		case !v.isScraped() || v.Scrape.Stamp > last.stamp:
			*last = sample{v.Scrape.Stamp, oldest(began, values[i:i+1])}
		}
		well = min(well, s.samples[i].taken)
	}
	return well
}

// Loss returns why a feed counts as lost, or nil.
func (f *Feeds) Loss(now clock.Time) error {
	for feed := range f.sides {
		if s := &f.sides[feed]; s.isLost(now) && s.complaint != nil {
			return fmt.Errorf("feed %c: %w", 'a'+feed, s.complaint)
		}
	}
	if now < f.heard {
		return errors.New("another reader has read a feed as dead")
	}
	if f.isLost(now) {
		return errors.New("a feed has not answered")
	}
	return nil
}

func (f *Feeds) isLost(now clock.Time) bool {
	return f.sides[0].isLost(now) || f.sides[1].isLost(now) || now < f.heard
}

func (f *Feeds) wasReadDead(now clock.Time) bool { return now < max(f.sides[0].dead, f.sides[1].dead) }

// hearDead takes a word that may be about this very moment.
func (f *Feeds) hearDead(now clock.Time) {
	if !f.wasReadDead(now) {
		f.heard = now.Add(backAfter)
	}
}

func (s *side) isLost(now clock.Time) bool {
	return s.well == 0 || now.Sub(s.well) > unreadAfter || now < s.back
}
