package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/browsertest"
)

const clockErrorFlag = "--test-clock-error="

// takeClockError takes that flag off the command line.
func takeClockError() {
	os.Args = slices.DeleteFunc(os.Args, func(arg string) bool {
		value, found := strings.CutPrefix(arg, clockErrorFlag)
		if found {
			clockError = must(time.ParseDuration(value))
		}
		return found
	})
}

// reading is the sum of the devices' settings, as read between two times.
type reading struct {
	from, until float64
	kilowatts   float64
}

// watchDevices reads them every 20 ms, until so many seconds have elapsed. The function that it returns waits for that.
func watchDevices(devices string, elapsed func() float64, end float64) func() []reading {
	done := make(chan []reading, 1)
	go func() {
		var readings []reading
		for ; elapsed() < end; time.Sleep(20 * time.Millisecond) {
			readings = append(readings, reading{from: elapsed(), kilowatts: float64(sumOfSettings(devices)) / 1000, until: elapsed()})
		}
		done <- readings
	}()
	return func() []reading { return <-done }
}

// The limits are saved, and the roots then come back with their clocks 45 s before Berlin's go from 02:00 to 03:00.
// A follower's is a day ahead of that, so it has one of the two votes that are left once the leader is killed.
func TestDevicesKeepUnderLimitsAcrossSummerTimeWithADeadLeaderAndAWrongClock(t *testing.T) {
	t.Parallel()
	s, devices := newSite(t, "n[01-96]", "200kW"), t.TempDir()
	roots := s.createRoots()
	s.start("manager", "--id", "1", "--listen", "127.0.0.1:0")
	s.startAgents("n[01-96]", devices)
	s.awaitTaken(200*power.Kilowatt, devices)

	first := time.Date(2090, time.March, 26, 0, 59, 15, 0, time.UTC)
	at := func(second int) string { return first.Add(time.Duration(second) * time.Second).Format(time.RFC3339) }
	add := func(args ...string) { s.run(0, append(words("limit", "add", "--zone", "Europe/Berlin"), args...)) }
	add("a", "180kW", "--from", at(25), "--until", at(40))
	add("b", "170kW", "--from", at(30), "--for", "4s")
	add("night", "160kW", "--daily", "01:59:55-03:00:10", "--from", at(0))
	add("gentle", "150kW", "--from", at(72), "--for", "1s", "--ramp", "5kW/s")

	began := time.Now()
	elapsed := func() float64 { return time.Since(began).Seconds() }
	restart := func(i int, ahead time.Duration) {
		roots[i].signal(os.Kill)
		<-roots[i].ended
		roots[i] = s.startRoot(i, clockErrorFlag+(first.Sub(began)+ahead).String())
	}
	for i := range roots {
		restart(i, 0)
	}
	wrong := (s.leader() + 1) % len(roots)
	restart(wrong, 24*time.Hour)
	s.run(0, words("load", "set", "cooling", "5kW", "--ttl", "60s", "--fallback", "20kW"))
	metered := elapsed()
	finishWatch := watchDevices(devices, elapsed, max(85, metered+62))
	s.awaitWarning("root_clock_wrong", "")
	time.Sleep(time.Until(began.Add(37 * time.Second)))
	roots[s.leader()].signal(os.Kill)

	allowed := func(at float64) float64 {
		kilowatts := min(200, 150+5*max(72-at, at-73, 0))
		for _, l := range []struct{ kilowatts, from, until float64 }{{180, 25, 40}, {170, 30, 34}, {160, 40, 55}} {
			if l.from <= at && at < l.until {
				kilowatts = min(kilowatts, l.kilowatts)
			}
		}
		if at >= metered+60 {
			return kilowatts - 20
		}
		return kilowatts - 5
	}
	readings := finishWatch()
	for _, r := range readings {
		if limit := max(allowed(r.from), allowed(r.until)); r.kilowatts > limit {
			t.Fatalf("at %.2f s the devices are set to %.1f kW, and the limit in effect is %.1f kW", r.from, r.kilowatts, limit)
		}
	}
	// Nodes that sat at their floors would pass no limit either.
	for name, span := range map[string]reading{"b": {22, 34, 165}, "night": {40, 55, 155}, "gentle": {66, 76, 130}} {
		reached := func(r reading) bool {
			return span.from < r.from && r.until < span.until && r.kilowatts > 0.98*span.kilowatts
		}
		if !slices.ContainsFunc(readings, reached) {
			t.Errorf("the devices were never near the %.0f kW that limit %s leaves", span.kilowatts, name)
		}
	}
	s.awaitTaken(180*power.Kilowatt, devices)
	s.run(0, words("limit", "list"), `night .* from Mon 2090-03-27 01:59:55 CEST \(\+02:00\)`)
	s.run(0, words("status"), "load_silent", fmt.Sprintf("the clock of root %d is wrong|root %[1]d at .* is missing", wrong+1))
}

func TestPageShowsWhichLimitBindsAndWhatIsComing(t *testing.T) {
	t.Parallel()
	c := startBusyCluster(t)
	tab := browsertest.Open(t, c.start("page", "--port", "0").await(`http://\S+`)[0]+"#token="+c.token("night-shift", api.RoleOperator))
	tab.See("#enforced", "160 kW")
	if tab.Shown("#schedule-list") {
		t.Error("the page has a list of limits though there are none")
	}
	c.run(0, words("limit", "add", "dr-4711", "140kW", "--for", "4h", "--reason", "<b>the utility</b>"))
	c.run(0, words("limit", "add", "night", "120kW", "--daily", "22:00-06:00", "--from", "2090-01-01 12:00", "--zone", "Europe/Berlin", "--ramp", "10kW/min"))
	c.run(0, words("load", "set", "cooling", "10kW", "--ttl", "13s", "--fallback", "15kW"))
	tab.See(`#schedule [data-key="limit dr-4711"]`, "in effect, binds")
	tab.See(`#schedule [data-key="limit dr-4711"]`, "<b>the utility</b>")
	tab.See(`#schedule [data-key="limit night"]`, "2090-01-01 22:00 CET")
	tab.See(`#schedule [data-key="load cooling"]`, "meter silent")
	tab.See("#enforced", "125 kW")
	tab.See("#enforced-note", "limit dr-4711 less loads of 15.00 kW")
	tab.Fill("#subject", "n07"+kb.Enter)
	tab.See("#limits", "limited by limit dr-4711 of 140kW less other loads of 15kW")
	tab.See("#history", "add limit night of 120kW daily 22:00-06:00 Europe/Berlin")

	c.run(0, words("ramp", "set", "6kW/min")) // no sooner: if a stall ended the leases, it would bind and not the limit
	c.run(0, words("load", "set", "cooling", "100kW"))
	tab.See("#warnings", "by 36.8kW")
	tab.See("#enforced-note", "36.80 kW over the ceiling")
	c.run(0, words("load", "remove", "cooling"))
	tab.See(`#schedule [data-key="ramp"]`, "holds nodes back")
	tab.See("#limits", "may rise by only 6kW/min")
	tab.Do(chromedp.EmulateViewport(360, 640))
	tab.Await(`["html", "#schedule-section .scroll"].map(s => document.querySelector(s)).every(e => e.scrollWidth <= e.clientWidth)`)
}
