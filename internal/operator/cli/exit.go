package cli

import (
	"errors"
	"os"
	"slices"

	"wattlease/internal/base/text"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

// The exit codes, which docs/reference/cli.md lists.
const (
	exitRefused     = 1
	exitBadInput    = 2
	exitNoAnswer    = 3 // nothing was changed
	exitUnknown     = 4 // the change may or may not be saved
	exitNotEnforced = 5 // saved, but the wait ended first
	exitDenied      = 6
	exitReplaced    = 7 // saved, but another change replaced it before it took effect
	exitForgotten   = 8 // saved, but its outcome is no longer kept
	exitUnfinished  = 9 // something was saved, and then the command failed
)

// exitError chooses the process's exit code. Its message may quote users' text.
type exitError struct {
	Code    int    `json:"exit_code"`
	Message string `json:"error"`
}

func (e *exitError) Error() string { return text.Printable(e.Message) }

// ExitCode returns the code.
func (e *exitError) ExitCode() int { return e.Code }

// Report gives an error its exit code and, if asked, prints it as JSON too.
func Report(err error, asJSON bool) error {
	if err == nil {
		return nil
	}
	failure := classify(err)
	failure = &exitError{failure.Code, cluster.HideTokens(failure.Message)}
	printedProgress := failure.Code == exitNotEnforced || failure.Code == exitReplaced || failure.Code == exitForgotten
	if asJSON && !printedProgress {
		_ = printJSON(os.Stdout, failure) // the failure itself matters more
	}
	return failure
}

// ReportAfter is Report for a command that has used a client. Once that has saved a
// change, or may have, no error gets a code or words which say that nothing changed.
func ReportAfter(c *client.Client, err error, asJSON bool) error {
	if err == nil || !slices.Contains([]int{exitRefused, exitBadInput, exitNoAnswer, exitDenied}, classify(err).Code) {
		return Report(err, asJSON)
	}
	cause := err.Error()
	if silence, ok := errors.AsType[*client.NoAnswerError](err); ok {
		cause = silence.Silence() + " (" + silence.Cause + ")"
	}
	switch saved, doubted := c.Changed(); {
	case saved:
		err = &exitError{exitUnfinished, "a change was saved, as `wattlease history` shows, but the command could not finish: " + cause}
	case doubted:
		err = &exitError{exitUnknown, "a change may or may not be saved, as `wattlease history` will show, and the command could not finish: " + cause}
	}
	return Report(err, asJSON)
}

// classify gives an error its exit code.
func classify(err error) *exitError {
	if coded, ok := errors.AsType[*exitError](err); ok {
		return coded
	}
	if unenforced, ok := errors.AsType[*client.UnenforcedError](err); ok {
		return &exitError{codeOf(unenforced.Progress), err.Error()}
	}
	if silence, ok := errors.AsType[*client.NoAnswerError](err); ok {
		if silence.MaybeSaved {
			return &exitError{exitUnknown, err.Error()}
		}
		return &exitError{exitNoAnswer, err.Error()}
	}
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		switch problem.Code {
		case api.CodeUnauthorized, api.CodeForbidden:
			return &exitError{exitDenied, err.Error()}
		case api.CodeRefused:
			return &exitError{exitRefused, "refused: " + err.Error()}
		case api.CodeNotFound:
			return &exitError{exitRefused, err.Error()}
		}
	}
	return &exitError{exitBadInput, err.Error()}
}

// codeOf is for a change that has not been enforced.
func codeOf(progress api.Progress) int {
	switch {
	case progress.Lost || progress.ReplacedBy != 0:
		return exitReplaced
	case progress.Forgotten:
		return exitForgotten
	}
	return exitNotEnforced
}
