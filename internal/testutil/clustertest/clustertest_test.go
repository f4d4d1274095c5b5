package clustertest

import (
	"net"
	"testing"
)

func TestAPortThatIsInUseForUDPAloneIsNotClaimed(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "127.0.0.2"} {
		taken, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(host)})
		if err != nil {
			t.Fatal(err)
		}
		defer taken.Close()
		if claim(t, taken.LocalAddr().(*net.UDPAddr).Port) {
			t.Errorf("claimed the port of %v", taken.LocalAddr())
		}
	}
}
