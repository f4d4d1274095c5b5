// Package flags holds the rules that the project's command lines share.
package flags

import (
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"wattlease/internal/base/calendar"
)

// Parse also refuses what kong would take in silence. Of a flag that is given twice it keeps the
// last, and an empty value, as from a script's unset variable, looks like one that was left out.
func Parse(parser *kong.Kong, args []string) (*kong.Context, error) {
	command, err := parser.Parse(args)
	if err != nil {
		return nil, err
	}
	seen := map[*kong.Value]bool{}
	for _, step := range command.Path {
		value := step.Positional
		if step.Flag != nil && !step.Resolved {
			value = step.Flag.Value
		}
		switch {
		case value == nil:
		case seen[value] && !value.IsCumulative():
			return nil, fmt.Errorf("%s is given twice, and can have only one value", value.ShortSummary())
		case isBlank(value.Target) && !value.Tag.Has("blank"): // that tag marks free text
			return nil, fmt.Errorf("%s is empty; give it a value, or leave it out", value.ShortSummary())
		}
		seen[value] = true
	}
	return command, nil
}

// Lengths lets every flag for a length of time take what a limit's does, such as 2d or 90min.
var Lengths = kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("length", &text); err != nil {
		return err
	}
	length, err := time.ParseDuration(text) // a command has its own words for one that is negative
	if err != nil {
		length, err = calendar.ParseLength(text)
	}
	target.SetInt(int64(length))
	return err
}))

func isBlank(target reflect.Value) bool {
	return target.Kind() == reflect.String && strings.TrimSpace(target.String()) == ""
}
