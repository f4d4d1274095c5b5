package cli

import (
	"context"
	"strings"
	"time"

	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// noteUntested follows the word "enforced", and says for how many nodes no sensor vouches.
func noteUntested(ctx context.Context, c *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status, _ := c.Status(ctx) // the outcome stands either way
	if untested := describeUntested(status.Usage); untested != "" {
		notef("it is enforced on their devices' word for %s", untested)
	}
}

// describeUntested counts the nodes whose readings would be the same if their devices ignored their settings.
func describeUntested(u api.Usage) string {
	var kinds []string
	if silent := u.Nodes - u.Answering; silent > 0 {
		kinds = append(kinds, text.Count(silent, "node that does", "nodes that do")+" not answer")
	}
	if sated := u.Answering - u.Throttled; sated > 0 {
		kinds = append(kinds, text.Count(sated, "node that is", "nodes that are")+" not held back now")
	}
	return strings.Join(kinds, ", and ")
}
