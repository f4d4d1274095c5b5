package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"wattlease/internal/operator/api"
)

func TestALimitsTimesMeanWhatTheySay(t *testing.T) {
	at := func(day, hour int) time.Time { return time.Date(2027, time.January, day, hour, 0, 0, 0, time.UTC) }
	var none api.NamedLimit
	once := api.NamedLimit{Name: "dr", From: at(8, 14), Until: at(8, 16)}
	long := api.NamedLimit{Name: "dr", From: at(8, 9), Until: at(30, 9)}
	daily := api.NamedLimit{Name: "dr", From: at(11, 14), Until: at(11, 16), Daily: "14:00-16:00", Days: "mon-thu"}
	night := api.NamedLimit{Name: "dr", From: at(8, 0), Until: at(8, 13), Daily: "00:00-13:00"}
	allDay := api.NamedLimit{Name: "dr", From: at(4, 0), Until: at(9, 0), Days: "mon-fri"}
	for _, c := range []struct {
		old   api.NamedLimit
		flags limitFlags
		want  string
	}{
		{none, limitFlags{From: "+10m", For: "2h"}, "from:08T12:10,for_s:7200"},
		{none, limitFlags{From: "tomorrow", Until: "2027-01-20"}, "from:09T00:00,until:21T00:00"},
		{none, limitFlags{From: "+10m", For: "2h", Days: "mon-fri"}, "from:08T12:10,daily:12:10-14:10,days:mon-fri"},
		{none, limitFlags{From: "10pm", Until: "6:00", Days: "fri"}, "from:08T22:00,daily:22:00-06:00,days:fri"},
		{none, limitFlags{For: "13h", Days: "fri"}, "daily:12:00-01:00,days:fri"},
		{none, limitFlags{For: "2w", Days: "fri"}, "for_s:1209600,days:fri"},
		{none, limitFlags{Until: "tomorrow 06:00", Days: "fri"}, "until:09T06:00,days:fri"},
		{none, limitFlags{Until: "15:00", Daily: "08:00-18:00"}, "until:08T15:00,daily:08:00-18:00"},
		{once, limitFlags{Until: "19:30"}, "until:08T19:30"},
		{once, limitFlags{For: "+1h"}, "until:08T17:00"},
		{once, limitFlags{Days: "fri"}, "forever:true,daily:14:00-16:00,days:fri"},
		{once, limitFlags{Days: "fri", Until: "2027-01-29"}, "until:30T00:00,daily:14:00-16:00,days:fri"},
		{once, limitFlags{Days: "fri", From: "2027-01-15", Until: "2027-01-29"}, "from:15T00:00,until:30T00:00,days:fri"},
		{long, limitFlags{Days: "fri"}, "days:fri"},
		{long, limitFlags{Days: "fri", From: "13:00", For: "1h"}, "from:08T13:00,daily:13:00-14:00,days:fri"},
		{daily, limitFlags{Until: "19:30"}, "daily:14:00-19:30"},
		{daily, limitFlags{From: "13:00"}, "daily:13:00-16:00"},
		{daily, limitFlags{For: "3h"}, "daily:14:00-17:00"},
		{daily, limitFlags{For: "+30m"}, "daily:14:00-16:30"},
		{daily, limitFlags{Until: "2027-01-20 12:00"}, "until:20T12:00"},
		{daily, limitFlags{Days: "fri"}, "days:fri"},
		{allDay, limitFlags{Until: "19:30"}, "daily:00:00-19:30"},
		{allDay, limitFlags{For: "6h"}, "daily:00:00-06:00"},
		{allDay, limitFlags{From: "14:00"}, "daily:14:00-00:00"},
		{allDay, limitFlags{Until: "2027-01-20"}, "until:21T00:00"},
		{none, limitFlags{From: "14:00", Days: "fri"}, "from:08T14:00,daily:14:00-00:00,days:fri"},
		{none, limitFlags{From: "00:00", Days: "fri"}, "from:08T00:00,days:fri"},
		{none, limitFlags{Until: "11:00", Days: "fri"}, "daily:00:00-11:00,days:fri"},
		{none, limitFlags{Until: "11:00"}, "until:09T11:00"},
		{none, limitFlags{Until: "2027-01-20", Daily: "22:00-06:00"}, "until:21T06:00,daily:22:00-06:00"},
		{api.NamedLimit{Name: "dr", From: at(8, 22), Daily: "22:00-06:00"}, limitFlags{Until: "today"}, "until:09T06:00"},
		{api.NamedLimit{Name: "dr", From: at(2, 9)}, limitFlags{Until: "19:30"}, "until:08T19:30"},
		{api.NamedLimit{Name: "dr", From: at(2, 9)}, limitFlags{Until: "00:00"}, "until:09T00:00"},
		{api.NamedLimit{Name: "dr", From: at(9, 14)}, limitFlags{Until: "18:00", Days: "sat"}, "daily:14:00-18:00,days:sat"},
		{long, limitFlags{Until: "06:00"}, "until:09T06:00"},
		{long, limitFlags{Until: "11:59"}, "11:59 has passed since limit dr began; to end it now, use `wattlease limit remove`, and for the next 11:59, give its day too"},
		{allDay, limitFlags{Days: "sat", Until: "19:30"}, "daily:00:00-19:30,days:sat"},
		{api.NamedLimit{Name: "dr", From: at(8, 11), Until: at(9, 0), Days: "fri"}, limitFlags{Days: "sat", Until: "19:30"}, "daily:00:00-19:30,days:sat"},
		{night, limitFlags{From: "23:00"}, "daily:23:00-13:00"},
		{night, limitFlags{For: " +10h"}, "daily:00:00-23:00"},
		{night, limitFlags{For: "+12h"}, "the hours 00:00-13:00 of limit dr would last a day or more; a limit that always holds needs none"},
		{daily, limitFlags{For: "+2d"}, "limit dr has no one end for --for +2d to move; give its end with --until"},
		{allDay, limitFlags{For: "+1h"}, "limit dr has no one end for --for +1h to move; give its end with --until"},
	} {
		c.flags.Zone = "UTC"
		r, err := c.flags.terms(c.old, at(8, 12))
		sent, _ := json.Marshal(r)
		got := strings.NewReplacer(`{"name":"",`, "", `,"zone":"UTC"}`, "", `"`, "", "2027-01-", "", ":00Z", "").Replace(string(sent))
		if err != nil {
			got = err.Error()
		}
		if got != c.want {
			t.Errorf("%+v: got %s, want %s", c.flags, got, c.want)
		}
	}
}

func TestAChangeThatBuildsOnTheOldLimitIsKnown(t *testing.T) {
	now := time.Date(2027, time.January, 8, 12, 0, 0, 0, time.UTC)
	for _, c := range []struct {
		daily string
		flags limitFlags
		want  bool
	}{
		{"", limitFlags{For: "+1h"}, true}, {"", limitFlags{For: "3h"}, false},
		{"12:00-13:00", limitFlags{Until: "19:00"}, true}, {"12:00-13:00", limitFlags{Daily: "12:00-19:00"}, false},
	} {
		old := api.NamedLimit{Name: "dr", From: now, Until: now.Add(time.Hour), Daily: c.daily}
		c.flags.Zone = "UTC"
		if change, err := c.flags.terms(old, now); err != nil || c.flags.buildsOn(old, change) != c.want {
			t.Errorf("%+v: got %t, %v", c.flags, !c.want, err)
		}
	}
}
