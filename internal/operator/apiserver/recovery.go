package apiserver

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"net/http"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root"
	"wattlease/internal/root/state"
)

// This file decides who may act after a recovery, until the tokens are confirmed. The cluster file names one token, but
// may be older than its revocation. So that token works only if most roots vouch for it, or for a caller who can
// read the roots' keys. Such a caller could rewrite the log anyway, and so may also make a token without having one.
// With no backup, such a caller must do that, since `confirm` would otherwise make the old token the only admin.

const (
	createTokenPath = "/v1/tokens/create"
	vouchedPath     = "/roots/admin"

	recoverAdvice = "To make a new one, run `wattlease token create NAME --role admin --recover` on a root's machine"
)

// onTrust returns the value for overview.Stamp.
func onTrust(r *root.Root) uint64 {
	if s := r.State(); s.Doubts.Has(state.DoubtKeys) {
		for i, a := range r.Accounts() {
			if s.Accounts[i].InDoubt && !a.InDoubt {
				return a.Fingerprint()
			}
		}
	}
	return 0
}

func (s *server) hasRecoveryKey(r *http.Request) bool {
	return subtle.ConstantTimeCompare([]byte(r.Header.Get(api.HeaderRecoveryKey)), []byte(s.root.RecoveryKey())) == 1
}

// checkVouched needs a majority, since any fewer may all have been cut off when the token was revoked.
func (s *server) checkVouched(ctx context.Context, seen *overview.Stamp) error {
	ctx, cancel := context.WithTimeout(ctx, loopWait)
	defer cancel()
	roots := s.root.Roots().Addresses
	answers, asked := make(chan bool, len(roots)), 0
	for i, address := range roots {
		if address != "" {
			asked++
			go func() { answers <- s.vouchedAdmin(ctx, i+1) == seen.OnTrust }()
		}
	}
	vouching := 0
	for range asked {
		if <-answers {
			vouching++
		}
		if vouching > asked/2 {
			return nil
		}
	}
	advice := "Until `wattlease confirm` it works only with a cluster directory that has roots/tls.pem, as on a root's machine"
	if seen.CreatedAgain {
		advice = recoverAdvice
	}
	return problemf(api.CodeUnauthorized, "the roots were recovered, and only %d of %d can tell that this token was not revoked. %s", vouching, asked, advice)
}

// vouchedAdmin returns a root's VouchedAdmin, or 0 if it does not say.
func (s *server) vouchedAdmin(ctx context.Context, id int) (fingerprint uint64) {
	if id == s.root.Replicas().ID {
		return s.root.VouchedAdmin()
	}
	response, err := s.askRoot(ctx, s.root.Find(id).Endpoint, vouchedPath)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_ = json.NewDecoder(response.Body).Decode(&fingerprint) // a refusal is no number
	return fingerprint
}

// authenticateByKey admits a call that makes a token, and has none.
func (s *server) authenticateByKey(r *http.Request) (*caller, error) {
	if !s.hasRecoveryKey(r) {
		return nil, problemf(api.CodeUnauthorized, "this needs a token, in the header Authorization: Bearer TOKEN; `--recover` must be able to read roots/tls.pem")
	}
	seen, err := s.confirmed.get(r.Context(), func(*overview.Stamp) bool { return false })
	if err != nil {
		return nil, err
	}
	return &caller{Account: state.Account{Name: state.KeyHolder, Role: api.RoleAdmin}, seen: seen, tokenless: true}, checkRecovering(seen.Doubts)
}

func checkRecovering(doubts state.Doubts) error {
	if !doubts.Has(state.DoubtKeys) {
		return problemf(api.CodeUnauthorized, "this needs a token: `--recover` works only after a recovery, until `wattlease confirm`")
	}
	return nil
}

// token returns the value for state.Request.
func (c *caller) token() uint64 {
	if c.tokenless {
		return 0
	}
	return c.Fingerprint()
}
