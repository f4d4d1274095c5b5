package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
)

// report is what a check has found.
type report struct {
	Parts     []partReport `json:"parts,omitempty"` // the meter is last
	Unused    []string     `json:"unused,omitempty"`
	Assumed   []string     `json:"assumed,omitempty"`
	Obstacles []string     `json:"obstacles,omitempty"` // to capping
	Type      *typeReport  `json:"type,omitempty"`
	Flags     []string     `json:"guard_flags,omitempty"`
	Error     string       `json:"error,omitempty"`
}

type partReport struct {
	Name   string       `json:"name"`
	Kind   parts.Kind   `json:"kind"`
	Min    power.Watts  `json:"min_w"`
	Max    power.Watts  `json:"max_w"`
	Limit  *power.Watts `json:"limit_w"` // nil if there is none, or it cannot be read
	Draw   *power.Watts `json:"draw_w"`
	Joules *float64     `json:"energy_j"`
}

type typeReport struct {
	Nodes  string      `json:"nodes"`
	Min    power.Watts `json:"min_w"`
	Max    power.Watts `json:"max_w"`
	Device string      `json:"device"` // as a command line or the cluster file takes it
}

func newTypeReport(s datasheet.Sheet) *typeReport {
	host, _ := os.Hostname()
	host, _, _ = strings.Cut(host, ".")
	return &typeReport{host, s.Min, s.Max, datasheet.Spec(s.Device).String()}
}

// inspect reads each part's limit, and its sensor for some time.
func (r *report) inspect(ctx context.Context, found parts.Inventory, span time.Duration) {
	r.Unused = found.Unused
	all := slices.Clone(found.Parts)
	if found.Meter != nil {
		all = append(all, found.Meter)
	}
	r.Parts = make([]partReport, len(all))
	failures := make([]error, len(all))
	var readers sync.WaitGroup
	for i, p := range all {
		d := p.Describe()
		r.Parts[i] = partReport{Name: d.Name, Kind: d.Kind, Min: d.Min, Max: d.Max}
		readers.Go(func() { failures[i] = errors.Join(r.Parts[i].readLimit(p), r.Parts[i].readSensor(ctx, p, span)) })
	}
	readers.Wait()
	if err := errors.Join(found.Unfit, errors.Join(failures...)); err != nil {
		r.Obstacles = strings.Split(err.Error(), "\n")
	}
	r.noteAssumptions(all)
}

// noteAssumptions gives each assumption once, with all the parts that it is made of.
func (r *report) noteAssumptions(all []parts.Part) {
	var assumptions []string
	assumedOf := map[string][]string{}
	for _, p := range all {
		d := p.Describe()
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
	if err != nil {
		return fmt.Errorf("reading the limit of %s: %w", row.Name, err)
	}
	if limit != parts.Uncapped && !p.Describe().Fixed() {
		row.Limit = &limit
	}
	return nil
}

// readSensor samples a sensor as the guard does.
func (row *partReport) readSensor(ctx context.Context, p parts.Part, span time.Duration) error {
	first, err := p.Sense()
	last, start := first, time.Now()
	for due := time.Duration(0); due < span && err == nil && ctx.Err() == nil; {
		due = min(max(due+p.Describe().Sample, time.Since(start)), span)
		time.Sleep(due - time.Since(start))
		last, err = p.Sense()
	}
	if err != nil {
		return fmt.Errorf("reading the sensor of %s: %w", row.Name, err)
	}
	row.Draw, row.Joules = &last.Draw, new(math.Round(last.Joules-first.Joules))
	return nil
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
		fmt.Fprintln(table, "PART\tKIND\tRANGE\tLIMIT\tDRAW\tENERGY")
		for _, p := range r.Parts {
			span := formatRange(datasheet.Range{Min: p.Min, Max: p.Max})
			if p.Max == 0 {
				span = "-"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", p.Name, p.Kind, span, orDash("%v", p.Limit), orDash("%v", p.Draw), orDash("%.0fJ", p.Joules))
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
	list("Before this node can be capped", r.Obstacles)
	if t := r.Type; t != nil {
		fmt.Fprintf(&out, "Give wattlease-guard these flags:\n  %s\n\n", strings.Join(r.Flags, " "))
		fmt.Fprintf(&out, "Add this type to cluster.yaml, with all the nodes that are like this one:\ntypes:\n"+
			"  - name: real\n    nodes: %q\n    min: %v\n    max: %v\n    device: %s\n    mode: watch\n", t.Nodes, t.Min, t.Max, t.Device)
	}
	_, err := out.WriteTo(w)
	return err
}

func orDash[T any](format string, value *T) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf(format, *value)
}
