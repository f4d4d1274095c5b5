package apiserver

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
)

func TestARootGoesOnFromItsCountersUnlessTheyMayBeOld(t *testing.T) {
	last := counters{5, 1, map[string]float64{"e1": 5}, map[power.Priority]float64{power.High: 2}, map[string]float64{"rack": 3}}
	for name, c := range map[string]struct {
		now    moment
		torn   bool
		copied bool
		want   counters
	}{
		"a kill":            {now: moment{Boot: "a", At: clock.Time(time.Second)}, want: last},
		"a reboot":          {now: moment{Boot: "b", At: clock.Time(time.Second)}},
		"an old copy":       {now: moment{Boot: "a", At: clock.Time(time.Hour)}},
		"a recent copy":     {now: moment{Boot: "a", At: clock.Time(time.Second)}, copied: true},
		"an earlier uptime": {now: moment{Boot: "a", At: clock.Time(-time.Second)}},
		"a short write":     {now: moment{Boot: "a", At: clock.Time(time.Second)}, torn: true},
	} {
		dir := t.TempDir()
		var before, after energyFile
		before.open(dir, moment{Boot: "a"})
		before.write(counters{ByCircuit: map[string]float64{"one with a long name, which has been removed": 1, "and another that is as long": 2}}, moment{Boot: "a"})
		date := time.Now().Add(time.Hour) // so that the file's ctime is not later, however long this takes
		if c.copied {
			date = time.Now().Add(-time.Second)
		}
		before.write(last, moment{Boot: "a", Date: date})
		before.close()
		if c.torn && os.Truncate(filepath.Join(dir, energyFileName), 50) != nil {
			t.Fatal("there is no file")
		}
		if got := after.open(dir, c.now); !reflect.DeepEqual(got, c.want) || !reflect.DeepEqual(*after.shown.Load(), c.want) {
			t.Errorf("after %s, the counters are %+v", name, got)
		}
		after.close()
	}
}
