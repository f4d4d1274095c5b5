package apiserver

import (
	"net/http"
	"strconv"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/root/state"
)

// A raise stalls in the network, its command gives up, and the operator lowers the cap instead. The raise must not be saved
// when it arrives after all. Once a change is in the log it needs no deadline, as every later change comes after it.

// readTimes takes what a change's headers say of its age. It returns a Problem if the try was not sent just now.
func (c *caller) readTimes(header http.Header, kind state.Kind, now time.Time) *api.Problem {
	millis := func(name string) int64 {
		value, err := strconv.ParseInt(header.Get(name), 10, 64)
		if err != nil {
			return 0
		}
		return max(value, 0)
	}
	c.waited, c.deadline = millis(api.HeaderWaited), millis(api.HeaderDeadline)
	if kind == state.SetLoad {
		c.began = millis(api.HeaderBegan)
	}
	if sent := millis(api.HeaderSent); sent != 0 && max(sent-now.UnixMilli(), now.UnixMilli()-sent) > api.MaxTransit {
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
