package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

const description = `Holds a supercomputer under a power cap, and gives busy jobs the watts that idle ones do not need.

  To try it:                 wattlease demo
  The utility asks for less: wattlease cap lower 6MW --reason "utility request"
  A job is slow:             wattlease why JOB
  A root's disk has died:    wattlease root replace --id N`

// groups is the order of the commands' groups in the help. Those with none come first.
var groups = []string{"Operating", "Setting up", "Trying and testing"}

func sortCommands(parser *kong.Kong) error {
	place := func(n *kong.Node) int {
		if n.Group == nil {
			return -1
		}
		return slices.Index(groups, n.Group.Key)
	}
	slices.SortStableFunc(parser.Model.Children, func(a, b *kong.Node) int { return place(a) - place(b) })
	return nil
}

// respell accepts what people type out of habit from other programs.
func respell(args []string) []string {
	switch {
	case len(args) == 0:
		return []string{"--help"}
	case args[0] == "help":
		return slices.Concat(args[1:], []string{"--help"})
	case args[0] == "--version":
		return slices.Concat([]string{"version"}, args[1:])
	}
	return args
}

// negative matches a negative amount of power.
var negative = regexp.MustCompile(`(?i)^-[0-9.]+ ?([kMG]?W)?$`)

// advise adds to a command line's error what to do next.
func advise(err *kong.ParseError, args []string) error {
	if i := slices.IndexFunc(args, negative.MatchString); i >= 0 && slices.ContainsFunc(args, func(a string) bool { return a == "cap" || a == "floor" }) {
		return fmt.Errorf("a cap or a floor must be above zero, not %s; to take an amount off the cap, use `wattlease cap lower`", args[i])
	}
	words := []string{"wattlease"}
	for _, step := range err.Context.Path {
		if c := step.Command; c != nil && slices.Contains(args, c.Name) { // not one that was only the default
			words = append(words, c.Name)
		}
	}
	return fmt.Errorf("%s; see `%s --help`", strings.TrimRight(err.Error(), "?"), strings.Join(words, " "))
}
