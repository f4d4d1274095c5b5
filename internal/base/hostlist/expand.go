// Package hostlist reads and writes Slurm's notation for sets of nodes, such as
// n[0001-0100,0200]. Padding follows the low number and is part of the name.
package hostlist

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits that keep a short expression from filling memory.
const (
	MaxNames      = 1_000_000
	MaxNameLength = 255
)

// maxDigits keeps every number within a uint64.
const maxDigits = 18

var errTooMany = fmt.Errorf("it names more than %d nodes: check its ranges", MaxNames)

// span is a range of numbers, each padded with zeros to width.
type span struct {
	low, high uint64
	width     int
}

// part is fixed text, and the bracket that follows it, if any.
type part struct {
	text  string
	spans []span
}

// Expand lists the names in expr in the order written, repeats included.
// Commas and white space separate patterns; an empty expr names nothing.
func Expand(expr string) ([]string, error) {
	var patterns [][]part
	total := uint64(0)
	for rest := strings.TrimLeftFunc(expr, isSeparator); rest != ""; rest = strings.TrimLeftFunc(rest, isSeparator) {
		parts, after, err := parsePattern(rest)
		var count uint64
		if err == nil {
			count, err = measure(parts)
		}
		if total += count; total > MaxNames {
			err = errTooMany
		}
		if err != nil {
			return nil, fmt.Errorf("hostlist %.60q: %w", expr, err)
		}
		patterns, rest = append(patterns, parts), after
	}
	names := make([]string, 0, total)
	name := make([]byte, 0, MaxNameLength)
	for _, parts := range patterns {
		names = appendNames(names, name, parts)
	}
	return names, nil
}

func isSeparator(r rune) bool { return r == ',' || unicode.IsSpace(r) }

// parsePattern reads up to the first separator outside brackets.
func parsePattern(s string) (parts []part, rest string, err error) {
	for {
		end := strings.IndexFunc(s, func(r rune) bool { return r == '[' || r == ']' || isSeparator(r) })
		if end < 0 {
			end = len(s)
		}
		p := part{text: s[:end]}
		if strings.ContainsFunc(p.text, func(r rune) bool { return r == utf8.RuneError || !unicode.IsPrint(r) }) {
			return nil, "", errors.New("a name has a character that cannot be printed")
		}
		s = s[end:]
		if strings.HasPrefix(s, "]") {
			return nil, "", errors.New("a ] has no [ before it")
		}
		if !strings.HasPrefix(s, "[") {
			return append(parts, p), s, nil
		}
		inside, after, closed := strings.Cut(s[1:], "]")
		if !closed {
			return nil, "", errors.New("a [ is never closed: add ], and put quotes around a list that has commas")
		}
		if p.spans, err = parseSpans(inside); err != nil {
			return nil, "", err
		}
		parts, s = append(parts, p), after
	}
}

func parseSpans(inside string) ([]span, error) {
	var spans []span
	for item := range strings.SplitSeq(inside, ",") {
		first, last, isRange := strings.Cut(strings.TrimSpace(item), "-")
		if !isRange {
			last = first
		}
		low, errLow := strconv.ParseUint(first, 10, 64)
		high, errHigh := strconv.ParseUint(last, 10, 64)
		if errLow != nil || errHigh != nil || max(len(first), len(last)) > maxDigits {
			return nil, fmt.Errorf("%.40q in brackets is neither a number nor a range such as 001-064", item)
		}
		if high < low {
			return nil, fmt.Errorf("the range %s-%s runs backwards: put the low number first", first, last)
		}
		spans = append(spans, span{low, high, len(first)})
	}
	return spans, nil
}

// measure counts a pattern's names without making them.
func measure(parts []part) (uint64, error) {
	count, length := uint64(1), 0
	for _, p := range parts {
		choices, digits := uint64(0), 0
		for _, s := range p.spans {
			if choices += s.high - s.low + 1; choices > MaxNames {
				return 0, errTooMany
			}
			digits = max(digits, s.width, len(strconv.FormatUint(s.high, 10)))
		}
		if count *= max(choices, 1); count > MaxNames {
			return 0, errTooMany
		}
		if length += len(p.text) + digits; length > MaxNameLength {
			return 0, fmt.Errorf("a name is longer than %d bytes", MaxNameLength)
		}
	}
	return count, nil
}

func appendNames(names []string, name []byte, parts []part) []string {
	name = append(name, parts[0].text...)
	if len(parts) == 1 {
		return append(names, string(name))
	}
	for _, s := range parts[0].spans {
		for n := s.low; n <= s.high; n++ {
			names = appendNames(names, appendPadded(name, n, s.width), parts[1:])
		}
	}
	return names
}

func appendPadded(b []byte, n uint64, width int) []byte {
	var scratch [20]byte
	digits := strconv.AppendUint(scratch[:0], n, 10)
	for range width - len(digits) {
		b = append(b, '0')
	}
	return append(b, digits...)
}
