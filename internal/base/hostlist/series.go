package hostlist

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// Most lists are ranges of one number in a name. What is here costs by those ranges, and not by their names.

// Follows reports whether a range that has one name would have the other next.
func Follows(name, before string) bool {
	n, last := split(name), split(before)
	return len(n.digits) >= len(last.digits) && n.follows(last)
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
// names each follow the one before, and returns how many of those it has dealt with too.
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

// Tidy returns what Compress makes of a list's names, if the list is one bracket of ranges that do not overlap.
func Tidy(expr string) (tidy string, ok bool) {
	parts, _, rest, err := parsePattern(expr, nil)
	if err != nil || rest != "" || !isSeries(parts) {
		return "", false
	}
	at := func(number uint64, s span) numbered {
		digits := strconv.FormatUint(number, 10)
		return numbered{parts[0].text, strings.Repeat("0", max(s.width-len(digits), 0)) + digits, parts[1].text, number}
	}
	spans := parts[0].spans
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.low, b.low) })
	all := make([]series, 0, len(spans))
	var last numbered
	for i, s := range spans {
		first := at(s.low, s)
		if i > 0 && compareNumbered(last, first) >= 0 {
			return "", false
		}
		if i == 0 || !first.follows(last) {
			all = append(all, series{first: first})
		}
		last = at(s.high, s)
		all[len(all)-1].last = last.digits
	}
	return write(all), true
}
