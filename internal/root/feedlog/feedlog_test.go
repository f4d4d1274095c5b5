package feedlog

import (
	"slices"
	"testing"

	"wattlease/internal/base/power"
)

const noon = 2_000_000 * Quarter

// read adds a reading every two seconds.
func (l *Log) read(from, until int64, watts power.Watts) {
	for date := from + 2000; date <= until; date += 2000 {
		l.Add(Reading{Ended: date, Stands: 3000, Watts: watts})
		l.Add(Reading{Ended: date, Stands: 3000, Watts: watts}) // as a reader repeats it
	}
}

func TestTheHighestQuarterHour(t *testing.T) {
	l := Log{Until: noon}
	l.read(noon, noon+5*Minute, 4000)
	if got := l.Highest(0, 2*noon); got.Mean() != 4000 {
		t.Errorf("the only quarter is %+v", got)
	}
	l.read(noon+5*Minute, noon+Quarter, 1000)
	l.read(noon+Quarter, noon+2*Quarter, 1900)
	l.read(noon+2*Quarter, noon+2*Quarter+Minute, 9000)
	for from, want := range map[int64]power.Watts{0: 2000, noon + 14*Minute: 2000, noon + Quarter: 1900, noon + 2*Quarter: 9000, noon + 3*Quarter: 0} {
		if got := l.Highest(from, 2*noon); got.Mean() != want {
			t.Errorf("since %d it is %+v; want %v", from-noon, got, want)
		}
	}
	sums := l.Sum(noon, noon+10*Minute, noon+3*Quarter)
	if sums[0].Mean() != 2500 || sums[0].Millis != 10*Minute || sums[0].Peak != 4000 || sums[1].Millis != 21*Minute || sums[1].Peak != 9000 {
		t.Errorf("%+v", sums)
	}
}

func TestTimeWithNoReadingIsLeftOut(t *testing.T) {
	l := Log{Until: noon}
	l.read(noon, noon+Minute, 1000)
	l.read(noon+3*Minute, noon+4*Minute, 1000)
	if sum := l.Sum(noon, noon+Quarter)[0]; sum.Millis != 2*Minute+1000 || sum.Mean() != 1000 {
		t.Errorf("%+v", sum)
	}
}

func TestOldMinutesGiveWayToQuartersAndAWrongClockLosesNothing(t *testing.T) {
	const day = 24 * 60 * Minute
	l := Log{Until: noon}
	l.read(noon, noon+3*day+7*Minute, 1000)
	copied := l
	l.Add(Reading{Ended: 5 * noon, Stands: 1000, Watts: 7})
	l.read(noon+3*day+7*Minute, noon+4*day, 1000)
	if whole := l.Sum(noon, noon+4*day)[0]; whole.Millis != 4*day+1000 || whole.Mean() != 1000 || len(l.Minutes.Closed) != keptMinutes {
		t.Errorf("%+v", whole)
	}
	if old := l.Sum(noon, noon+5*Minute, noon+Quarter, noon+2*Quarter); old[0].Millis+old[1].Millis != 0 || old[2].Millis != Quarter {
		t.Errorf("%+v", old)
	}
	if whole := copied.Sum(noon, noon+4*day)[0]; whole.Millis != 3*day+7*Minute {
		t.Errorf("a copy has %+v", whole)
	}
}

func TestAReadingThatMayReachOutOfAPeriodIsNotInsideIt(t *testing.T) {
	l := Log{Until: noon - Minute}
	for date := int64(noon - 48_000); date < noon+Quarter+Minute; date += 15_000 {
		watts := power.Watts(1000)
		if date-15_000 < noon || date > noon+Quarter {
			watts = 2000
		}
		l.Add(Reading{Ended: date, Stands: 18_000, Misdated: 2000, Watts: watts})
	}
	for _, inside := range []Span{l.Inside(noon, noon+Quarter), l.HighestInside(noon, noon+Quarter)} {
		if inside.Peak != 1000 || inside.Mean() != 1000 || inside.Millis != Quarter-15_000 {
			t.Errorf("inside is %+v", inside)
		}
	}
	if whole := l.Sum(noon, noon+Quarter)[0]; whole.Peak != 2000 || whole.Millis != Quarter {
		t.Errorf("the whole is %+v", whole)
	}
}

func TestWhatWasLostIsPutBackBesideWhatCameSince(t *testing.T) {
	backup := Log{Until: noon}
	backup.read(noon, noon+90_000, 1000)
	lost, restored := backup, backup
	lost.read(noon+90_000, noon+Quarter+2*Minute, 4000)
	restored.Until = noon + Quarter + 5*Minute
	restored.read(restored.Until, noon+Quarter+9*Minute, 1000)
	kept := Copy{Minutes: slices.Collect(lost.Minutes.all), Quarters: slices.Collect(lost.Quarters.all)}
	before := restored
	restored.PutBack(restored.Lacks(kept))
	if got := restored.Highest(noon, noon+Quarter); got.Mean() != 3700 || got.Millis != Quarter {
		t.Errorf("the lost quarter is %+v", got)
	}
	if got := restored.Highest(noon+Quarter, 2*noon); got.Mean() != 2000 || got.Millis != 6*Minute || got.Peak != 4000 {
		t.Errorf("the quarter of the restore is %+v", got)
	}
	if lacks := restored.Lacks(kept); len(lacks.Minutes)+len(lacks.Quarters) > 0 || before.Sum(0, 2*noon)[0].Peak != 1000 {
		t.Errorf("it still lacks %+v, or a reader's copy has changed", lacks)
	}
}
