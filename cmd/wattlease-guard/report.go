package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
)

// report is what a check has found.
type report struct {
	Parts     []partReport `json:"parts,omitempty"` // the meter is last
	Unused    []string     `json:"unused,omitempty"`
	Assumed   []string     `json:"assumed,omitempty"`
	Watchdog  string       `json:"watchdog,omitempty"`
	Obstacles []string     `json:"obstacles,omitempty"` // to enforcing
	Type      *typeReport  `json:"type,omitempty"`
	Flags     []string     `json:"guard_flags,omitempty"`
	Error     string       `json:"error,omitempty"`
}

type partReport struct {
	Name  string       `json:"name"`
	Kind  parts.Kind   `json:"kind"`
	Min   power.Watts  `json:"min_w"`
	Max   power.Watts  `json:"max_w"`
	Limit *power.Watts `json:"limit_w"` // nil if there is none, or it cannot be read
	Draw  *power.Watts `json:"draw_w"`
}

type typeReport struct {
	Nodes  string      `json:"nodes"`
	Min    power.Watts `json:"min_w"`
	Max    power.Watts `json:"max_w"`
	Boot   power.Watts `json:"boot_w"`
	Device string      `json:"device"` // as a command line or the cluster file takes it
}

func newTypeReport(s datasheet.Sheet) *typeReport {
	host, _ := os.Hostname()
	host, _, _ = strings.Cut(host, ".")
	return &typeReport{host, s.Min, s.Max, s.Boot, datasheet.Spec(s.Device).String()}
}

// inspect reads each part's limit and sensor once.
func (r *report) inspect(found parts.Inventory) {
	r.Unused = found.Unused
	if found.Unfit != nil {
		r.Obstacles = append(r.Obstacles, strings.Split(found.Unfit.Error(), "\n")...)
	}
	all := slices.Clone(found.Parts)
	if found.Meter != nil {
		all = append(all, found.Meter)
	}
	var assumptions []string
	assumedOf := map[string][]string{}
	for _, p := range all {
		d := p.Describe()
		row := partReport{Name: d.Name, Kind: d.Kind, Min: d.Min, Max: d.Max}
		if err := row.readLimit(p); err != nil {
			r.Obstacles = append(r.Obstacles, fmt.Sprintf("reading the limit of %s: %v", d.Name, err))
		}
		if reading, err := p.Sense(); err != nil {
			r.Obstacles = append(r.Obstacles, fmt.Sprintf("reading the sensor of %s: %v", d.Name, err))
		} else {
			row.Draw = &reading.Draw
		}
		r.Parts = append(r.Parts, row)
		for _, text := range append([]string{d.RangeAssumed}, d.Assumed...) {
			if text != "" && assumedOf[text] == nil {
				assumptions = append(assumptions, text)
			}
			assumedOf[text] = append(assumedOf[text], d.Name)
		}
	}
	for _, text := range assumptions {
		r.Assumed = append(r.Assumed, strings.Join(assumedOf[text], ", ")+": "+text)
	}
}

func (row *partReport) readLimit(p parts.Part) error {
	limit, err := p.Limit()
	if row.Limit = nil; err == nil && limit != parts.Uncapped && !p.Describe().Fixed() {
		row.Limit = &limit
	}
	return err
}

func (r *report) writeJSON(w io.Writer, failure error) error {
	if failure != nil {
		r.Error = failure.Error()
	}
	return json.NewEncoder(w).Encode(r)
}

func (r *report) writeText(w io.Writer) error {
	var out bytes.Buffer
	if len(r.Parts) > 0 {
		table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "PART\tKIND\tRANGE\tLIMIT\tDRAW")
		for _, p := range r.Parts {
			span := formatRange(datasheet.Range{Min: p.Min, Max: p.Max})
			if p.Max == 0 {
				span = "-"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", p.Name, p.Kind, span, orDash(p.Limit), orDash(p.Draw))
		}
		table.Flush()
		out.WriteString("\n")
	}
	list := func(title string, lines []string) {
		if len(lines) > 0 {
			fmt.Fprintf(&out, "%s:\n  %s\n\n", title, strings.Join(lines, "\n  "))
		}
	}
	list("Left out", r.Unused)
	list("Assumed", r.Assumed)
	list("Before this node can enforce", r.Obstacles)
	if t := r.Type; t != nil {
		if len(r.Obstacles) == 0 {
			fmt.Fprintf(&out, "The guard accepts its watchdog, %s.\n\n", r.Watchdog)
		}
		fmt.Fprintf(&out, "Give wattlease-guard these flags:\n  %s\n\n", strings.Join(r.Flags, " "))
		fmt.Fprintf(&out, "Add this type to cluster.yaml, with all the nodes that are like this one:\ntypes:\n"+
			"  - name: real\n    nodes: %q\n    min: %v\n    max: %v\n    boot: %v\n    device: %s\n", t.Nodes, t.Min, t.Max, t.Boot, t.Device)
	}
	_, err := out.WriteTo(w)
	return err
}

func orDash(w *power.Watts) string {
	if w == nil {
		return "-"
	}
	return w.String()
}
