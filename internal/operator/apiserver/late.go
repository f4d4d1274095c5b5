package apiserver

import (
	"cmp"
	"math"
	"net/http"
	"strconv"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// A raise stalls in the network, its command gives up, and the operator lowers the cap instead. The raise must not be saved
// when it arrives after all. Once a change is in the log it needs no deadline, as every later change comes after it.

// largestTimedBody leaves out the bodies that may take long to send and to parse on a sound link.
const largestTimedBody = 64 << 10

// readTimes takes what a change's headers say of its age. It returns a Problem if the try was not sent just now.
func (c *caller) readTimes(r *http.Request, kind state.Kind, now time.Time) *api.Problem {
	var invalid *api.Problem
	millis := func(name string) int64 {
		value, err := strconv.ParseFloat(cmp.Or(r.Header.Get(name), "0"), 64)
		if err != nil || math.IsNaN(value) {
			invalid = problemf(api.CodeInvalid, "the header %s must be a number of milliseconds", name)
			return 0
		}
		return int64(min(max(value, 0), 1<<53))
	}
	c.waited, c.deadline = millis(api.HeaderWaited), millis(api.HeaderDeadline)
	if kind == state.SetLoad {
		c.began = millis(api.HeaderBegan)
	}
	c.sent = millis(api.HeaderSent)
	problem := cmp.Or(invalid, c.checkTransit(now))
	if r.ContentLength > largestTimedBody {
		c.sent = 0
	}
	return problem
}

// checkTransit comes after the headers, and again after the body, since a link may stall between the two.
func (c *caller) checkTransit(now time.Time) *api.Problem {
	if c.sent != 0 && max(c.sent-now.UnixMilli(), now.UnixMilli()-c.sent) > api.MaxTransit {
		return lateProblem(now)
	}
	return nil
}

// checkDeadline comes just before a change is proposed.
func (c *caller) checkDeadline(now time.Time) error {
	if c.deadline != 0 && now.UnixMilli() > c.deadline {
		return lateProblem(now)
	}
	return nil
}

func lateProblem(now time.Time) *api.Problem {
	problem := problemf(api.CodeLate, "this try was held up on its way, or its sender's clock is wrong; try again if the change is still wanted")
	problem.NowMS = now.UnixMilli()
	return problem
}
