package hostlist

import (
	"cmp"
	"slices"
	"strings"
)

// Most lists are ranges of one number in a name. What is here costs by those ranges, and not by their names.

// Distance returns how many places after its first name a range would have another, or -1 if it would not have that.
func Distance(first, name string) int {
	from, n := split(first), split(name)
	padded := len(n.digits) == len(from.digits) || len(n.digits) > len(from.digits) && n.digits[0] != '0'
	switch {
	case first == name:
		return 0
	case !from.sharesBracket(n) || !padded || n.number < from.number || n.number-from.number > MaxNames:
		return -1
	}
	return int(n.number - from.number)
}

// isSeries reports whether a pattern has one bracket, which holds all of its names' last number.
func isSeries(parts []part) bool {
	if len(parts) != 2 || strings.ContainsAny(parts[1].text, "0123456789") {
		return false
	}
	prefix := parts[0].text
	return prefix == "" || !isDigit(prefix[len(prefix)-1])
}

// Skim is Each for a visitor that can take several names at once. It is told how many of the next
// names are of the same range, and returns how many of those it has dealt with too.
func Skim(expr string, visit func(name []byte, following int) (taken int)) error {
	name := make([]byte, 0, min(len(expr), MaxNameLength))
	_, err := eachPattern(expr, func(parts []part) {
		if !isSeries(parts) {
			visitNames(name[:0], parts, func(name []byte) { visit(name, 0) })
			return
		}
		name = append(name[:0], parts[0].text...)
		for _, s := range parts[0].spans {
			for n := s.low; n <= s.high; n++ {
				n += uint64(visit(append(appendPadded(name, n, s.width), parts[1].text...), int(s.high-n)))
			}
		}
	})
	return err
}

// Tidy returns what Compress makes of a list's names, and their number. That is 0 unless the list is one bracket of ranges that do not overlap.
func Tidy(expr string) (tidy string, names int) {
	parts, count, rest, err := parsePattern(expr, make([]part, 0, 2))
	if err != nil || rest != "" || !isSeries(parts) {
		return "", 0
	}
	var digits [maxDigits]byte
	at := func(number uint64, s span) numbered {
		return numbered{parts[0].text, string(appendPadded(digits[:0], number, s.width)), parts[1].text, number}
	}
	spans := parts[0].spans
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.low, b.low) })
	all := make([]series, 0, len(spans))
	var last numbered
	for i, s := range spans {
		first := at(s.low, s)
		if i > 0 && compareNumbered(last, first) >= 0 {
			return "", 0
		}
		if i == 0 || !first.follows(last) {
			all = append(all, series{first: first})
		}
		last = at(s.high, s)
		all[len(all)-1].last = last.digits
	}
	return write(all), int(count)
}
