package hostlist

import (
	"slices"
	"strings"
	"testing"
)

func TestExpand(t *testing.T) {
	for expr, want := range map[string]string{
		"":                 "",
		"gpu[007-009,12]":  "gpu007 gpu008 gpu009 gpu12",
		"k[9-10]-ib":       "k9-ib k10-ib",
		"k[0099-100]":      "k0099 k0100",
		"a[1-2]b[5,7]":     "a1b5 a1b7 a2b5 a2b7",
		",x,,y\r\nz[1, 1]": "x y z1 z1",
	} {
		if got, err := Expand(expr); strings.Join(got, " ") != want || err != nil {
			t.Errorf("Expand(%q) = %q, %v; want %q", expr, got, err, want)
		}
	}
	for expr, cause := range map[string]string{
		"k[5-2]": "backwards", "k[1-4": "never closed", "k1]": "no [", "k[2,]": "neither", "k[+2]": "neither",
		"k[0-999999999999]": "more than", "a[0-9999]b[0-9999]": "more than", "a[1-600000],b[1-600000]": "more than",
		"k\x1b[1]": "printed", strings.Repeat("k", 256): "longer",
	} {
		if _, err := Expand(expr); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("Expand(%q) = %v; want an error with %q", expr, err, cause)
		}
	}
}

func TestCountMakesNoNames(t *testing.T) {
	for expr, want := range map[string]int{"n[000001-250000]": 250_000, strings.Repeat("a,", 100_000): 100_000, "n" + strings.Repeat("[1]", 100_000): 0} {
		count := 0
		if allocations := testing.AllocsPerRun(1, func() { count, _ = Count(expr) }); count != want || allocations > 1000 {
			t.Errorf("Count(%.30q) = %d with %.0f allocations; want %d", expr, count, allocations, want)
		}
	}
}

func TestCompress(t *testing.T) {
	for names, want := range map[string]string{
		"":                    "",
		"k003 k001 k002 k001": "k[001-003]",
		"k9 k10 k12":          "k[9-10,12]",
		"k1 k02 k k03":        "k,k[1,02-03]",
		"a1-ib a2-ib b7":      "a[1-2]-ib,b7",
	} {
		if got := Compress(strings.Fields(names)); got != want {
			t.Errorf("Compress(%s) = %q, want %q", names, got, want)
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add("r[1-2]k[08-11,7],login k[99-100]x")
	f.Fuzz(func(t *testing.T, expr string) {
		names, err := Expand(expr)
		if err != nil {
			return
		}
		again, err := Expand(Compress(names))
		slices.Sort(names)
		slices.Sort(again)
		if err != nil || !slices.Equal(slices.Compact(names), again) {
			t.Errorf("%q came back as %q, %v", expr, Compress(names), err)
		}
	})
}

func BenchmarkRoundTrip100k(b *testing.B) {
	for b.Loop() {
		names, _ := Expand("n[000001-100000]")
		Compress(names)
	}
}
