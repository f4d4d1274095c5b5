package cli

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/testutil/clustertest"
)

// recovered returns a client of roots that have lost everything, and were given no cap. No agent runs.
func recovered(t *testing.T) *client.Client { return recoveredUnder(t, 0) }

func recoveredUnder(t *testing.T, limit power.Watts) *client.Client {
	t.Helper()
	c := clustertest.Start(t)
	for id := range c.Roots {
		c.StopRoot(id)
	}
	for id, config := range c.Roots {
		config.DataDir, config.AcceptLoss, config.Cap = t.TempDir(), true, limit
		c.StartRoot(id)
	}
	return c.Admin
}

func TestNoCapIsTakenFromBeforeARecovery(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		c := recovered(t)
		if shown, err := (&confirmCmd{Feed: clustertest.Cap}).read(t.Context(), c); err != nil || shown.CapW != 0 {
			t.Errorf("confirm would name a cap of %d W: %v", shown.CapW, err)
		}
		cut := api.AddLimit{}
		cut.Name, cut.LessPct = "dr", 20
		if _, err := c.AddLimit(t.Context(), cut); err == nil || !strings.Contains(err.Error(), "no cap has been named") {
			t.Errorf("a share of the cap got %v", err)
		}
	})
}

func TestConfirmWaitsForTheCapThatItNames(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		c, cmd := recovered(t), confirmCmd{changing: changing{Wait: 5 * time.Second}, Cap: clustertest.Cap, Feed: clustertest.Cap}
		shown, err := cmd.read(t.Context(), c)
		last, saveErr := shown.save(t.Context(), c, api.Change{}, &cmd.earlier)
		if err = errors.Join(err, saveErr); err != nil {
			t.Fatal(err)
		}
		if progress, _ := cmd.followAll(t.Context(), c, append(cmd.earlier, last.Revision)); progress.Enforced {
			t.Error("it is enforced, though no node has been heard")
		}
	})
}

func TestConfirmShowsALimitsCircuitAndTheBand(t *testing.T) {
	var out strings.Builder
	p := newPrinter(&out)
	printTrusted(p, trusted{Schedule: api.Schedule{Limits: []api.NamedLimit{{Name: "dr", Circuit: "rack1"}}, RampWPerMin: 10_000, BandW: 80_000}})
	if err := p.flush(); err != nil || !strings.Contains(out.String(), "rack1") || !strings.Contains(out.String(), "80kW") {
		t.Errorf("%v:\n%s", err, &out)
	}
}

func TestConfirmWaitsForItsCapThoughTheRecoveryHasSetThat(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		c, cmd := recoveredUnder(t, clustertest.Cap), confirmCmd{changing: changing{Wait: 5 * time.Second}, Cap: clustertest.Cap}
		shown, err := cmd.read(t.Context(), c)
		last, saveErr := shown.save(t.Context(), c, api.Change{}, &cmd.earlier)
		if err = errors.Join(err, saveErr); err != nil {
			t.Fatal(err)
		}
		if progress, _ := cmd.followAll(t.Context(), c, append(cmd.earlier, last.Revision)); progress.Enforced {
			t.Error("it is enforced, though no node has been heard")
		}
	})
}

func TestConfirmFindsARefusalOfItsLastStepBeforeItSavesAny(t *testing.T) {
	clustertest.Virtual(t, func(t *testing.T) {
		c, cmd := recoveredUnder(t, clustertest.Cap), confirmCmd{}
		_, revokeErr := c.RevokeKeys(t.Context(), api.RevokeKeys{Nodes: "rack9"})
		shown, err := cmd.read(t.Context(), c)
		if err = errors.Join(err, revokeErr); err != nil {
			t.Fatal(err)
		}
		if err := shown.checkKeys(t.Context(), c); err == nil || !strings.Contains(err.Error(), "--gone") {
			t.Errorf("without --gone: %v", err)
		}
		shown.gone = "rack9"
		checkErr := shown.checkKeys(t.Context(), c)
		_, saveErr := shown.save(t.Context(), c, api.Change{}, &cmd.earlier)
		entries, err := c.History(t.Context(), api.HistoryQuery{Limit: 100})
		if err = errors.Join(checkErr, saveErr, err); err != nil || !strings.Contains(fmt.Sprint(entries), "with rack9 gone") {
			t.Errorf("with it: %v, and the history is %v", err, entries)
		}
	})
}
