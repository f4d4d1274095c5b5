package limit

import (
	"crypto/tls"
	"runtime"
	"time"
)

const (
	// An address may start handshakesPerCore a second for each of the server's cores, up to
	// handshakeCores. One that would have to wait longer than handshakeWait is refused, after
	// refusalWait, so that a caller that dials again at once costs little.
	handshakesPerCore, handshakeCores = 100, 8
	handshakeWait, refusalWait        = 100 * time.Millisecond, 200 * time.Millisecond
)

// Passes returns the account that a handshake's list of protocols names, if that account's
// handshakes go ahead of others. It proves nothing, so it must grant no other right.
type Passes func(protocols []string) (account string, found bool)

// handshakes paces the costly part of TLS. A token can be shown only after that, so without a
// pass an operator would queue behind every crowd that calls from the same login node.
type handshakes struct {
	passes               Passes // may be nil
	byAddress, byAccount *Budget
}

func newHandshakes(passes Passes) handshakes {
	perSecond := handshakesPerCore * min(runtime.GOMAXPROCS(0), handshakeCores)
	return handshakes{
		passes:    passes,
		byAddress: NewBudget(Rate{PerSecond: float64(perSecond), Burst: 200, Together: addressesTogether}),
		byAccount: NewBudget(Rate{PerSecond: 20, Burst: 50, Together: 10}),
	}
}

// admit returns once a handshake may go on. A pass that is used up counts as none, so
// somebody who has copied it can do no more than take away its advantage.
func (h handshakes) admit(hello *tls.ClientHelloInfo) error {
	if h.hasPass(hello) {
		return nil
	}
	c := hello.Conn.(*Conn)
	wait, allowed := h.byAddress.Take(c.Address, 1, handshakeWait)
	if !allowed {
		c.pause(refusalWait)
		return errTooFast
	}
	c.pause(wait)
	return nil
}

func (h handshakes) hasPass(hello *tls.ClientHelloInfo) bool {
	if h.passes == nil {
		return false
	}
	account, found := h.passes(hello.SupportedProtos)
	if !found {
		return false
	}
	_, taken := h.byAccount.Take(account, 1, 0)
	return taken
}
