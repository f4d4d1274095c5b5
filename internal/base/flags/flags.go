// Package flags holds the rules that the project's command lines share.
package flags

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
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

func isBlank(target reflect.Value) bool {
	return target.Kind() == reflect.String && strings.TrimSpace(target.String()) == ""
}
