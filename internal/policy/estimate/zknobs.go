package estimate

import (
	"os"
	"strconv"
	"strings"
)

var offs = func() (o [16]bool) {
	for _, f := range strings.Fields(os.Getenv("OFF")) {
		i, _ := strconv.Atoi(f)
		o[i] = true
	}
	return
}()

func on(i int) bool { return !offs[i] }

var tunes = func() (o [16]*float32) {
	for _, f := range strings.Fields(os.Getenv("TUNE")) {
		a, b, _ := strings.Cut(f, "=")
		i, _ := strconv.Atoi(a)
		v, _ := strconv.ParseFloat(b, 32)
		o[i] = new(float32(v))
	}
	return
}()

func tune(i int, d float32) float32 {
	if tunes[i] != nil {
		return *tunes[i]
	}
	return d
}
