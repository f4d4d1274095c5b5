package device

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// balky is a driver whose writes each wait to be told what to do.
type balky struct {
	outcomes chan outcome

	mu       sync.Mutex
	held     write
	badReads int
	failures int
}

type outcome struct {
	lands bool
	err   error
}

func (b *balky) Describe() datasheet.Hardware {
	return datasheet.Hardware{ID: 1, Sheet: datasheet.Sheet{Range: datasheet.Range{Min: 100, Max: 900}, Device: datasheet.Ideal}}
}

func (b *balky) Sample(ctx context.Context) (Reading, error) {
	select {
	case <-time.After(time.Second):
		return Reading{Draw: 500}, nil
	case <-ctx.Done():
		return Reading{}, ctx.Err()
	}
}

func (b *balky) Write(ctx context.Context, serial uint64, s Setting) error {
	select {
	case o := <-b.outcomes:
		b.mu.Lock()
		defer b.mu.Unlock()
		if o.lands {
			b.held = write{s, serial}
		}
		return o.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *balky) Extend(_ context.Context, serial uint64, s Setting) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if serial == b.held.serial {
		b.held.Until = s.Until
	}
	return nil
}

func (b *balky) Read(context.Context) (Setting, uint64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.badReads > 0 {
		b.badReads--
		return Setting{}, 0, errors.New("no answer")
	}
	return b.held.Setting, b.held.serial, nil
}

func (b *balky) Wake() {}

func (b *balky) Failed(int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.failures++
}

// onBalky runs a test in fake time. Its look lets the driver do all that it can, and reads the device.
func onBalky(t *testing.T, test func(t *testing.T, b *balky, d Device, look func() Setting)) {
	synctest.Test(t, func(t *testing.T) {
		b := &balky{outcomes: make(chan outcome), held: write{Setting{Cap: 200, Floor: 100}, 7}}
		rack, err := Drive(t.Context(), []Driver{b}, b)
		if err != nil {
			t.Fatal(err)
		}
		d := rack.Devices()[0]
		test(t, b, d, func() Setting {
			synctest.Wait()
			_, _ = rack.Advance(func(int, Change) {})
			s, _ := d.Read()
			return s
		})
	})
}

func TestABlockedWriteHoldsUpNothingElse(t *testing.T) {
	onBalky(t, func(t *testing.T, b *balky, d Device, look func() Setting) {
		var newest uint64
		for limit := power.Watts(300); limit <= 900; limit++ {
			newest, _ = d.Write(Setting{Cap: limit, Floor: 100})
			look()
		}
		_ = d.Extend(7, Setting{Until: 5})
		time.Sleep(time.Second)
		if s := look(); s.Cap != 200 || s.Until != 5 || d.Sense().Draw != 500 {
			t.Errorf("while blocked: %+v, %+v", s, *d.Sense())
		}
		for _, want := range []power.Watts{300, 900} { // the newest has replaced all that waited
			b.outcomes <- outcome{lands: true}
			if s := look(); s.Cap != want {
				t.Errorf("got %v, want %v", s.Cap, want)
			}
		}
		if _, serial := d.Read(); serial != newest {
			t.Errorf("serial %d, want %d", serial, newest)
		}
	})
}

func TestOnlyWhatIsReadBackIsBelieved(t *testing.T) {
	onBalky(t, func(t *testing.T, b *balky, d Device, look func() Setting) {
		_, _ = d.Write(Setting{Cap: 300})
		b.outcomes <- outcome{lands: false}
		if s := look(); s.Cap != 200 {
			t.Errorf("an ignored write shows as %v", s.Cap)
		}
		b.badReads = 3
		_, _ = d.Write(Setting{Cap: 400})
		b.outcomes <- outcome{lands: true, err: errors.New("timeout")}
		time.Sleep(4 * retryGap)
		if s := look(); s.Cap != 400 || b.failures != 4 {
			t.Errorf("after a write that failed but landed: %v, with %d failures reported", s.Cap, b.failures)
		}
	})
}

func TestACallThatHangsIsEndedAndReported(t *testing.T) {
	onBalky(t, func(t *testing.T, b *balky, d Device, look func() Setting) {
		_, _ = d.Write(Setting{Cap: 300})
		time.Sleep(callTimeout + time.Millisecond)
		_, _ = d.Write(Setting{Cap: 400})
		b.outcomes <- outcome{lands: true}
		if s := look(); s.Cap != 400 || b.failures != 1 {
			t.Errorf("%v, with %d failures reported", s.Cap, b.failures)
		}
	})
}
