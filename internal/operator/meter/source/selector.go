package source

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
)

// selector is a PromQL selector, taken apart so that many of one shape can be asked as one. That one allows each label any of
// their values, and its series are then dealt out here.
type selector struct {
	wanted   map[model.LabelName]matcher // the metric's name is a label too
	excluded []string                    // the matchers with != or !~, as they were written
}

type matcher struct {
	pattern string
	matches func(value string) bool
}

var (
	selectorText = regexp.MustCompile(`(?s)^([a-zA-Z_:][\w:]*)?\s*(?:\{(.*)\})?$`)
	matcherText  = regexp.MustCompile(`^\s*([a-zA-Z_]\w*)\s*(=~|!~|!=|=)\s*("(?:[^"\\]|\\.)*"|'[^'"\\]*'|` + "`[^`]*`" + `)\s*(?:,\s*|$)`)
)

// parseSelector returns false for a query that it does not understand, which is then asked by itself.
func parseSelector(query string) (s selector, ok bool) {
	parts := selectorText.FindStringSubmatch(query)
	if parts == nil {
		return s, false
	}
	s.wanted = map[model.LabelName]matcher{}
	if parts[1] != "" {
		s.wanted[model.MetricNameLabel] = equalTo(parts[1])
	}
	for rest := parts[2]; rest != ""; {
		found := matcherText.FindStringSubmatch(rest)
		if found == nil || !s.add(model.LabelName(found[1]), found[2], found[3]) {
			return s, false
		}
		rest = rest[len(found[0]):]
	}
	return s, slices.ContainsFunc(slices.Collect(maps.Values(s.wanted)), func(m matcher) bool { return !m.matches("") }) // or the server refuses it
}

func equalTo(wanted string) matcher {
	return matcher{regexp.QuoteMeta(wanted), func(value string) bool { return value == wanted }}
}

func (s *selector) add(label model.LabelName, operator, quoted string) bool {
	if operator[0] == '!' {
		s.excluded = append(s.excluded, string(label)+operator+quoted)
		return true
	}
	if quoted[0] == '\'' {
		quoted = `"` + quoted[1:len(quoted)-1] + `"`
	}
	value, err := strconv.Unquote(quoted)
	if _, twice := s.wanted[label]; twice || err != nil {
		return false
	}
	if s.wanted[label] = equalTo(value); operator == "=~" {
		whole, err := regexp.Compile("^(?s:" + value + ")$")
		if _, alone := regexp.Compile(value); err != nil || alone != nil {
			return false
		}
		s.wanted[label] = matcher{"(?:" + value + ")", whole.MatchString}
	}
	return true
}

// shape is the same for the selectors that can be merged.
func (s *selector) shape() string {
	return fmt.Sprint(slices.Sorted(maps.Keys(s.wanted)), s.excluded)
}

// picks takes a series that a merged selector has picked.
func (s *selector) picks(series model.Metric) bool {
	for label, m := range s.wanted {
		if !m.matches(string(series[label])) {
			return false
		}
	}
	return true
}

// merge returns a selector that picks all that some of one shape do.
func merge(selectors []*selector) string {
	matchers := slices.Clone(selectors[0].excluded)
	for _, label := range slices.Sorted(maps.Keys(selectors[0].wanted)) {
		patterns := map[string]bool{}
		for _, s := range selectors {
			patterns[s.wanted[label].pattern] = true
		}
		matchers = append(matchers, fmt.Sprintf("%s=~%q", label, strings.Join(slices.Sorted(maps.Keys(patterns)), "|")))
	}
	return "{" + strings.Join(matchers, ",") + "}"
}
