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
  The utility asks for less: wattlease limit add dr --less 20% --from +10m --for 2h
  A job is slow:             wattlease why JOB
  A root's disk has died:    wattlease root replace --id N`

// expandShorthand accepts what people type out of habit from other programs.
func expandShorthand(args []string) []string {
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
	setsPower := slices.Contains(args, "cap") || slices.Contains(args, "floor")
	if i := slices.IndexFunc(args, negative.MatchString); i >= 0 && setsPower {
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
