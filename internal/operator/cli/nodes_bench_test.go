package cli

import (
	"fmt"
	"io"
	"testing"

	"wattlease/internal/operator/api"
)

func BenchmarkPrintingAHundredThousandNodes(b *testing.B) {
	nodes := make([]api.Node, 100_000)
	for i := range nodes {
		watts := int64(1200 + i%1900)
		nodes[i] = api.Node{
			Name: fmt.Sprintf("n%06d", i), Enclave: fmt.Sprintf("e%03d", i/500), Job: fmt.Sprint(i / 30), State: api.NodeOK,
			FloorW: 1200, SettingW: watts, DrawW: &watts, WantW: &watts, Hardware: api.Hardware{MinW: 1200, MaxW: 3100, Device: "inband"},
		}
	}
	for b.Loop() {
		p := newPrinter(io.Discard)
		printNodes(p, nodes)
		if err := p.flush(); err != nil {
			b.Fatal(err)
		}
	}
}
