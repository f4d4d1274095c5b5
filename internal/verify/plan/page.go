package plan

import (
	_ "embed" // the page's template and script

	"wattlease/internal/base/power"
	"wattlease/internal/operator/web/plot"
)

var (
	//go:embed plan.html
	markup string
	//go:embed plan.js
	script string
)

// line is the node-hours of one size of machine, under each cap and then under none.
type line struct {
	Nodes int       `json:"nodes"`
	Work  []float64 `json:"work"`
}

// WritePage saves the plot, the tables and the assumptions as one file that needs no other.
func (p *Plan) WritePage(path, title string) error {
	lines := make([]line, len(p.Nodes))
	for i, r := range p.Results {
		l := &lines[i/(len(p.Caps)+1)]
		l.Nodes, l.Work = r.Nodes, append(l.Work, r.WorkS/hour)
	}
	return plot.WritePage(path, markup, struct {
		plot.Inlined
		Title       string
		Tables      []table
		Assumptions []string
		Caps        []power.Watts
		Lines       []line
	}{plot.Inline(script, ""), title, p.tables(), p.Assumptions(), p.Caps, lines})
}
