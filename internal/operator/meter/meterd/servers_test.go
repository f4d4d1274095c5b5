package meterd

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/installed"
	"wattlease/internal/testutil/netns"
	"wattlease/internal/testutil/poll"
)

// These tests read other people's servers. Each has a network namespace to itself, so its ports are free.

func serve(t *testing.T, env []string, program string, args ...string) (stop func()) {
	t.Helper()
	command := exec.Command(program, args...)
	command.Env, command.SysProcAttr = append(os.Environ(), env...), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	stop = sync.OnceFunc(func() { _, _ = command.Process.Kill(), command.Wait() })
	t.Cleanup(stop)
	return stop
}

// sourcesIn loads a meter that has those sources.
func sourcesIn(t *testing.T, dir, sources string) *File {
	t.Helper()
	file, err := Load(write(t, dir, FileName, "meters:\n- {name: m, includes_nodes: false, other_most: 9GW, other_rise: 1kW, "+sources+"}"))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// expect waits until a check of the sources gives those watts, or a problem that has those words.
func expect(t *testing.T, file *File, wanted string) {
	t.Helper()
	var got string
	for end := time.Now().Add(poll.Patience); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		c := Check(t.Context(), file, func() api.Draw { return api.Draw{FeedW: 24e6} })[0]
		if got = c.Problem; got == "" {
			got = "reads " + c.Reading.String() + "."
		}
		if strings.Contains(got, "s3cret") {
			t.Fatalf("a secret is shown: %s", got)
		}
		if strings.Contains(got, wanted) {
			return
		}
	}
	t.Errorf("%v: %s; want %s", file.Meters[0].Sources, got, wanted)
}

func TestAServerOnLibmodbus(t *testing.T) {
	gcc := installed.Program(t, "gcc")
	if _, err := os.Stat("/usr/include/modbus/modbus.h"); err != nil && os.Getenv("CI") == "" {
		t.Skip("libmodbus-dev is not installed")
	}
	netns.Run(t, func() {
		dir := t.TempDir()
		program := filepath.Join(dir, "meter")
		if out, err := exec.Command(gcc, "-o", program, "testdata/modbus.c", "-lmodbus").CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		args := strings.Fields("1502 3059=0x449a 3060=0x5000 10=0x5000 11=0x449a 20=1 21=0x86a0 30=0xfc18 40=0xffff 41=0xffff 50=0x4093 51=0x4a00 60=0x8000")
		stop := serve(t, nil, program, args...)
		at := func(rest string) string { return `{address: "127.0.0.1:1502", ` + rest + "}" }
		for _, c := range [][2]string{
			{"register: 3059, type: float32, scale: 1kW", "reads 1.2345MW."},
			{"register: 10, type: float32, words: low_first, scale: kW", "reads 1.2345MW."},
			{"register: 50, type: float64, scale: 1kW", "reads 1.2345MW."},
			{"register: 0x14, type: uint32, scale: 0.1W", "reads 10kW."},
			{"register: 20, table: input, type: uint16, scale: 1kW", "reads 2kW."},
			{"register: 30, type: int16, scale: -10W", "reads 10kW."},
			{"register: 30, type: int16, scale: 10W", "below zero"},
			{"register: 3060, type: float32, scale: 1kW", "the feed cannot deliver"},
			{"register: 3058, type: float32, scale: 1kW", "check the register"},
			{"register: 3059, type: float32, words: low_first, scale: 1kW", "the feed cannot deliver"},
			{"register: 40, type: float32, scale: 1W", "no number"},
			{"register: 40, type: uint16, scale: 1W", "stands for no reading"},
			{"register: 60, type: int32, scale: -1W", "stands for no reading"},
			{"register: 9000, type: float32, scale: 1W", "no such register"},
		} {
			expect(t, sourcesIn(t, dir, "modbus: "+at(c[0])), c[1])
		}
		// The server would leave a second connection waiting.
		both := sourcesIn(t, dir, "modbus: ["+at("register: 3059, type: float32, scale: 1kW")+", "+at("register: 20, type: uint32, scale: 1W")+"]")
		expect(t, both, "reads 1.3345MW.")
		if _, err := both.Meters[0].Sources.Read(t.Context()); err != nil {
			t.Fatal(err)
		}
		stop()
		if _, err := both.Meters[0].Sources.Read(t.Context()); err == nil {
			t.Error("a dead server was read")
		}
		serve(t, nil, program, args...)
		expect(t, both, "reads 1.3345MW.")
	})
}

