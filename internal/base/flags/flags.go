// Package flags holds the rules that all of the project's command lines share.
package flags

import (
	"fmt"

	"github.com/alecthomas/kong"
)

// Once refuses a flag that takes one value and is given twice, since kong would silently keep the last.
// Lists may be repeated, and so may a switch that ends up on.
func Once() kong.Option {
	return kong.WithBeforeApply(func(line *kong.Context) error {
		given := map[*kong.Flag]bool{}
		for _, step := range line.Path {
			flag := step.Flag
			if flag == nil || flag.IsSlice() || line.FlagValue(flag) == true {
				continue
			}
			if given[flag] {
				return fmt.Errorf("--%s is given twice, and takes one value; keep one, or run the command once for each", flag.Name)
			}
			given[flag] = true
		}
		return nil
	})
}
