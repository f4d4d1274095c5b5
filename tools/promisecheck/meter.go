package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand"
	"net"
	"os"
	"slices"
	"strings"
)

// feed is a building: the nodes, other equipment that keeps to the file of meters, and a Modbus meter that sees both.
// Its fields are guarded by the plant's smu.
type feed struct {
	*plant
	cluster    *cluster // whose cap holds at the meter
	campus     *campus  // if that is a site
	most, rise int64    // other_most and other_rise
	other      []step   // what the other equipment draws from each time on
	means      []step   // the true mean of each second, at its end
	joules     float64
	last       moment
	fault      string // silent, busy, frozen, zero or none
	shown      float32
	shownFor   int64
}

// router is the address at which the checker serves its mocks, inside its own network namespace.
const router = "10.20.255.1"

const meterLate = sec

const metersFile = `meters:
  - name: building
    includes_nodes: true
    other_most: %dW
    other_rise: %dW
    late: 1s
    modbus: {address: "%s:5020", register: 100, type: float32, scale: 1W}
`

func meterCase(pl plan) func(*harness) {
	return func(h *harness) {
		f := &feed{plant: newPlant(h, pl.seconds)}
		f.judgeBy(func() {
			if f.check(); pl.selftest {
				for i := range f.means {
					f.means[i].watts += f.means[i].watts / 2
				}
				f.mustNotice(f.check, "feed")
			}
		})
		readers := f.boot(pl)
		c, w := f.cluster, f.cluster.crew(now()+int64(pl.seconds*1e9))
		w.loop(func(r *rand.Rand) { w.rest(between(r, 5, 30)); c.setCap(c.times(between(r, 2200, 2900))) })
		f.addLimits(c, w, c.times(2200), c.times(2700))
		w.loop(func(r *rand.Rand) { w.rest(between(r, 0.5, 6)); f.moveOther(r) })
		if pl.trouble != "none" {
			f.makeTrouble(w, c, readers)
		}
		w.wg.Wait()
		c.setCap(c.times(2700))
		if !until(60, f.metered) {
			f.broke("hang", "a minute after the last fault the meter was not believed")
		}
		f.askOutcomes()
	}
}

func (f *feed) boot(pl plan) (readers []*machine) {
	switch {
	case pl.site:
		f.campus = &campus{plant: f.plant}
		f.campus.boot(pl)
		f.cluster = f.campus.site
	case pl.hardware == "redfish":
		f.cluster = f.addBMCs()
		go f.sampleForEver()
	default:
		f.cluster = f.addSimulated("building", 6, 2400, []string{"inband", "ideal", "bmc"}[f.seed%3])
		go f.sampleForEver()
	}
	c := f.cluster
	f.most, f.rise = c.times(520), c.times(60)
	f.smu.Lock()
	f.other, f.onSample = []step{{0, f.most / 3}}, f.integrate
	f.smu.Unlock()
	mock(5020, f.display)
	file := c.dir + "/meters.yaml"
	must(os.WriteFile(file, fmt.Appendf(nil, metersFile, f.most, f.rise, router), 0o600))
	c.need("/v1/cap", body{"cap_w": c.times(2400)})
	for i := range 2 {
		m := c.newMachine("reader", i)
		m.args = []string{"meter", "run", "--file", file}
		c.start(m)
		readers = append(readers, m)
	}
	if !until(60, f.metered) {
		fatal("the meter was never believed; see %s", c.dir)
	}
	sleep(5 + secs(f.settle))
	f.from = now()
	return readers
}

// metered reports whether the roots have a reader's load that is not silent.
func (f *feed) metered() bool {
	var v struct {
		Loads []struct {
			Silent bool
			Meter  body
		}
	}
	sleep(0.2)
	return f.cluster.fetch("/v1/limits", &v) && len(v.Loads) == 1 && !v.Loads[0].Silent && v.Loads[0].Meter != nil
}

// moveOther steps the other equipment, often by all that other_rise allows.
func (f *feed) moveOther(r *rand.Rand) {
	f.smu.Lock()
	defer f.smu.Unlock()
	lowest := never
	for _, s := range slices.Backward(f.other) {
		if lowest = min(lowest, s.watts); s.at < now()-21*sec {
			break
		}
	}
	watts := min(lowest+f.rise, f.most)
	if r.Intn(15) == 0 {
		watts = max(watts-r.Int63n(4*f.rise), f.most/10)
	}
	f.other = append(f.other, step{now(), watts})
	f.log("other equipment draws %d W", watts)
}

