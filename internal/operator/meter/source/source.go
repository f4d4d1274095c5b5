// Package source reads power meters over Modbus TCP, SNMP and Prometheus. Each of those can give a wrong number with no
// error, so each source refuses what it can tell is no reading. No error holds a secret.
package source

import (
	"context"
	"hash/fnv"

	"wattlease/internal/operator/meter"
)

// Source is one register, object or query. One goroutine at a time may use it.
type Source interface {
	// Read returns the present values. It connects if need be, and gives up at the context's deadline.
	Read(ctx context.Context) ([]meter.Value, error)
	Close()
	// String names it for an operator.
	String() string
}

// Same reports whether two sources read one register, object or query.
func Same(a, b Source) bool { return identity(a) == identity(b) }

// identity adds what a source's name leaves out, since it is rarely needed or is a secret.
func identity(s Source) [3]any {
	switch s := s.(type) {
	case *Modbus:
		return [...]any{s.String(), s.Unit, s.Input}
	case *SNMP:
		return [...]any{s.String(), s.Community, s.User}
	case *Prometheus:
		return [...]any{s.String(), s.batch.Authorization, nil}
	}
	return [...]any{s, nil, nil}
}

// Fingerprint tells one meter's sources from another's. It has no secret in it.
func Fingerprint(sources []Source) uint32 {
	hash := fnv.New32a()
	for _, s := range sources {
		_, _ = hash.Write([]byte(s.String()))
		if m, isModbus := s.(*Modbus); isModbus {
			_, _ = hash.Write([]byte{m.Unit})
		}
	}
	return hash.Sum32()
}
