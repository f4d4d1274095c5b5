package hostlist

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// numbered is a name split around its last run of digits.
type numbered struct {
	prefix, digits, suffix string
	number                 uint64
}

func split(name string) numbered {
	end := len(name)
	for end > 0 && !isDigit(name[end-1]) {
		end--
	}
	start := end
	for start > 0 && isDigit(name[start-1]) {
		start--
	}
	if end == 0 || end-start > maxDigits {
		return numbered{prefix: name}
	}
	number, _ := strconv.ParseUint(name[start:end], 10, 64)
	return numbered{name[:start], name[start:end], name[end:], number}
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// sharesBracket reports whether a name that sorts after n differs from it only in its number.
func (n numbered) sharesBracket(later numbered) bool {
	return n.digits != "" && later.prefix == n.prefix && later.suffix == n.suffix
}

func compareNumbered(a, b numbered) int {
	if a.prefix != b.prefix || a.suffix != b.suffix {
		return cmp.Or(strings.Compare(a.prefix, b.prefix), strings.Compare(a.suffix, b.suffix))
	}
	return cmp.Or(cmp.Compare(len(a.digits), len(b.digits)), cmp.Compare(a.number, b.number))
}

// Compress writes names as one expression, sorted and without repeats.
func Compress(names []string) string {
	all, sorted := seriesOf(len(names), func(i int) numbered { return split(names[i]) })
	if !sorted {
		each := make([]numbered, len(names))
		for i, name := range names {
			each[i] = split(name)
		}
		slices.SortFunc(each, compareNumbered)
		all, _ = seriesOf(len(each), func(i int) numbered { return each[i] })
	}
	return write(all)
}

func write(all []series) string {
	var out []byte
	for len(all) > 0 {
		first, size := all[0].first, 1
		for size < len(all) && first.sharesBracket(all[size].first) {
			size++
		}
		if len(out) > 0 {
			out = append(out, ',')
		}
		out = append(out, first.prefix...)
		if size == 1 && all[0].last == first.digits {
			out = append(out, first.digits...)
		} else {
			out = appendBracket(out, all[:size])
		}
		out, all = append(out, first.suffix...), all[size:]
	}
	return string(out)
}

// series is some names whose numbers follow each other, with the same padding.
type series struct {
	first numbered
	last  string // its digits
}

// seriesOf gives up at the first name that is out of order. Most lists have none, and need no copy to be sorted.
func seriesOf(count int, name func(int) numbered) (all []series, sorted bool) {
	var last numbered
	for i := range count {
		n := name(i)
		switch order := compareNumbered(last, n); {
		case order > 0:
			return nil, false
		case i > 0 && (order == 0 || n.follows(last)):
			all[len(all)-1].last = n.digits
		default:
			all = append(all, series{n, n.digits})
		}
		last = n
	}
	return all, true
}

// follows takes a name that sorts before n. A range gains a digit only where its numbers need one.
func (n numbered) follows(last numbered) bool {
	return last.sharesBracket(n) && n.number == last.number+1 && (len(n.digits) == len(last.digits) || n.digits[0] != '0')
}

func appendBracket(out []byte, group []series) []byte {
	separator := byte('[')
	for _, s := range group {
		out = append(append(out, separator), s.first.digits...)
		if s.last != s.first.digits {
			out = append(append(out, '-'), s.last...)
		}
		separator = ','
	}
	return append(out, ']')
}

// Brief is Compress for a message. Of a long list it gives the start, and the number of names.
func Brief(names []string) string {
	const mostNames, mostBytes = 10_000, 400
	shown := min(len(names), mostNames)
	text := Compress(names[:shown])
	for len(text) > mostBytes && shown > 1 {
		shown /= 2
		text = Compress(names[:shown])
	}
	if shown < len(names) {
		text += " and " + strconv.Itoa(len(names)-shown) + " more"
	}
	return text
}
