package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"syscall"

	"wattlease/internal/operator/api"
)

// Outcome is what became of a change.
type Outcome string

// The outcomes.
const (
	OK      Outcome = "ok"      // saved
	Refused Outcome = "refused" // not saved, and it never will be
	Unknown Outcome = "unknown" // no leader gave a final answer
)

// OutcomeOf classifies the error that a change returned.
func OutcomeOf(err error) Outcome {
	if err == nil {
		return OK
	}
	if _, ok := errors.AsType[*api.Problem](err); ok {
		return Refused
	}
	return Unknown
}

// NoAnswerError says that no leader gave a final answer.
type NoAnswerError struct {
	MaybeSaved bool   // a try of a change may have reached a leader
	Cause      string // of the most telling failure; text, so that it cannot pass for a refusal
	Leader     int    // the id of the root that was known to lead all the same, or 0
}

// Silence says who did not answer.
func (e *NoAnswerError) Silence() string {
	if e.Leader != 0 {
		return fmt.Sprintf("root %d leads, but did not finish its answer in time", e.Leader)
	}
	return "no leading root answered"
}

func (e *NoAnswerError) Error() string {
	if e.MaybeSaved {
		return fmt.Sprintf("the change may or may not be saved; `wattlease history` will show (%s)", e.Cause)
	}
	if e.Leader != 0 {
		return fmt.Sprintf("%s, and nothing was changed (%s)", e.Silence(), e.Cause)
	}
	return fmt.Sprintf("%s, and nothing was changed; try `wattlease root list` (%s)", e.Silence(), e.Cause)
}

// UnenforcedError says that a change is saved, but had not been enforced when the wait for it ended.
type UnenforcedError struct{ Progress api.Progress }

func (e *UnenforcedError) Error() string {
	switch p := e.Progress; {
	case p.Lost:
		return fmt.Sprintf("lost: the roots were recovered at revision %d without it; check `wattlease status`, and make the change again", p.ReplacedBy)
	case p.Missed:
		return "missed: the limit ended before it was met; `wattlease limit show` says by how much"
	case p.ReplacedBy != 0:
		return fmt.Sprintf("replaced by revision %d before it took effect; `wattlease history` shows who changed what", p.ReplacedBy)
	case p.Forgotten:
		return "saved, but whether it was enforced or replaced is no longer kept; `wattlease status` shows what holds now"
	}
	return "saved, but not enforced yet. It goes on without this command; `wattlease status` shows what it waits for"
}

// Untrusted is the note on a root that runs, but not as one of this cluster's.
const Untrusted = "it answers, but this ca.pem did not sign its certificate: copy ca.pem from the cluster directory that it runs with"

// describeSilence says in a few words why a root gave no answer.
func describeSilence(err error) string {
	if untrusted(err) {
		return Untrusted
	}
	if lookup, ok := errors.AsType[*net.DNSError](err); ok {
		return "its name cannot be looked up: " + lookup.Err
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		return "nothing listens there"
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return "it does not answer"
	}
	return err.Error()
}

func untrusted(err error) bool {
	_, unknown := errors.AsType[*tls.CertificateVerificationError](err)
	return unknown
}

// unknownToRoot matches how a root refuses a field, a parameter or a call that it has never heard of.
var unknownToRoot = regexp.MustCompile(`^([^"]*; )?[^" ]+: (unexpected property|unknown query parameter)|^there is no (GET|POST) /[^;]*`)

// fromOlderRoot rewords such a refusal. A Client sends only what its own version knows, so the root's is older.
func fromOlderRoot(p *api.Problem) *api.Problem {
	unknown := unknownToRoot.FindString(p.Message)
	if unknown == "" {
		return p
	}
	return &api.Problem{
		Status: http.StatusConflict, Code: api.CodeRefused, Cause: "upgrade_unfinished",
		Message: fmt.Sprintf("the upgrade is not finished: this needs the roots to run the new version, and the leader is older (%s)", unknown),
	}
}
