package generate

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// maxDemoHalls keeps the demo's roots, three for each hall, within what a laptop runs.
const maxDemoHalls = 12

// The base and the limit of a named day's halls, for each node.
const dayBase, dayLimit power.Watts = 2000, 2850

// SiteDemo is like Demo, for a site. A hall is cut off, the cap is lowered meanwhile, a hall's leader dies, and then the whole site does.
func SiteDemo(cores, halls int, length time.Duration) (*scenario.Scenario, error) {
	const enclavesEach = 2
	nodes, err := demoNodes(cores, length)
	if err != nil {
		return nil, err
	}
	if halls < 2 || halls > maxDemoHalls {
		return nil, fmt.Errorf("the demo's site has 2 to %d halls, not %d", maxDemoHalls, halls)
	}
	enclaveSize := min(max(nodes/halls/enclavesEach, scenario.MinEnclave), scenario.MaxEnclave)
	each := enclavesEach * enclaveSize
	machine := size{nodes: halls * each, enclaveSize: enclaveSize, roots: 3, managers: 2, nodesPerProcess: 32}
	return day{machine, length, "ideal", func(g *generator) {
		g.tidyDay()
		g.buildHalls(slices.Repeat([]int{each}, halls), 1700, 2900)
		g.addFault(g.percent(20), scenario.Cut, g.percent(25), g.hall(2))
		g.Events = append(g.Events, scenario.Event{At: g.percent(35), Do: scenario.SetCap, Cap: g.each(2000)})
		g.Events = append(g.Events, scenario.Event{At: g.percent(55), Do: scenario.SetCap, Cap: g.Machine.Cap})
		g.addFault(g.percent(65), scenario.Kill, g.percent(8), leaderOfHall(1))
		g.addFault(g.percent(78), scenario.Kill, g.percent(10), allRoots)
	}}.scenario("site-demo", 1)
}

// siteDay has three halls. One is cut off as the cap falls and the site's leader dies. Later the whole site is down.
func (g *generator) siteDay() {
	const s = time.Second
	m := &g.Machine
	m.Roots, m.Managers, m.SiteRoundTrip = 3, 6, 4*ms
	g.roughDay()
	g.buildHalls([]int{4608, 3072, 1920}, dayBase, dayLimit)
	g.addFault(20*s, scenario.Cut, 20*s, g.hall(2))
	g.addFault(20_150*ms, scenario.Kill, 5*s, leader)
	g.addFault(55*s, scenario.Kill, 5*s, leaderOfHall(1))
	g.addFault(65*s, scenario.Kill, 10*s, allRoots)
	g.Events = append(g.Events,
		setCap(20_100*ms, m.Cap*7/8, scenario.OK),
		setCap(35*s, g.each(dayBase-20), scenario.Refused),
		setCap(45*s, m.Cap, scenario.OK))
	sortEvents(g.Events)
}

// campusPeak is the peak day in twelve uneven halls. A hall's leader dies with the site's, and another hall is cut off.
func (g *generator) campusPeak() {
	m := &g.Machine
	m.Roots, m.Managers, m.SiteRoundTrip = 3, 8, 4*ms
	g.buildHalls([]int{32_000, 28_000, 28_000, 24_000, 24_000, 20_000, 20_000, 20_000, 16_000, 16_000, 12_000, 10_000}, dayBase, dayLimit)
	manager := managerOf("e007")
	manager.Cluster = scenario.EveryHall
	g.peak(manager)
	g.addFault(g.Jobs[0].End, scenario.Kill, 6*time.Second, leaderOfHall(1))
	g.addFault(g.Jobs[0].End, scenario.Cut, 15*time.Second, g.hall(5))
	sortEvents(g.Events)
}

// buildHalls divides the machine into halls of those sizes, with a base and a limit of so many watts for each node.
func (g *generator) buildHalls(sizes []int, base, limit power.Watts) {
	var halls []scenario.Hall
	first := 1
	for i, size := range sizes {
		own := numbers(first, size)
		halls = append(halls, scenario.Hall{Name: fmt.Sprintf("h%02d", i+1), Nodes: own, Base: g.eachOf(own, base), Limit: g.eachOf(own, limit)})
		first += size
	}
	g.Machine.SetHalls(halls)
}

func (g *generator) hall(number int) scenario.Target {
	return scenario.Target{Kind: scenario.TargetHall, Cluster: number, Nodes: g.Machine.Halls[number-1].Nodes}
}

func leaderOfHall(number int) scenario.Target {
	return scenario.Target{Kind: scenario.TargetLeader, Cluster: number}
}
