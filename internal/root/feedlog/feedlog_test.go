package feedlog

import (
	"testing"

	"wattlease/internal/base/power"
)

const noon = 2_000_000 * Quarter

// read adds a reading every two seconds.
func (l *Log) read(from, until int64, watts power.Watts) {
	for date := from + 2000; date <= until; date += 2000 {
		l.Add(date, 3000, watts, 0)
		l.Add(date, 3000, watts, 0) // as a reader repeats it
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
	l.Add(5*noon, 1000, 7, 0)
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
