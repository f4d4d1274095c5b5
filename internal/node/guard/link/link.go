// Package link is the Unix socket between an agent and its guard, and the agent's end of it.
//
// A connection is one agent's run on one guard's. The agent sends requests, and the guard sends its whole
// status whenever that changes. Each message is one packet of JSON, and may gain fields.
package link

import (
	"encoding/json"
	"fmt"
	"net"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/node/device"
)

// Network is the kind of socket, which keeps messages apart and tells each end when the other has gone.
const Network = "unixpacket"

// Socket is where the packaged guard listens.
const Socket = "/run/wattlease-guard/guard.sock"

// The bounds on a message, and on the texts in it. JSON can take six bytes for one of text.
const (
	maxMessage = 4096
	maxEnclave = 64
	maxFailure = 400
)

// Kind is what a request asks for.
type Kind string

// The kinds of request are the methods of device.Driver with those names.
const (
	Write  Kind = "write"
	Extend Kind = "extend"
)

// Request is a message from the agent.
type Request struct {
	Kind    Kind
	Serial  uint64
	Setting device.Setting
}

// Check returns why no agent can have sent the request, or nil. The guard's state machine checks the watts and the deadline.
func (r Request) Check() error {
	if r.Kind != Write && r.Kind != Extend {
		return fmt.Errorf("a request of the unknown kind %.20q", r.Kind)
	}
	if len(r.Setting.Enclave) > maxEnclave {
		return fmt.Errorf("an enclave's name of over %d bytes", maxEnclave)
	}
	return nil
}

// Status is a message from the guard. If the first has no hardware, the agent is refused and Failure says why.
type Status struct {
	Hardware datasheet.Hardware `json:",omitzero"` // only in the first
	Setting  device.Setting     // the last that has landed
	Serial   uint64             // of Setting
	Reading  device.Reading
	Handled  uint64 // how many of this connection's requests all the rest takes into account
	Failure  string // why the newest write has not landed, if it is known
}

// Failure returns an error as Status carries it.
func Failure(err error) string {
	if err == nil {
		return ""
	}
	text := err.Error()
	return text[:min(len(text), maxFailure)]
}

// Conn is either end of a connection. One goroutine may send while another receives.
type Conn struct {
	net.Conn
	buffer [maxMessage + 1]byte
}

// Send sends a message.
func (c *Conn) Send(message any) error {
	packet, err := json.Marshal(message)
	if err == nil {
		err = write(c.Conn, packet)
	}
	return err
}

// Receive waits for a message.
func (c *Conn) Receive(message any) error {
	n, err := read(c.Conn, c.buffer[:])
	if err != nil {
		return err
	}
	if n > maxMessage {
		return fmt.Errorf("a message of over %d bytes", maxMessage)
	}
	return json.Unmarshal(c.buffer[:n], message)
}
