package redfish

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/node/redfish/bmc"
	"wattlease/internal/node/redfish/mock"
)

// tree maps paths under the service root to their bodies. Collections are made from the paths, and ~ stands for the root.
type tree map[string]string

func (tr tree) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	path := strings.TrimSuffix(strings.TrimPrefix(r.URL.Path, "/redfish/v1"), "/")
	var members []map[string]string
	for p := range tr {
		if filepath.Dir(p) == path {
			members = append(members, map[string]string{"@odata.id": "/redfish/v1" + p})
		}
	}
	switch body, found := tr[path]; {
	case r.Method != http.MethodGet:
		w.WriteHeader(http.StatusMethodNotAllowed)
	case body == "broken":
		w.WriteHeader(http.StatusInternalServerError)
	case found:
		fmt.Fprint(w, strings.ReplaceAll(strings.ReplaceAll(body, "~", "/redfish/v1"), "@", `"@odata.id":`))
	case path == "" || members != nil:
		_ = json.NewEncoder(w).Encode(map[string]any{"Members": members})
	default:
		w.WriteHeader(http.StatusNotFound)
	}
}

// server returns a tree of one node, with more resources.
func server(id string, more ...string) tree {
	tr := tree{
		"/Systems/" + id: `{"SystemType":"Physical"}`,
		"/Chassis/" + id: strings.ReplaceAll(`{"ChassisType":"RackMount","Power":{@"~/Chassis/ID/Power"},"Controls":{@"~/Chassis/ID/Controls"}}`, "ID", id),
	}
	for i := 0; i < len(more); i += 2 {
		tr[more[i]] = more[i+1]
	}
	return tr
}

func oldPower(limit string) string {
	return `{"PowerControl":[{"PowerConsumedWatts":410.4,"PowerCapacityWatts":2000,"PowerLimit":{` + limit + `}}]}`
}

func partControl(context string, least, most int) string {
	return fmt.Sprintf(`{"ControlType":"Power","PhysicalContext":%q,"ControlMode":"Automatic","SetPoint":%d,"AllowableMin":%d,"AllowableMax":%[2]d,"Sensor":{"Reading":70}}`, context, most, least)
}

