package clustertest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
)

// FreeAddress returns one that stays free while its root is stopped. On the machine's own
// network, it holds the port on 127.0.0.1 and returns it on 127.0.0.2.
func FreeAddress(tb testing.TB) string {
	if network := networkOf(tb); network != nil {
		return network.FreeAddress().String()
	}
	for {
		port := 10_000 + rand.IntN(6000) // below those of labs and of the kernel
		if claim(tb, port) {
			return fmt.Sprint("127.0.0.2:", port)
		}
	}
}

// claim holds a port on 127.0.0.1, and reports whether it is free on 127.0.0.2 as well.
// A process that outlived its test may still have it there.
func claim(tb testing.TB, port int) bool {
	release, err := bind(fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return false
	}
	tb.Cleanup(release)
	return free(fmt.Sprint("127.0.0.2:", port))
}

func free(addr string) bool {
	// A child that another test forked just now would keep these sockets open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	release, err := bind(addr)
	if err == nil {
		release()
	}
	return err == nil
}

// bind takes an address for both TCP and UDP, as a root does.
func bind(addr string) (release func(), _ error) {
	stream, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	packets, err := net.ListenPacket("udp", addr)
	if err != nil {
		stream.Close()
		return nil, err
	}
	return func() { stream.Close(); packets.Close() }, nil
}
