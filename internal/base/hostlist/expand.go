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
	count, err := Count(expr)
	if err != nil {
		return nil, err
	}
	names := make([]string, 0, count)
	err = Each(expr, func(name []byte) { names = append(names, string(name)) })
	return names, err
}

// Count returns how many names Expand would list, or its error. Its cost follows
// the length of expr, and not the number of names.
func Count(expr string) (int, error) { return eachPattern(expr, func([]part) {}) }

// Each visits the names that Expand would list, without keeping them: a name is
// valid until visit returns. Some names may be visited before an error.
func Each(expr string, visit func(name []byte)) error {
	name := make([]byte, 0, min(len(expr), MaxNameLength))
	_, err := eachPattern(expr, func(parts []part) { visitNames(name, parts, visit) })
	return err
}

// eachPattern visits each pattern that is within the limits, and counts the names.
func eachPattern(expr string, visit func([]part)) (int, error) {
	parts := make([]part, 0, 2)
	total := uint64(0)
	for rest := strings.TrimLeftFunc(expr, isSeparator); rest != ""; rest = strings.TrimLeftFunc(rest, isSeparator) {
		var count uint64
		var err error
		parts, count, rest, err = parsePattern(rest, parts[:0])
		total += count
		if total > MaxNames {
			err = errTooMany
		}
		if err != nil {
			return 0, fmt.Errorf("hostlist %.60q: %w", expr, err)
		}
		visit(parts)
	}
	return int(total), nil
}

func isSeparator(r rune) bool { return r == ',' || unicode.IsSpace(r) }

// parsePattern reads up to the first separator outside brackets, appends to parts,
// and counts the names. It stops at the first part that passes a limit.
func parsePattern(s string, parts []part) (_ []part, count uint64, rest string, _ error) {
	count, length := 1, 0
	for {
		p, after, err := parsePart(s)
		if err != nil {
			return nil, 0, "", err
		}
		choices, longest := p.measure()
		count, length = count*choices, length+longest
		switch {
		case count > MaxNames:
			return nil, 0, "", errTooMany
		case length > MaxNameLength:
			return nil, 0, "", fmt.Errorf("a name is longer than %d bytes", MaxNameLength)
		}
		parts, s = append(parts, p), after
		if p.spans == nil {
			return parts, count, s, nil
		}
	}
}

func parsePart(s string) (p part, rest string, err error) {
	end := strings.IndexFunc(s, func(r rune) bool { return r == '[' || r == ']' || isSeparator(r) })
	if end < 0 {
		end = len(s)
	}
	p.text, s = s[:end], s[end:]
	if strings.ContainsFunc(p.text, func(r rune) bool { return r == utf8.RuneError || !unicode.IsPrint(r) }) {
		return p, "", errors.New("a name has a character that cannot be printed")
	}
	if strings.HasPrefix(s, "]") {
		return p, "", errors.New("a ] has no [ before it")
	}
	if !strings.HasPrefix(s, "[") {
		return p, s, nil
	}
	inside, after, closed := strings.Cut(s[1:], "]")
	if !closed {
		return p, "", errors.New("a [ is never closed: add ], and put quotes around a list that has commas")
	}
	p.spans, err = parseSpans(inside)
	return p, after, err
}

func parseSpans(inside string) ([]span, error) {
	items := strings.Count(inside, ",") + 1
	if items > MaxNames {
		return nil, errTooMany
	}
	spans := make([]span, 0, items)
	for rest, more := inside, true; more; {
		if s, length := readPlainSpan(rest); length > 0 {
			spans, more = append(spans, s), length < len(rest)
			rest = rest[min(length+1, len(rest)):]
			continue
		}
		var item string
		item, rest, more = strings.Cut(rest, ",")
		first, last, isRange := strings.Cut(strings.TrimSpace(item), "-")
		if !isRange {
			last = first
		}
		low, isLow := readNumber(first)
		high, isHigh := readNumber(last)
		if !isLow || !isHigh {
			return nil, fmt.Errorf("%.40q in brackets is neither a number nor a range such as 001-064", item)
		}
		if high < low {
			return nil, fmt.Errorf("the range %s-%s runs backwards: put the low number first", first, last)
		}
		spans = append(spans, span{low, high, len(first)})
	}
	return spans, nil
}

// readPlainSpan reads a valid first item that has no spaces, in one pass. It returns the item's length, or 0 for any other.
func readPlainSpan(items string) (s span, length int) {
	s.low, s.width = leadingNumber(items)
	s.high, length = s.low, s.width
	digits := s.width
	if length < len(items) && items[length] == '-' {
		s.high, digits = leadingNumber(items[length+1:])
		length += 1 + digits
	}
	if min(s.width, digits) == 0 || max(s.width, digits) > maxDigits || s.high < s.low || length < len(items) && items[length] != ',' {
		return span{}, 0
	}
	return s, length
}

func leadingNumber(text string) (number uint64, digits int) {
	for ; digits < len(text) && isDigit(text[digits]); digits++ {
		number = 10*number + uint64(text[digits]-'0')
	}
	return number, digits
}

// readNumber takes from 1 to maxDigits digits.
func readNumber(text string) (number uint64, ok bool) {
	number, digits := leadingNumber(text)
	return number, digits == len(text) && 0 < digits && digits <= maxDigits
}

// measure returns how many ways there are to write the part, up to one more than
// MaxNames, and the length of the longest.
func (p part) measure() (choices uint64, length int) {
	var scratch [20]byte
	var highest uint64
	for _, s := range p.spans {
		choices, length, highest = min(choices+s.high-s.low+1, MaxNames+1), max(length, s.width), max(highest, s.high)
	}
	if p.spans != nil {
		length = max(length, len(strconv.AppendUint(scratch[:0], highest, 10)))
	}
	return max(choices, 1), len(p.text) + length
}

func visitNames(name []byte, parts []part, visit func([]byte)) {
	name = append(name, parts[0].text...)
	if len(parts) == 1 {
		visit(name)
		return
	}
	for _, s := range parts[0].spans {
		var numbered []byte
		for n := s.low; n <= s.high; n++ {
			if n == s.low || n%10 == 0 {
				numbered = appendPadded(name, n, s.width)
			} else {
				numbered[len(numbered)-1]++
			}
			visitNames(numbered, parts[1:], visit)
		}
	}
}

func appendPadded(b []byte, n uint64, width int) []byte {
	var scratch [20]byte
	digits := strconv.AppendUint(scratch[:0], n, 10)
	for range width - len(digits) {
		b = append(b, '0')
	}
	return append(b, digits...)
}