const snmpdConf = `rocommunity s3cret-c 127.0.0.1
createUser both SHA-256 s3cret-auth AES s3cret-privacy
createUser signed SHA s3cret-auth
rouser both priv
rouser signed auth
override .1.3.6.1.4.1.99.1 integer 1234
override .1.3.6.1.4.1.99.2 uinteger 77
override .1.3.6.1.4.1.99.3 octet_str "12.5"
override .1.3.6.1.4.1.99.4 counter 5
override .1.3.6.1.4.1.99.5 integer -1
override .1.3.6.1.4.1.99.6 octet_str "12 kW"
`

func TestDebiansSNMPAgent(t *testing.T) {
	t.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin")
	snmpd := installed.Program(t, "snmpd")
	netns.Run(t, func() {
		dir := t.TempDir()
		start := func() (stop func()) {
			return serve(t, []string{"SNMP_PERSISTENT_DIR=" + t.TempDir(), "MIBS="}, snmpd, "-f", "-C", "-c", write(t, dir, "snmpd.conf", snmpdConf), "-I", "-smux", "udp:127.0.0.1:1161")
		}
		stop := start()
		for _, name := range []string{"c", "auth", "privacy", "wrong"} {
			write(t, dir, name, "s3cret-"+name+"\n")
		}
		agent := func(object int, access string) *File {
			return sourcesIn(t, dir, fmt.Sprintf(`snmp: {address: "127.0.0.1:1161", oid: 1.3.6.1.4.1.99.%d, scale: 10W, %s}`, object, access))
		}
		const v3 = "user: both, auth: sha256, auth_secret_file: auth, privacy: aes, privacy_secret_file: privacy"
		for i, wanted := range []string{"reads 12.34kW.", "reads 770W.", "reads 125W.", "a counter", "below zero", "no bare number", "no such object"} {
			expect(t, agent(i+1, "community_file: c"), wanted)
			expect(t, agent(i+1, v3), wanted)
		}
		expect(t, agent(1, "user: signed, auth: sha, auth_secret_file: auth"), "reads 12.34kW.")
		expect(t, agent(1, "community_file: wrong"), "no answer")
		expect(t, agent(1, "user: signed, auth: sha, auth_secret_file: wrong"), "snmp 127.0.0.1:1161")
		expect(t, agent(1, "user: both, auth: sha256, auth_secret_file: auth"), "the agent refused")

		kept := agent(1, v3).Meters[0].Sources
		defer kept.Close()
		if _, err := kept.Read(t.Context()); err != nil {
			t.Fatal(err)
		}
		stop()
		start() // with another engine id
		if !poll.Until(func() bool { _, err := kept.Read(t.Context()); return err == nil }) {
			t.Error("an agent that has restarted is not read again")
		}
	})
}

const prometheusConf = `scrape_configs:
- {job_name: meters, scrape_interval: 1s, static_configs: [{targets: ["127.0.0.1:9100"]}]}
`

func TestARealPrometheus(t *testing.T) {
	prometheus := installed.Program(t, "prometheus")
	netns.Run(t, func() {
		dir, stuck := t.TempDir(), time.Now().Add(-15*time.Second).UnixMilli()
		listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:9100")
		if err != nil {
			t.Fatal(err)
		}
		exporter := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, "power_kw{feed=\"a\"} 1200.5\npower_kw{feed=\"b\"} 800\nbroken_kw NaN\nstuck_kw 7 %d\n", stuck)
		})}
		go func() { _ = exporter.Serve(listener) }()
		defer exporter.Close()
		serve(t, nil, prometheus, "--config.file", write(t, dir, "prometheus.yml", prometheusConf), "--storage.tsdb.path", dir+"/data", "--web.listen-address", "127.0.0.1:9090")
		server := func(rest string) *File {
			return sourcesIn(t, dir, `prometheus: {url: "http://127.0.0.1:9090", scale: 1kW, `+rest+"}")
		}
		for _, c := range [][2]string{
			{`query: 'power_kw{feed="a"}'`, "reads 1.2005MW."},
			{"query: stuck_kw", "old"}, // an instant query would give 7
			{"query: power_kw, series: 2", "reads 2.0005MW."},
			{"query: power_kw", "2 series have a sample"},
			{"query: power_kw, series: 3", "2 series have a sample"},
			{"query: missing_kw", "0 series have a sample"},
			{"query: sum(stuck_kw)", "plain selector"},
			{"query: 0 * stuck_kw + power_kw", "plain selector"},
			{"query: broken_kw", "no number"},
		} {
			expect(t, server(c[0]), c[1])
		}
		at := func(query, scale string) string {
			return fmt.Sprintf(`{url: "http://127.0.0.1:9090", query: '%s', scale: %s}`, query, scale)
		}
		merged := []string{at(`power_kw{feed="a",job!="x"}`, "2W"), at(`power_kw{feed=~"b|c",job!="x"}`, "1kW")}
		expect(t, sourcesIn(t, dir, "prometheus: ["+strings.Join(merged, ", ")+"]"), "reads 802.401kW.")
	})
}
