package hardware

import (
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
)

const writerDir = "HARDWARE_TEST_WRITER_DIR"

var writerNodes = []string{"a", "b", "c"}

// telltale is a setting whose every field follows from its serial, so that a torn one shows.
func telltale(serial uint64) device.Setting {
	floor := power.Watts(1200 + serial%1000)
	return device.Setting{Cap: floor + 500, Floor: floor, Enclave: strconv.FormatUint(serial, 10), Manager: uint32(serial)}
}

func TestMain(m *testing.M) {
	if dir := os.Getenv(writerDir); dir != "" {
		writeUntilKilled(dir)
	}
	m.Run()
}

func writeUntilKilled(dir string) {
	r, err := Open(testConfig(dir, writerNodes...))
	for err == nil {
		for _, d := range r.devices {
			_, _ = d.Write(telltale(d.registers.issued + 1))
		}
		_, err = r.Advance(func(int, device.Change) {})
	}
	panic(err)
}

func TestSignalsAtAnyInstructionTearNothing(t *testing.T) {
	config := testConfig(t.TempDir(), writerNodes...)
	r, d := open(t, config)
	last := land(t, d, telltale(1))
	r.Close()
	for range 40 {
		_ = os.Remove(settingsPath(config))
		writer := exec.Command(os.Args[0])
		writer.Env, writer.Stderr = append(os.Environ(), writerDir+"="+config.Dir), os.Stderr
		writer.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := writer.Start(); err != nil {
			t.Fatal(err)
		}
		watch := func() {
			s := inspect(t, config.Dir, "a")
			if want := telltale(s.Serial); s.Serial < last || s.Cap != want.Cap || s.Floor != want.Floor || s.Enclave != want.Enclave || s.Manager != want.Manager {
				t.Fatalf("after serial %d: %+v", last, s)
			}
			last = s.Serial
		}
		for from, began := last, time.Now(); last < from+50; watch() {
			if time.Since(began) > time.Minute {
				t.Fatal("the writer does not write")
			}
		}
		_ = writer.Process.Signal(syscall.SIGSTOP)
		watch()
		_ = writer.Process.Kill()
		_ = writer.Wait()

		r, _ := open(t, config)
		recorded := map[string]uint32{}
		for _, row := range rows(t, config) {
			recorded[row.Node] = row.Manager
		}
		for _, d := range r.devices {
			if s, serial := d.Read(); s != telltale(serial) || recorded[d.node.Name] != uint32(serial) {
				t.Fatalf("%s holds %+v, but its last row is write %d", d.node.Name, s, recorded[d.node.Name])
			}
		}
		r.Close()
		watch()
	}
}

func TestAfterATornBatchExactlyTheWholeRowsHaveLanded(t *testing.T) {
	config := testConfig(t.TempDir(), "a", "b")
	r, _ := open(t, config)
	for _, d := range r.devices {
		_, _ = d.Write(lease(d, 2000, time.Hour))
	}
	advance(t, r)
	for _, d := range r.devices { // back to the instant of dying inside write(2)
		d.registers.flips.Add(^uint64(0))
	}
	if err := os.Truncate(settingsPath(config), r.log.size-1); err != nil {
		t.Fatal(err)
	}
	r.Close()
	for range 2 { // the second time, the file has grown past where b's row would have ended
		r, a := open(t, config)
		if a, b := inspect(t, config.Dir, "a"), inspect(t, config.Dir, "b"); a.Setting != 2000 || b.Setting != lowest {
			t.Fatalf("%+v, %+v", a, b)
		}
		land(t, a, lease(a, 2000, time.Hour))
		r.Close()
	}
	if n := len(rows(t, config)); n != 3 {
		t.Errorf("%d rows", n)
	}
}

func TestAKeptSettingOutlastsRestarts(t *testing.T) {
	config := testConfig(t.TempDir(), "a")
	r, d := open(t, config)
	kept := lease(d, 2000, time.Hour)
	kept.Until = clock.Never
	land(t, d, kept)
	for _, rowEnd := range []int64{0, -1} { // an agent of 0.5.0 leaves the second
		d.registers.inForce().rowEnd.Store(rowEnd)
		r.Close()
		r, d = open(t, config)
		if got := inspect(t, config.Dir, "a").Setting; got != 2000 {
			t.Fatalf("with a rowEnd of %d the setting is %v", rowEnd, got)
		}
	}
}
