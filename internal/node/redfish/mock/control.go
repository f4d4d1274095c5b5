package mock

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"
)

// A running hall is changed and read through a socket in its directory. Each connection takes one Change, and gives one reply.

func socketIn(dir string) string { return filepath.Join(dir, "mock.sock") }

type reply struct {
	States []State
	Error  string
}

// Control serves the socket until that is closed.
func (h *Hall) Control() (io.Closer, error) {
	_ = os.Remove(socketIn(h.config.Dir)) // It is a killed hall's, if it is there.
	listener, err := net.Listen("unix", socketIn(h.config.Dir))
	if err != nil {
		return nil, fmt.Errorf("%w; a socket's path has at most 107 bytes", err)
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go h.answer(conn)
		}
	}()
	return listener, nil
}

func (h *Hall) answer(conn net.Conn) {
	defer conn.Close()
	var change Change
	var r reply
	err := json.NewDecoder(conn).Decode(&change)
	if err == nil {
		err = h.Apply(change)
	}
	if r.States = h.States(); err != nil {
		r.Error = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(r) // it fails only if the client has gone
}

// Ask makes a change to the hall that runs in a directory, and returns all its nodes' states.
func Ask(dir string, change Change) ([]State, error) {
	conn, err := net.Dial("unix", socketIn(dir))
	if err != nil {
		return nil, fmt.Errorf("no mock runs in %s: %w; give the --dir that `wattlease device mock` was started with", dir, err)
	}
	defer conn.Close()
	var r reply
	err = errors.Join(conn.SetDeadline(time.Now().Add(time.Minute)), json.NewEncoder(conn).Encode(change), json.NewDecoder(conn).Decode(&r))
	if err == nil && r.Error != "" {
		err = errors.New(r.Error)
	}
	return r.States, err
}