func TestCheckGivesATypeOrARemedy(t *testing.T) {
	const attributes = "/Managers/iDRAC.Embedded.1/Oem/Dell/DellAttributes/System.Embedded.1"
	dell := func(exception, setting string) tree {
		return server("System.Embedded.1", "/Chassis/System.Embedded.1/Power", oldPower(`"LimitInWatts":900,"LimitException":"`+exception+`"`),
			attributes, `{"Attributes":{"ServerPwr.1.PowerCapSetting":"`+setting+`","ServerPwr.1.PowerCapMinThres":700,"ServerPwr.1.PowerCapMaxThres":1300}}`)
	}
	blade := `{"ControlType":"Power","PhysicalContext":"Chassis","ControlMode":"Disabled","SetPoint":0,"SettingRangeMin":300,"SettingRangeMax":800,"ControlDelaySeconds":9,"Sensor":{"Reading":200}}`
	twoBlades := server("B0", "/Chassis/B0/Controls/Node", blade, "/Chassis/B0/Controls/Gpu", partControl("Accelerator", 100, 500), "/Systems/B1", `{}`)
	board := server("Host", "/Chassis/Host/Power", oldPower(`"LimitInWatts":500,"LimitException":"HardPowerOff"`), "/Systems/HGX_Board", `{}`,
		"/Chassis/HGX_All", `{"ChassisType":"Zone","Controls":{@"~/Chassis/HGX_All/Controls"}}`, "/Chassis/HGX_All/Controls/Total", partControl("GPUSubsystem", 800, 2800),
		"/Chassis/HGX_One", `{"ChassisType":"Module","Controls":{@"~/Chassis/HGX_One/Controls"}}`, "/Chassis/HGX_One/Controls/Own", partControl("GPU", 200, 700),
		"/Chassis/Cpu", `{"ChassisType":"Component","Controls":{@"~/Chassis/Cpu/Controls"}}`, "/Chassis/Cpu/Controls/TDPNonvolatile", partControl("CPU", 60, 250),
		"/Chassis/Cpu/Controls/TDPVolatile", partControl("CPU", 60, 250), "/Chassis/Cpu/Controls/EDPpVolatile", partControl("CPU", 60, 400))
	for _, c := range []struct {
		name   string
		tree   tree
		target Target
		want   string
	}{
		{"no lowest limit", server("1", "/Chassis/1/Power", oldPower(`"LimitInWatts":null`)), Target{}, "1kW-2kW 6s [Power]"},
		{"a range in the file", server("1", "/Chassis/1/Power", oldPower("")), Target{Min: 300, Max: 900}, "300W-900W"},
		{"an absurd min", server("1", "/Chassis/1/Power", oldPower("")), Target{Min: 1}, "can keep to 1W"},
		{"a min under the BMC's", twoBlades, Target{System: "B0", Min: 200}, "the BMC takes is 300W"},
		{"a slow correction", server("1", "/Chassis/1/Power", oldPower(`"CorrectionInMs":12500`)), Target{}, "13s"},
		{"no limit", server("1", "/Chassis/1/Power", `{"PowerControl":[{"PowerConsumedWatts":410}]}`), Target{}, "offers no power limit"},
		{"no reading", server("1", "/Chassis/1/Power", `{"PowerControl":[{"PowerCapacityWatts":900,"PowerLimit":{}}]}`), Target{}, "gives no reading"},
		{"no range", server("1", "/Chassis/1/Power", `{"PowerControl":[{"PowerConsumedWatts":410,"PowerLimit":{}}]}`), Target{}, "give max"},
		{"switches off", dell("HardPowerOff", "Enabled"), Target{}, "set that to NoAction"},
		{"not activated", dell("NoAction", "Disabled"), Target{}, "PowerCapSetting to Enabled"},
		{"activated", dell("LogEventOnly", "Enabled"), Target{}, "700W-1.3kW"},
		{"two nodes", twoBlades, Target{}, "systems: [B0, B1]"},
		{"one of two", twoBlades, Target{System: "B0"}, "300W-800W 9s [Node]"},
		{"another's limit", twoBlades, Target{System: "B1"}, "offers no power limit"},
		{"no such node", twoBlades, Target{System: "B2"}, "only B0, B1"},
		{"named limits", twoBlades, Target{System: "B0", Limits: []string{"/redfish/v1/Chassis/{system}/Controls/Gpu"}, Rest: 300}, "400W-800W 6s [Gpu]"},
		{"a limit of the processors", server("1", "/Chassis/1/Power", `{"PowerControl":[{"PhysicalContext":"CPUSubsystem","PowerCapacityWatts":900,"PowerLimit":{}}]}`), Target{}, "give rest"},
		{"a blade's enclosure", server("1", "/Chassis/1", `{"ChassisType":"Sled"}`, "/Chassis/All/Power", oldPower(""),
			"/Chassis/All", `{"ChassisType":"Enclosure","Power":{@"~/Chassis/All/Power"},"Links":{"ComputerSystems":[{@"~/Systems/1"}]}}`), Target{}, "offers no power limit"},
		{"only parts", board, Target{}, "give rest"},
		{"parts and the rest", board, Target{Rest: 1000}, "1.86kW-4.05kW 6s [TDPVolatile Total]"},
		{"a vendor's range", server("1", "/Chassis/1/Power", oldPower(""), "/Chassis/1/Controls/Own",
			`{"ControlType":"Power","AllowableMin":0,"AllowableMax":5000,"Sensor":{"Reading":"600"},"Oem":{"Lenovo":{"GuaranteedInWatts":900,"CapacityMaxAC":1400}}}`), Target{}, "900W-1.4kW 6s [Own]"},
		{"a resource that fails", server("1", "/Chassis/1/Power", oldPower(""), "/Chassis/1/Controls/Own", "broken"), Target{}, "answered 500"},
		{"not JSON", server("1", "/Chassis/1/Power", "<html>"), Target{}, "not a Redfish resource"},
		{"endless", server("1", "/Chassis/1/Power", strings.Repeat(" ", 2<<20)), Target{}, "too large"},
		{"a link elsewhere", server("1", "/Chassis/1", `{"ChassisType":"Blade","Power":{@".invalid/x"}}`), Target{}, "leads out of"},
	} {
		served := httptest.NewServer(c.tree)
		c.target.Access = bmc.Access{URL: served.URL, User: "u", PasswordFile: filepath.Join(t.TempDir(), "password")}
		must(0, os.WriteFile(c.target.Access.PasswordFile, []byte("p\n"), 0o600))
		f := Check(t.Context(), []*Target{&c.target}, "")[0]
		served.Close()
		var ids []string
		for _, l := range f.Limits {
			ids = append(ids, filepath.Base(l.Path))
		}
		got := f.Refusal
		if got == "" {
			got = fmt.Sprint(f.Sheet.Min, "-", f.Sheet.Max, " ", f.Sheet.Settle, " ", ids)
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

func TestACertificateMayHaveANegativeSerialNumber(t *testing.T) {
	served := httptest.NewUnstartedServer(server("1", "/Chassis/1/Power", oldPower("")))
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{SerialNumber: big.NewInt(0x7abc1234)}
	positive := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	negative := bytes.Replace(positive, []byte{0x7a, 0xbc, 0x12, 0x34}, []byte{0xfa, 0xbc, 0x12, 0x34}, 1)
	served.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{negative}, PrivateKey: key, Leaf: template}}}
	served.StartTLS()
	defer served.Close()
	unverified := must((&settings{Verify: new(false)}).trust(""))
	target := Target{Access: bmc.Access{URL: served.URL, User: "u", PasswordFile: filepath.Join(t.TempDir(), "password"), TLS: unverified}}
	must(0, os.WriteFile(target.Access.PasswordFile, []byte("p\n"), 0o600))
	if f := Check(t.Context(), []*Target{&target}, "")[0]; f.Refusal != "" {
		t.Error(f.Refusal)
	}
}

