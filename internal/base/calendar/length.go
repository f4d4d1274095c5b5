package calendar

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Day is the length of one in which summer time does not change.
const Day = day * time.Second

var (
	unitWord    = regexp.MustCompile(` *(?:(w)eek|(d)ay|(h)(?:ou)?r|(m)in(?:ute)?|(s)ec(?:ond)?)s? *`)
	leadingDays = regexp.MustCompile(`^(\d{1,4})([dw])(\d.*)?$`)
)

// ParseLength reads what time.ParseDuration does, and also 2d, 1w, 1d12h, 90min or '2 hours'. It is never negative.
func ParseLength(s string) (time.Duration, error) {
	short := unitWord.ReplaceAllString(strings.TrimPrefix(strings.TrimSpace(s), "+"), "$1$2$3$4$5")
	if parts := leadingDays.FindStringSubmatch(short); parts != nil {
		count, _ := strconv.Atoi(parts[1])
		short = fmt.Sprintf("%dh%s", count*map[string]int{"d": 24, "w": 7 * 24}[parts[2]], parts[3])
	}
	length, err := time.ParseDuration(short)
	if err != nil || length < 0 {
		return 0, fmt.Errorf("length %.40q is not understood: write it like 90m, 4h, 1h30m or 2d", s)
	}
	return length, nil
}
