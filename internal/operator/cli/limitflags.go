package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

// limitFlags say how low a named limit is, and when.
type limitFlags struct {
	Power []string   `arg:"" optional:"" name:"limit" help:"The most that the machine and the other loads may draw together, with its unit. Leave it out with --less."`
	Less  string     `placeholder:"20%" help:"How far under the cap it is, such as 20% or 5MW. On a circuit, that is the circuit's own limit."`
	Of    string     `placeholder:"cap" help:"What --less is taken off: cap, draw (as it is now), or a baseline such as 22MW."`
	From  string     `placeholder:"TIME" help:"When it must be in force: +10m, 14:00 (today), 'tomorrow 14:00', '2027-01-06 14:00' or 2027-01-06T14:00+01:00."`
	Until string     `placeholder:"TIME" xor:"end" aliases:"to" help:"When it ends, its last day, or never. A bare time of day is the next after its start."`
	For   string     `placeholder:"4h" xor:"end" help:"How long it lasts: 90m, 4h or 2d."`
	Daily string     `placeholder:"22:00-06:00" help:"It is in effect only in these hours of each day."`
	Days  string     `placeholder:"mon-fri" help:"It repeats on these days: all day, or in the hours that --daily gives, or --from with --for or --until."`
	Zone  string     `placeholder:"Europe/Berlin" help:"The zone of its times. For a new limit, this machine's by default."`
	Ramp  power.Rate `placeholder:"RATE" help:"Approach and leave it at this rate, such as 1MW/min. It is still reached by its start."`
}

// terms reads the flags, as a change of the limit old. For a new limit, old is zero.
func (f *limitFlags) terms(old api.NamedLimit, now time.Time) (api.ChangeLimit, error) {
	change := api.ChangeLimit{Forever: f.Until == "never", LimitTerms: api.LimitTerms{Daily: f.Daily, Days: f.Days, Zone: f.Zone, RampWPerMin: int64(f.Ramp)}}
	r := &change.LimitTerms
	if err := cmp.Or(f.readPower(r), f.readLess(r), f.readOf(r), f.readLength(r, old), f.readZone(r)); err != nil {
		return change, err
	}
	location, err := calendar.Location(r.Zone)
	if err != nil {
		return change, err
	}
	now = now.In(location)
	if err = cmp.Or(f.checkZones(location), f.readTimes(r, old.From, now)); err != nil {
		return change, err
	}
	f.readHours(&change, old, now)
	if hours, err := calendar.ParseHours(cmp.Or(r.Daily, old.Daily)); err == nil && calendar.IsDay(f.Until) {
		r.Until = hours.EndOfNight(r.Until)
	}
	if f.From == "" && calendar.IsTimeOfDay(f.Until) && !r.Until.IsZero() && !r.Until.After(now) {
		return change, fmt.Errorf("%s has passed since limit %s began; to end it now, use `wattlease limit remove`, and for the next %[1]s, give its day too", f.Until, old.Name)
	}
	return change, nil
}

// buildsOn reports whether a change was worked out from the old limit's end or hours, and so is wrong once those have changed.
func (f *limitFlags) buildsOn(old api.NamedLimit, change api.ChangeLimit) bool {
	return f.lengthens(old) || change.Daily != f.Daily
}

func (f *limitFlags) readPower(r *api.LimitTerms) (err error) {
	if typed := strings.Join(f.Power, ""); strings.HasSuffix(typed, "%") {
		return fmt.Errorf("%.40q could be what is taken off or what is left; to take it off, write --less %.40s", typed, typed)
	} else if len(f.Power) > 0 {
		r.LimitW, err = parsePower(f.Power)
	}
	return err
}

