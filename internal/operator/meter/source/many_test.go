package source_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gosnmp/gosnmp"

	"wattlease/internal/base/clock"
	"wattlease/internal/operator/meter/source"
)

// readAll reads the sources at once, and wants each to give its own number.
func readAll(t *testing.T, sources []source.Source, atOnce int) {
	t.Helper()
	var reading sync.WaitGroup
	for first := range atOnce {
		reading.Go(func() {
			for i := first; i < len(sources); i += atOnce {
				if values, err := sources[i].Read(t.Context()); err != nil || len(values) != 1 || values[0].Watts != float64(i) {
					t.Errorf("%v gives %v, %v", sources[i], values, err)
					return
				}
			}
		})
	}
	reading.Wait()
	sources[0].Close()
}

// servePrometheus answers each selector with all of some racks' series, whose samples are so many seconds old.
func servePrometheus(t *testing.T, racks, age int) (_ *source.Server, connections, queries *atomic.Int64) {
	const now = 1_000_000
	var series []any
	for rack := range racks {
		series = append(series, map[string]any{
			"metric": map[string]string{"__name__": "watts", "rack": fmt.Sprint("r.", rack)}, "values": [][]any{{now - age, fmt.Sprint(rack)}},
		})
	}
	connections, queries = new(atomic.Int64), new(atomic.Int64)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		data := map[string]any{"resultType": "scalar", "result": []any{now, "0"}}
		if queries.Add(1); r.FormValue("query") != "time()" {
			data = map[string]any{"resultType": "matrix", "result": series}
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": data})
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	return source.NewServer(server.URL, nil), connections, queries
}

func rackSource(server *source.Server, query string) source.Source {
	s := server.Source(query, source.Asking{Within: time.Minute, Fresh: time.Hour})
	s.Series, s.Scale = 1, 1
	return s
}

func TestManyCircuitsShareAFewQueriesAndConnections(t *testing.T) {
	const racks = 2000
	server, connections, queries := servePrometheus(t, racks, 1)
	var sources []source.Source
	for rack := range racks {
		written := []string{`watts{rack="r.%d"}`, `watts { rack = 'r.%d', }`, "{__name__=`watts`,rack=~`r\\.%d|none`}", `watts{rack=~"r[.]%d"}`}[rack%4]
		sources = append(sources, rackSource(server, fmt.Sprintf(written, rack)))
	}
	if readAll(t, sources, racks); connections.Load() > 8 || queries.Load() > 4 {
		t.Errorf("they took %d connections and %d queries", connections.Load(), queries.Load())
	}
}

// The reader then takes it for news only once it has moved, as it does not after the server's clock is set back.
func TestTheNewestSampleCountsThoughItIsDatedAhead(t *testing.T) {
	server, _, _ := servePrometheus(t, 1, -600)
	values, err := rackSource(server, "watts").Read(t.Context())
	if err != nil || values[0].Scrape.Stamp != 1_000_600_000 || values[0].Scrape.To > (clock.Uptime{}).Now() {
		t.Error(values, err)
	}
}

// serveAgent gives each object the last number of its OID, and notes the ports that ask.
func serveAgent(t *testing.T, ports *sync.Map) netip.AddrPort {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		for buffer := make([]byte, 1500); ; {
			n, from, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			ports.Store(from.Port(), true)
			packet, _ := new(gosnmp.GoSNMP).SnmpDecodePacket(buffer[:n])
			object := &packet.Variables[0]
			packet.PDUType, object.Type, object.Value = gosnmp.GetResponse, gosnmp.OctetString, object.Name[strings.LastIndex(object.Name, ".")+1:]
			answer, _ := packet.MarshalMsg()
			_, _ = socket.WriteToUDPAddrPort(answer, from)
		}
	}()
	return netip.MustParseAddrPort(socket.LocalAddr().String())
}

func TestManyObjectsShareAFewPorts(t *testing.T) {
	var ports sync.Map
	var sockets source.Sockets
	var sources []source.Source
	for range 100 {
		agent := serveAgent(t, &ports)
		for range 6 {
			oid := fmt.Sprint(".1.3.6.1.4.1.99.", len(sources))
			sources = append(sources, &source.SNMP{Sockets: &sockets, Host: agent.Addr().String(), Port: agent.Port(), OID: oid, Scale: 1, Community: "c"})
		}
	}
	readAll(t, sources, 30)
	used := 0
	for range ports.Range {
		used++
	}
	if used > 64 {
		t.Errorf("they took %d ports", used)
	}
}
