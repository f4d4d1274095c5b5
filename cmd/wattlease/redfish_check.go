package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/flags"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
	"wattlease/internal/node/redfish"
)

// bmcCheckCommand is `device check` when that is given --redfish.
type bmcCheckCommand struct {
	redfishFlag
	Name      string `help:"The nodes to check. The default is all in the file." placeholder:"HOSTLIST"`
	TimeWrite bool   `help:"Also cut each node of --name once, time the write and its settling, and put its limit back. The node must be under a steady load."`
	JSON      bool   `help:"Print a JSON object."`
}

func checksBMCs(args []string) bool {
	return slices.ContainsFunc(args, func(arg string) bool { return arg == "--redfish" || strings.HasPrefix(arg, "--redfish=") })
}

func checkBMCs(ctx context.Context, args []string) error {
	var c bmcCheckCommand
	parser := kong.Must(&c, kong.Name("wattlease device check"), kong.Description("Find nodes' limits on their BMCs, and print their types for the cluster file."))
	if _, err := flags.Parse(parser, args); err != nil {
		return fmt.Errorf("%w; see `wattlease device check --redfish FILE --help`", err)
	}
	file, targets, err := loadTargets(c.Redfish, c.Name)
	if err != nil {
		return err
	}
	timeIn := ""
	if c.TimeWrite {
		if timeIn = file.State; c.Name == "" {
			return fmt.Errorf("--time-write cuts nodes, so name them, as in --name %s", targets[0].Name)
		}
	}
	findings := redfish.Check(ctx, targets, timeIn)
	if types := typesOf(findings); c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(map[string]any{"nodes": findings, "types": types})
	} else {
		err = printFindings(findings, types)
	}
	if refused := gather(findings, func(f *redfish.Finding) []string { return strings.Split(f.Refusal, "\n") }); refused != nil {
		return failedNodes("some nodes have no type:\n  " + strings.Join(refused, "\n  "))
	}
	return err
}

type bmcType struct {
	Nodes  string      `json:"nodes"`
	Min    power.Watts `json:"min_w"`
	Max    power.Watts `json:"max_w"`
	Device string      `json:"device"`
}

// typesOf gives the nodes that have one range the timing of their slowest.
func typesOf(findings []redfish.Finding) []bmcType {
	var ranges []datasheet.Range
	nodes, devices := map[datasheet.Range][]string{}, map[datasheet.Range]datasheet.Device{}
	for _, f := range findings {
		if r, d := f.Sheet.Range, f.Sheet.Device; f.Refusal == "" {
			if nodes[r] == nil {
				ranges = append(ranges, r)
			}
			d.Timing = d.Slower(devices[r].Timing)
			nodes[r], devices[r] = append(nodes[r], f.Node), d
		}
	}
	types := []bmcType{}
	for _, r := range ranges {
		types = append(types, bmcType{hostlist.Compress(nodes[r]), r.Min, r.Max, datasheet.Spec(devices[r]).String()})
	}
	return types
}

// gather gives each of the findings' remarks once, after the nodes that it is true of.
func gather(findings []redfish.Finding, remarks func(*redfish.Finding) []string) (lines []string) {
	nodes := map[string][]string{}
	for i := range findings {
		for _, remark := range remarks(&findings[i]) {
			if remark != "" && nodes[remark] == nil {
				lines = append(lines, remark)
			}
			nodes[remark] = append(nodes[remark], findings[i].Node)
		}
	}
	for i, remark := range lines {
		lines[i] = hostlist.Compress(nodes[remark]) + ": " + text.Printable(remark)
	}
	return lines
}

func printFindings(findings []redfish.Finding, types []bmcType) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	header := "NODE\tCOVERS\tRANGE\tLIMIT\tDRAW\tRESOURCE\n"
	for _, f := range findings {
		for _, l := range f.Limits {
			span := strings.ReplaceAll("-"+l.Min.String(), "-0W", "-?")[1:] + strings.ReplaceAll("-"+l.Max.String(), "-0W", "-?")
			fmt.Fprintf(table, "%s%s\t%s\t%s\t%s\t%s\t%s\n", header, f.Node, l.Covers, span, wattsOrDash(l.Limit), wattsOrDash(l.Draw), text.Printable(l.Path))
			header = ""
		}
	}
	list := func(title string, remarks func(*redfish.Finding) []string) {
		if lines := gather(findings, remarks); lines != nil {
			fmt.Fprintf(table, "\n%s:\n  %s\n", title, strings.Join(lines, "\n  "))
		}
	}
	list("Left out", func(f *redfish.Finding) []string { return f.LeftOut })
	list("Assumed", func(f *redfish.Finding) []string { return f.Assumed })
	list("Timed", describeTiming)
	if len(types) > 0 {
		fmt.Fprint(table, "\nAdd this to cluster.yaml, with all the nodes that are like these:\ntypes:\n")
	}
	for i, t := range types {
		fmt.Fprintf(table, "  - name: redfish%d\n    nodes: %q\n    min: %v\n    max: %v\n    device: %s\n    mode: watch\n", i+1, t.Nodes, t.Min, t.Max, t.Device)
	}
	return table.Flush()
}

func describeTiming(f *redfish.Finding) []string {
	t := f.Timed
	if t == nil || f.Refusal != "" {
		return nil
	}
	return []string{fmt.Sprintf("a cut from %v to %v read back after %v, and the sensor showed it %v later",
		t.From, t.To, time.Duration(t.WriteMS)*time.Millisecond, time.Duration(t.SettleMS)*time.Millisecond)}
}

func wattsOrDash(w power.Watts) string {
	if w == 0 {
		return "-"
	}
	return w.String()
}
