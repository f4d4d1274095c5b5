package meterd

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
)

// mistakes keeps the first of a file's mistakes.
type mistakes struct{ first error }

func (m *mistakes) add(line int, format string, args ...any) {
	if m.first == nil {
		m.first = fmt.Errorf("line %d: %s", line, text.Printable(fmt.Sprintf(format, args...)))
	}
}

// section is one mapping of the file.
type section struct {
	*mistakes
	what   string // its name in messages
	line   int
	values map[string]yaml.Node
}

// section refuses any key but those given. It never quotes a value, which may be a secret under a wrong key.
func (m *mistakes) section(node *yaml.Node, what string, keys ...string) *section {
	s := &section{mistakes: m, what: what, line: node.Line}
	if node = resolve(node); node.Kind != yaml.MappingNode {
		m.add(s.line, "%s must be a mapping, written key: value", what)
	} else if bad, failed := errors.AsType[*yaml.LoadError](node.Load(&s.values)); failed {
		m.add(max(bad.Mark.Line, s.line), "%s: %s", what, text.ExplainSecretLoad(bad))
	}
	for _, key := range slices.Sorted(maps.Keys(s.values)) {
		s.require(!slices.Contains(keys, key+"_file"), key, "a secret is kept out of this file: put it in one of its own, and name that with %s_file", key)
		if !slices.Contains(keys, key) {
			m.add(s.values[key].Line, "%s has no key %.40q: its keys are %s", what, text.Key(key), strings.Join(keys, ", "))
		}
	}
	return s
}

func resolve(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func (s *section) has(key string) bool {
	_, given := s.values[key]
	return given
}

// require blames a key unless ok.
func (s *section) require(ok bool, key, format string, args ...any) {
	if !ok {
		s.add(max(s.values[key].Line, s.line), "%s: %s: %s", s.what, key, fmt.Sprintf(format, args...))
	}
}

// items returns a key's list, or its one value as a list.
func (s *section) items(key string) []*yaml.Node {
	node, given := s.values[key]
	if list := resolve(&node); list.Kind == yaml.SequenceNode {
		return list.Content
	} else if given {
		return []*yaml.Node{list}
	}
	return nil
}

// read parses a key's value. A key that has no default is required.
func read[T any](s *section, key string, parse func(string) (T, error), byDefault ...T) (value T) {
	node, given := s.values[key]
	if !given && len(byDefault) > 0 {
		return byDefault[0]
	}
	scalar := resolve(&node)
	s.require(given, key, "is missing")
	s.require(scalar.Kind == yaml.ScalarNode, key, "must be one value; put it in quotes if it has { } or [ ]")
	s.require(scalar.ShortTag() != "!!null" && strings.TrimSpace(scalar.Value) != "", key, "has no value")
	if s.first == nil {
		var err error
		value, err = parse(strings.TrimSpace(scalar.Value))
		s.require(err == nil, key, "%v", err)
	}
	return value
}

func plain(s string) (string, error) { return s, nil }

func oneOf[T any](choices map[string]T) func(string) (T, error) {
	return func(s string) (T, error) {
		choice, known := choices[strings.ToLower(s)]
		if !known {
			return choice, fmt.Errorf("must be one of %s", strings.Join(slices.Sorted(maps.Keys(choices)), ", "))
		}
		return choice, nil
	}
}

var yesOrNo = oneOf(map[string]bool{"true": true, "false": false, "yes": true, "no": false})

// wholeNumber takes decimal or hexadecimal. A leading zero, as manuals print it, is not octal.
func wholeNumber(least, most int) func(string) (int, error) {
	return func(s string) (int, error) {
		base := 10
		if digits, hex := strings.CutPrefix(strings.ToLower(s), "0x"); hex {
			s, base = digits, 16
		}
		n, err := strconv.ParseInt(strings.TrimSuffix(s, ".0"), base, 64)
		if err != nil || n < int64(least) || n > int64(most) {
			return 0, fmt.Errorf("must be a whole number from %d to %d", least, most)
		}
		return int(n), nil
	}
}

func duration(least, most time.Duration) func(string) (time.Duration, error) {
	return func(s string) (time.Duration, error) {
		d, err := time.ParseDuration(strings.ReplaceAll(s, " ", ""))
		if err != nil || d < least || d > most {
			return 0, fmt.Errorf("must be a time from %v to %v, with its unit", least, most)
		}
		return d, nil
	}
}

// share takes 1% or 0.01. A bare 0.2 could be meant either way, as meters come in class 0.2.
func share(mostPct float64) func(string) (float64, error) {
	return func(s string) (float64, error) {
		number, isPct := strings.CutSuffix(s, "%")
		pct, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
		if !isPct {
			pct *= 100
		}
		if err != nil || !(0 <= pct && pct <= mostPct) || !isPct && pct >= 10 {
			return 0, fmt.Errorf("must be from 0%% to %v%%, written like 1.5%%", mostPct)
		}
		return pct / 100, nil
	}
}

var scaleText = regexp.MustCompile(`^([-+.\deE]*)\s*(\pL+)$`)

// scale reads the watts of one count, such as 10W, 0.1kW or -1kW.
func scale(s string) (float64, error) {
	parts := scaleText.FindStringSubmatch(s)
	if parts != nil {
		unit, unitErr := power.Parse("1" + parts[2])
		number, err := strconv.ParseFloat(parts[1], 64)
		if parts[1] == "" {
			number, err = 1, nil
		}
		if unitErr == nil && err == nil && number != 0 && math.Abs(number*float64(unit)) <= float64(power.Max) {
			return number * float64(unit), nil
		}
	}
	return 0, errors.New("must be the power that a value of 1 stands for, such as 1W, 10W or 0.1kW")
}

func aboveZero(s string) (float64, error) {
	number, err := strconv.ParseFloat(s, 64)
	if err != nil || !(number > 0) || math.IsInf(number, 0) {
		return 0, errors.New("must be a number above zero with no unit, on the scale of the source's own value")
	}
	return number, nil
}
