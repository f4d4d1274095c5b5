package generate

import (
	"fmt"
	"time"

	"wattlease/internal/verify/scenario"
)

// maxDemoHalls keeps the demo's roots, three for each hall, within what a laptop runs.
const maxDemoHalls = 12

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
		var list []scenario.Hall
		for i := range halls {
			own := numbers(1+i*each, each)
			list = append(list, scenario.Hall{Name: fmt.Sprintf("h%02d", i+1), Nodes: own, Base: g.eachOf(own, 1700), Limit: g.eachOf(own, 2900)})
		}
		g.Machine.SetHalls(list)
		g.addFault(g.percent(20), scenario.Cut, g.percent(25), scenario.Target{Kind: scenario.TargetHall, Cluster: 2, Nodes: list[1].Nodes})
		g.Events = append(g.Events, scenario.Event{At: g.percent(35), Do: scenario.SetCap, Cap: g.each(2000)})
		g.Events = append(g.Events, scenario.Event{At: g.percent(55), Do: scenario.SetCap, Cap: g.Machine.Cap})
		g.addFault(g.percent(65), scenario.Kill, g.percent(8), scenario.Target{Kind: scenario.TargetLeader, Cluster: 1})
		g.addFault(g.percent(78), scenario.Kill, g.percent(10), allRoots)
	}}.scenario("site-demo", 1)
}
