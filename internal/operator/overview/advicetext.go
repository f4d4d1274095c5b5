package overview

import (
	"fmt"
	"slices"
	"strings"

	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/cause"
)

// describeAdvice is a sentence or two that follow the description of a cause.
func (d *Detail) describeAdvice(advice []api.Advice, c cause.Cause) string {
	var raise, ways []string
	var floors string
	for _, a := range advice {
		switch a.Steps[0].Do {
		case api.LowerFloors:
			_, unused := d.idleFloors(c)
			ways = append(ways, "lower other nodes' floors")
			floors = fmt.Sprintf(". The floors of %s reserve %v that they do not use", shorten(a.Steps[0].Nodes), unused.Round())
		case api.LowerLoads:
			ways = append(ways, "lower the other loads")
		default:
			raise = append(raise, d.describeSteps(a.Steps))
		}
	}
	if last := len(raise) - 1; last > 0 {
		ways = slices.Insert(ways, 0, "raise "+strings.Join(raise[:last], ", ")+" or "+raise[last])
	} else if last == 0 {
		ways = slices.Insert(ways, 0, "raise "+raise[0])
	}
	if ways == nil {
		return "No limit, floor or priority that can be raised would give it more"
	}
	return "For more, " + strings.Join(ways, ", or ") + floors
}

// describeSteps names what they raise.
func (d *Detail) describeSteps(steps []api.Step) string {
	const mostNamed = 3
	var nouns []string
	for _, step := range steps {
		if noun := d.raisedBy(step); !slices.Contains(nouns, noun) {
			nouns = append(nouns, noun)
		}
	}
	if len(nouns) > mostNamed+1 {
		nouns = append(nouns[:mostNamed], fmt.Sprintf("%d more", len(nouns)-mostNamed))
	}
	if len(nouns) == 1 {
		return nouns[0]
	}
	return nouns[0] + " along with " + strings.Join(nouns[1:], " and ")
}

func (d *Detail) raisedBy(step api.Step) string {
	switch {
	case step.Do == api.RaiseLimit && step.AtSite:
		return "the site's limit " + step.Name
	case step.Do == api.RaiseCap && step.AtSite && d.view.Loan.Site == nil: // it has not said which binds
		return "the lowest of the site's cap and limits"
	case step.Do == api.RaiseCap && step.AtSite:
		return "the site's cap"
	}
	return map[string]string{
		api.RaiseCap:      "the cap",
		api.RaiseLimit:    "limit " + step.Name,
		api.RaiseCircuit:  "the limit of " + step.Name,
		api.RaiseBase:     "the hall's base",
		api.RaiseJobMax:   "the maximum of job " + step.Name + " (`wattlease job set --max`)",
		api.RaiseNodeMax:  "the registered maximum (`wattlease node set --max`)",
		api.RaiseFloor:    "the floor",
		api.RaisePriority: "the job's priority",
	}[step.Do]
}