func (f *limitFlags) readLess(r *api.LimitTerms) (err error) {
	number, isPercent := strings.CutSuffix(f.Less, "%")
	value, notNumber := strconv.ParseFloat(strings.TrimSpace(number), 64)
	switch {
	case f.Less == "":
	case !isPercent && notNumber != nil:
		r.LessW, err = parsePower([]string{f.Less})
	case isPercent && value > 0 && value < 100:
		r.LessPct = value
	default:
		err = fmt.Errorf("--less takes a share above 0%% and under 100%%, such as 20%% or 7.5%%, or power such as 5MW, not %.40q", f.Less)
	}
	return err
}

func (f *limitFlags) readOf(r *api.LimitTerms) (err error) {
	if f.Of == "" || f.Of == api.OfCap || f.Of == api.OfDraw {
		r.Of = f.Of
	} else if r.OfW, err = parsePower([]string{f.Of}); err != nil {
		return fmt.Errorf("--of takes cap, draw or a baseline, and %w", err)
	}
	return nil
}

// lengthens reports whether --for says how much longer a limit is to last.
func (f *limitFlags) lengthens(old api.NamedLimit) bool {
	return old.Name != "" && strings.HasPrefix(strings.TrimSpace(f.For), "+")
}

func (f *limitFlags) readLength(r *api.LimitTerms, old api.NamedLimit) error {
	if f.For == "" {
		return nil
	}
	length, err := calendar.ParseLength(f.For)
	movesHours := old.Daily != "" && f.Daily == "" && length < calendar.Day
	switch {
	case err != nil:
	case length == 0:
		err = errors.New("--for must be above zero")
	case !f.lengthens(old):
		r.ForS, err = wholeSeconds("--for", length)
	case old.Until.IsZero() || old.Daily+old.Days != "" && !movesHours:
		err = fmt.Errorf("limit %s has no one end for --for %s to move; give its end with --until", old.Name, f.For)
	case movesHours && fillsTheDay(old.Daily, length):
		err = fmt.Errorf("the hours %s of limit %s would last a day or more; a limit that always holds needs none", old.Daily, old.Name)
	default:
		r.Until = old.Until.Add(length)
	}
	return err
}

// needsZone reports whether the text of a flag means something else in each zone.
func needsZone(text string) bool {
	_, hasOffset := calendar.ParseWithOffset(text)
	return !hasOffset && text != "" && text[0] != '+' && text != "never" && !strings.EqualFold(text, "now")
}

func (f *limitFlags) timesTyped() []string { return []string{f.From, f.Until, f.Days, f.Daily} }

// readZone does without this machine's zone if no time depends on it.
func (f *limitFlags) readZone(r *api.LimitTerms) (err error) {
	if r.Zone == "" {
		r.Zone, err = calendar.LocalZone()
	}
	if !slices.ContainsFunc(f.timesTyped(), needsZone) {
		return nil
	}
	return err
}

// readTimes looks back for a bare end as far as it may have been meant: through today, and at least an hour.
func (f *limitFlags) readTimes(r *api.LimitTerms, start, now time.Time) (err error) {
	lately := now.Add(-max(time.Duration(calendar.SecondOfDay(now))*time.Second, time.Hour))
	if start.IsZero() {
		start = now
	} else if start.Before(lately) {
		start = lately
	}
	if f.From != "" {
		start, err = calendar.ParseStart(f.From, now)
		r.From = start
	}
	if err == nil && f.Until != "" && f.Until != "never" {
		r.Until, err = calendar.ParseEnd(f.Until, now, start)
	}
	return err
}

// checkZones refuses to guess whether a time with no offset is in this machine's zone, or in that of another flag's time.
func (f *limitFlags) checkZones(local *time.Location) error {
	var foreign, bare string
	for _, text := range f.timesTyped() {
		if t, hasOffset := calendar.ParseWithOffset(text); hasOffset && !calendar.SameOffset(t, local) {
			foreign = text
		} else if needsZone(text) {
			bare = text
		}
	}
	if f.Zone != "" || foreign == "" || bare == "" {
		return nil
	}
	return fmt.Errorf("%.40q could be in this machine's zone, %s, or in that of %.40q; say which with --zone, as in --zone America/New_York", bare, local, foreign)
}
