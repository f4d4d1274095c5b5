package hostlist

import (
	"cmp"
	"slices"
	"strings"
)

// Most lists are ranges of one number in a name. What is here costs by those ranges, and not by their names.

// Name is one name, taken apart at its last number.
type Name struct {
	prefix, suffix string
	number         uint64
	digits         int // with any padding; 0 if it has no number
}

// NameOf takes a name apart.
func NameOf(name string) Name {
	n := split(name)
	return Name{n.prefix, n.suffix, n.number, len(n.digits)}
}

func (n Name) String() string {
	if n.digits == 0 {
		return n.prefix
	}
	var room [MaxNameLength]byte
	return string(append(appendPadded(append(room[:0], n.prefix...), n.number, n.digits), n.suffix...))
}

// DistanceTo returns how many places after n a range that begins with it would have another name, or -1 if it would not have that.
func (n Name) DistanceTo(other Name) int {
	padded := other.digits == n.digits || other.digits > n.digits && other.digits == countDigits(other.number)
	if !padded || other.number < n.number || other.number-n.number > MaxNames || other.prefix != n.prefix || other.suffix != n.suffix || n.digits == 0 && other != n {
		return -1
	}
	return int(other.number - n.number)
}

// Distance is DistanceTo for names that are written out.
func Distance(first, name string) int { return NameOf(first).DistanceTo(NameOf(name)) }

func countDigits(number uint64) int {
	digits := 1
	for power := uint64(10); power <= number; power *= 10 { // a number has at most maxDigits
		digits++
	}
	return digits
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
func Skim(expr string, visit func(name Name, following int) (taken int)) error {
	_, err := eachPattern(expr, func(parts []part) {
		switch {
		case len(parts) == 1:
			visit(NameOf(parts[0].text), 0)
		case !isSeries(parts):
			visitNames(nil, parts, func(name []byte) { visit(NameOf(string(name)), 0) })
		default:
			for _, s := range parts[0].spans {
				for n := s.low; n <= s.high; n++ {
					n += uint64(visit(Name{parts[0].text, parts[1].text, n, max(s.width, countDigits(n))}, int(s.high-n)))
				}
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
