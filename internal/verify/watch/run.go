package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/text"
	"wattlease/internal/verify/audit"
)

// Period is the time between two looks.
const Period = time.Second

// violationsShown is how many of one look's violations String spells out.
const violationsShown = 3

// Run shows a look every Period until ctx ends, and then returns the verdict as
// an audit does.
func (w *Watcher) Run(ctx context.Context, show func(Look) error) error {
	ticker := time.NewTicker(Period)
	defer ticker.Stop()
	var broken []string
	var doubt error
	verdict := errors.New("the settings were never compared with a cap: give --cap, or a --cluster whose roots answer")
	for ctx.Err() == nil {
		// A look that has begun is finished, but silent roots do not hold it up for long.
		lookCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*Period)
		look, err := w.Look(lookCtx)
		cancel()
		if err == nil {
			err = show(look)
		}
		if err != nil {
			verdict = err
			break
		}
		if look.Unjudged == "" || look.inDoubt && look.Cap > 0 {
			verdict = nil
		}
		if look.inDoubt && doubt == nil {
			doubt = fmt.Errorf("the look at %s could not be judged: %s", look.Time.Format(time.TimeOnly), text.Printable(look.Unjudged))
		}
		for _, v := range look.Violations {
			if !slices.Contains(broken, string(v.Promise)) {
				broken = append(broken, string(v.Promise))
			}
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
	if len(broken) > 0 {
		return &audit.BrokenError{Keys: broken}
	}
	return cmp.Or(verdict, doubt)
}

func (l Look) String() string {
	notes := []string{}
	for _, v := range l.Violations[:min(len(l.Violations), violationsShown)] {
		notes = append(notes, fmt.Sprintf("BROKEN %s: %s", v.Promise, v.What))
	}
	if more := len(l.Violations) - violationsShown; more > 0 {
		notes = append(notes, fmt.Sprintf("and %d more", more))
	}
	if l.Unjudged != "" {
		notes = append(notes, "not judged: "+l.Unjudged)
	}
	if len(notes) == 0 {
		notes = append(notes, "ok")
	}
	limits := l.Cap.String()
	if l.Circuits > 0 {
		limits += fmt.Sprintf("  circuits %d", l.Circuits)
	}
	return text.Printable(fmt.Sprintf("%s  %d nodes, %d at their floor  settings %v  bounds %v  cap %s  %s",
		l.Time.Format(time.TimeOnly), l.Nodes, l.AtFloor, l.Settings.Round(), l.Bounds.Round(), limits, strings.Join(notes, "; ")))
}
