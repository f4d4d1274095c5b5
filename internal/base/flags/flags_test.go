package flags

import (
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

func TestALengthMayBeInDays(t *testing.T) {
	for text, want := range map[string]time.Duration{"2d": 48 * time.Hour, "90min": 90 * time.Minute, "500ms": time.Second / 2, "-1s": -time.Second, "soon": 0, "5": 0} {
		var line struct {
			For time.Duration `default:"4h"`
			TTL *time.Duration
		}
		_, err := Parse(kong.Must(&line, Lengths), []string{"--for=" + text, "--ttl=" + text})
		if err != nil != (want == 0) || err == nil && (line.For != want || *line.TTL != want) {
			t.Errorf("%s gives %+v, %v", text, line, err)
		}
	}
}