// integrate adds the time since the last moment to the seconds' means.
func (f *feed) integrate(m moment) {
	for t := f.last.t; t != 0 && t < m.t; {
		end := min(m.t, (t/sec+1)*sec)
		f.joules += float64(min(f.last.of[f.cluster.index].draw, m.of[f.cluster.index].draw)+f.other[len(f.other)-1].watts) * secs(end-t)
		if t = end; t%sec == 0 {
			f.means, f.joules = append(f.means, step{t, int64(f.joules)}), 0
		}
	}
	f.last = m
}

// display returns the meter's fault, and its newest reading, which is off by up to 0.5%.
func (f *feed) display() (fault string, watts float32) {
	f.smu.Lock()
	defer f.smu.Unlock()
	for _, s := range slices.Backward(f.means) {
		if s.at+meterLate > now() {
			continue
		}
		if f.fault != "frozen" && s.at != f.shownFor {
			f.shown, f.shownFor = float32(s.watts)*(0.995+rand.Float32()/100), s.at
		}
		break
	}
	if f.fault == "zero" {
		return f.fault, 0
	}
	return f.fault, f.shown
}

// serveModbus answers each read of registers over Modbus TCP with the one value.
func serveModbus(conn net.Conn, display func() (string, float32)) {
	defer conn.Close()
	for request := make([]byte, 12); ; {
		if _, err := io.ReadFull(conn, request); err != nil {
			return
		}
		fault, watts := display()
		answer := binary.BigEndian.AppendUint32(slices.Concat(request[:4], []byte{0, 7}, request[6:8], []byte{4}), math.Float32bits(watts))
		switch fault {
		case "silent":
			continue
		case "busy":
			answer = slices.Concat(request[:4], []byte{0, 3, request[6], request[7] | 0x80, 6})
		}
		if _, err := conn.Write(answer); err != nil {
			return
		}
	}
}

func (f *feed) makeTrouble(w *crew, c *cluster, readers []*machine) {
	length := func(r *rand.Rand) float64 { return pick(r, []float64{1, 3, 5, 7, 12, 25}) }
	if w.rootFaults(25); f.campus == nil {
		w.managerFaults(25)
		w.rackFaults(c.racks, 25)
	} else {
		for _, hall := range f.campus.halls {
			own := hall.crew(w.end)
			f.campus.troubleHall(hall, own)
			w.wg.Go(own.wg.Wait)
		}
	}
	w.loop(func(r *rand.Rand) {
		set := func(fault string) { f.smu.Lock(); f.fault = fault; f.smu.Unlock() }
		w.rest(between(r, 5, 40))
		fault := pick(r, []string{"silent", "busy", "frozen", "frozen", "zero"})
		f.count(fault + " meter")
		set(fault)
		w.rest(length(r))
		set("none")
		f.log("the meter is well")
	})
	w.loop(func(r *rand.Rand) {
		w.rest(between(r, 2, 25))
		victims := some(r, readers, pick(r, []int{1, 1, 2}))
		var undo func()
		switch kind := r.Intn(4); kind {
		case 0:
			c.kill(victims...)
			undo = func() { c.startAll(victims...) }
		case 1:
			c.pause(victims...)
			undo = func() { c.resume(victims...) }
		case 2:
			undo = c.cut(victims, c.roots, true)
		case 3:
			undo = c.delay(victims[0], r.Intn(2) == 0, "8kbit")
		}
		w.rest(length(r))
		undo()
	})
}

// check holds each second's true mean to the loosest ceiling of that second.
func (f *feed) check() {
	g := f.grid()
	allowed, judged, closest, used := f.ceiling(g, f.cluster, f.settle), 0, 0.0, 0.0
	var record strings.Builder
	for _, s := range f.means {
		if s.at-sec < f.from {
			continue
		}
		most := slices.Max(allowed[g.at(s.at-sec)-1 : min(g.at(s.at)+1, g.n)])
		if s.watts > most {
			f.broke("feed", "the second until t=%.2f had a mean of %d W at the meter of %s, against %d W", f.at(s.at), s.watts, hallName(f.cluster), most)
		}
		share := float64(s.watts) / float64(most)
		judged, closest, used = judged+1, max(closest, share), used+share
		fmt.Fprintf(&record, "%.2f,%d,%d\n", f.at(s.at), s.watts, most)
	}
	must(os.WriteFile(f.dir+"/"+f.cluster.prefix+"feed.csv", []byte("seconds,mean_w,allowed_w\n"+record.String()), 0o644))
	fmt.Printf("feed: %d seconds, on average at %.1f%% of what is allowed, and at most at %.1f%%\n", judged, 100*used/float64(judged), 100*closest)
}
