package state

import (
	"testing"

	"wattlease/internal/base/power"
)

// sentAt returns a reading of 10 kW that was sent and saved so many seconds into a test.
func sentAt(sent, saved int64, terms LoadTerms) Request {
	return Request{Kind: SetLoad, Name: "cooling", Watts: 10 * power.Kilowatt, Terms: terms, Now: secondsIn(saved), Taken: secondsIn(sent).From * 1000}
}

func termsOf(ttl int64, kilowatts power.Watts) LoadTerms {
	return LoadTerms{&ttl, new(kilowatts * power.Kilowatt)}
}

func TestAnOlderReadingDoesNotLoosenALoadsTerms(t *testing.T) {
	for name, terms := range map[string]LoadTerms{
		"a lower fallback": termsOf(30, 50), "a longer TTL": termsOf(300, 200), "no TTL": termsOf(0, 0),
	} {
		t.Run(name, func(t *testing.T) {
			a := newAsked(t)
			a.ask(sentAt(9, 10, termsOf(30, 200)), "")
			a = a.restored()
			a.ask(sentAt(5, 10, terms), "")
			a.wantCeiling(30, 990)
			a.wantCeiling(31, 800)
		})
	}
}

func TestNewTermsCountThoughAPlainReadingOvertakesThem(t *testing.T) {
	a := newAsked(t)
	a.ask(sentAt(0, 0, termsOf(30, 200)), "")
	a.ask(sentAt(9, 10, LoadTerms{}), "")
	a.ask(sentAt(8, 10, termsOf(30, 50)), "")
	a.wantCeiling(31, 950)
}

func TestAnUndatedReadingLetsNoOlderOneIn(t *testing.T) {
	a := newAsked(t)
	a.ask(sentAt(9, 10, LoadTerms{}), "")
	undated := sentAt(0, 10, LoadTerms{})
	undated.Watts, undated.Taken = 80*power.Kilowatt, 0
	a.ask(undated, "")
	a.ask(sentAt(5, 11, LoadTerms{}), "")
	a.wantCeiling(11, 920)
}

func TestAFallbackIsInForceByTheEndOfEveryTTLThatIsTaken(t *testing.T) {
	for ttl := int64(1); ttl < 25; ttl++ {
		a := newAsked(t)
		if ttl < a.ShortestTTL() {
			a.ask(sentAt(0, 0, termsOf(ttl, 200)), Invalid)
			a.ask(sentAt(0, 0, termsOf(ttl, 0)), "") // with no fallback, it only warns of silence
			a.ask(sentAt(0, 0, termsOf(ttl, 200)), Invalid)
			continue
		}
		a.ask(sentAt(0, 0, termsOf(ttl, 200)), "")
		a.wantCeiling(1, 990)
		a.wantCeiling(ttl-loweringTime-4, 800) // the clocks, rounding and a late commit may take 4 s
	}
}

func TestAMeterThatGotAShortTTLUnderFormat2KeepsWorking(t *testing.T) {
	a := newAsked(t)
	first := sentAt(0, 0, termsOf(5, 200))
	first.Taken = 0
	a.Apply(a.Revision-a.Base+1, Command{Request: &first, Format: Format2})
	a = a.restored()
	a.ask(sentAt(4, 4, termsOf(5, 300)), "")
	a.wantCeiling(9, 990)
	a.wantCeiling(10, 700)
	a.ask(sentAt(11, 11, termsOf(6, 300)), Invalid)
}

func TestARecoveryTakesTheLastCapThoughALoadHadPassedThat(t *testing.T) {
	a := newAsked(t)
	reading := sentAt(0, 0, LoadTerms{})
	a.ask(Request{Kind: SetCap, Watts: 500 * power.Kilowatt}, "")
	reading.Watts = 600 * power.Kilowatt
	a.ask(reading, "")
	for named, fits := range map[power.Watts]bool{a.Cap: true, a.Cap - 1: false} {
		if err := (&Genesis{Epoch: 2, Backup: a.Snapshot(), Cap: named}).Check(); (err == nil) != fits {
			t.Errorf("%v: %v", named, err)
		}
	}
}
