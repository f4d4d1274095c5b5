package datagram

import (
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkFloor is what the kernel alone charges a manager for a datagram to and from each of its nodes. Nobody is woken.
func BenchmarkFloor(b *testing.B) {
	const batches = 60
	open := func(ip netip.Addr, buffer int) socket {
		s, err := listen(netip.AddrPortFrom(ip, 0), buffer, false)
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = unix.Close(s.fd) })
		return s
	}
	manager, nodes := open(loopback.Addr(), LargeBuffer), make([]socket, batches*batchSize)
	for i := range nodes {
		nodes[i] = open(netip.AddrFrom4([4]byte{127, 1, byte(i >> 7), byte(1 + i&127)}), 0)
	}
	out, in := newBatch(), newBatch()
	for i := range out.vectors {
		out.vectors[i].SetLen(140)
	}
	var sending, receiving time.Duration
	var received int
	for b.Loop() {
		began := time.Now()
		for i, node := range nodes {
			if out.peers[i%batchSize].set(node.addr); i%batchSize == batchSize-1 {
				_, _ = out.send(manager.fd, 0, batchSize) // what fails is not received
			}
		}
		sending += time.Since(began)
		out.peers[0].set(manager.addr)
		for _, node := range nodes {
			_, _ = out.send(node.fd, 0, in.receive(node.fd, 0))
		}
		began = time.Now()
		for range batches {
			received += in.receive(manager.fd, 0)
		}
		receiving += time.Since(began)
	}
	b.ReportMetric(float64(sending)/float64(b.N*len(nodes)), "ns/sent")
	b.ReportMetric(float64(receiving)/float64(received), "ns/received")
}