func (b *bench) check(timeIn string) Finding {
	return Check(b.Context(), must(b.file.Select([]string{"n1"})), timeIn)[0]
}

func TestCheckOnlyReadsAndLeavesNoSession(t *testing.T) {
	b := newBench(t)
	for range 10 { // more than the BMC has sessions
		b.expect(b.check("").Refusal == "" && b.truth(0).Writes == 0, "it failed, or wrote")
	}
}

func TestATimedWriteShowsLateObedienceAndIsUndone(t *testing.T) {
	b := newBench(t, func(c *mock.Config) { c.Settle = 5 * time.Second })
	b.setByHand("n1", 3000)
	f := b.check(b.file.State)
	b.expect(f.Refusal == "" && f.Timed.WriteMS+f.Timed.SettleMS >= 4999 && f.Sheet.Write+f.Sheet.Settle > 7*time.Second, fmt.Sprintf("it found %+v", f))
	b.expect(b.truth(0).Limit == 3000 && !HasWritten(b.file.State, "n1"), "the limit was not put back")

	must(0, b.hall.Apply(mock.Change{Nodes: []string{"n1"}, Demand: new(power.Watts(1300))}))
	b.expect(strings.Contains(b.check(b.file.State).Refusal, "run a steady load") && b.truth(0).Writes == 2, "an idle node was timed")
	b.start()
	b.expect(strings.Contains(b.check(b.file.State).Refusal, "serves it"), "a node was timed under its agent")
}
